package changeovertest

import (
	"bytes"
	"slices"
	"time"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
)

// mempoolPatience is how long a mempool that works in the background may take to get a transaction ready for a block.
const mempoolPatience = 20 * time.Second

// prepare asks for a proposal. Such a mempool is asked until it has all.
func (c *chain) prepare(offer abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	wanted := offer.Txs
	for deadline := time.Now().Add(mempoolPatience); ; time.Sleep(5 * time.Millisecond) {
		offer.Txs = slices.Clone(wanted)
		proposal, err := c.app.PrepareProposal(&offer)
		leftOut := func(tx []byte) bool {
			return !slices.ContainsFunc(proposal.Txs, func(proposed []byte) bool { return bytes.Equal(proposed, tx) })
		}
		if err != nil || c.tellMempool == nil || !slices.ContainsFunc(wanted, leftOut) || time.Now().After(deadline) {
			return proposal, err
		}
	}
}

// check offers such a mempool a transaction again if it refuses, since it may have yet to see the last block. Its errors have no code, or that of a full one.
func (c *chain) check(tx []byte) (*abci.ResponseCheckTx, error) {
	if c.tellMempool == nil {
		return c.app.CheckTx(&abci.RequestCheckTx{Tx: tx})
	}
	state := c.parts.App.NewContext(true)
	before := c.parts.Accounts.GetAllAccounts(state)
	for deadline := time.Now().Add(mempoolPatience); ; time.Sleep(50 * time.Millisecond) {
		checked, err := c.app.CheckTx(&abci.RequestCheckTx{Tx: tx})
		if err != nil || !isMempools(checked) || time.Now().After(deadline) {
			return checked, err
		}
		for _, account := range before { // or the first try would have used up the sequence
			c.parts.Accounts.SetAccount(state, account)
		}
	}
}

func isMempools(refusal *abci.ResponseCheckTx) bool {
	return refusal.Codespace == errorsmod.UndefinedCodespace || sdkerrors.ErrMempoolIsFull.Is(errorsmod.ABCIError(refusal.Codespace, refusal.Code, ""))
}
