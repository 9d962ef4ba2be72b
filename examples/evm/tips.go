package main

import (
	"math"
	"math/big"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	vmtypes "github.com/cosmos/evm/x/vm/types"

	"example.org/changeover/node"
)

var _ node.TipReader = (*app)(nil)

// EthereumTip is for changeover: the node promises nothing that is below the validators' evm.min-tip.
func (a *app) EthereumTip(tx []byte) uint64 {
	msg := a.pool.unwrap(tx)
	state, err := a.latestState()
	if msg == nil || err != nil {
		return 0
	}
	switch tip := a.tipAt(state, msg); {
	case tip == nil:
		return 0
	case tip.IsUint64():
		return tip.Uint64()
	default:
		return math.MaxUint64
	}
}

// tipAt returns nil if a transaction cannot pay the base fee.
func (a *app) tipAt(state sdk.Context, msg *vmtypes.MsgEthereumTx) *big.Int {
	tip, err := msg.AsTransaction().EffectiveGasTip(a.evm.GetBaseFee(state))
	if err != nil {
		return nil
	}
	return tip
}

// latestState is not bound by query-gas-limit.
func (a *app) latestState() (sdk.Context, error) {
	state, err := a.CreateQueryContext(0, false)
	return state.WithGasMeter(storetypes.NewInfiniteGasMeter()), err
}
