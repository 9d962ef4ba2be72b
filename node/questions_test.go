package node_test

import (
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/nodetest"
)

func TestCheckTxLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*process){
		"fast":                   func(*process) {},
		"standard":               func(p *process) { standard(p) },
		"cometbft":               func(p *process) { stockMempool(p) },
		"with the SDK's mempool": func(p *process) { p.configure(nodetest.FastSwitches(false), 5000) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newNetwork(t, 1, 0)[0]
			configure(p)
			start(p)
			p.awaitReady(2)
			ask := func(account, sequence uint64) (code uint32) {
				send := banktypes.NewMsgSend(people.Address(account), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1)))
				p.await("answer check_tx", func() bool {
					verdict, err := p.CheckTx(t.Context(), larkspurtest.Tx(t, people, account, sequence, send))
					if err == nil {
						code = verdict.Code
						require.Positive(t, verdict.GasWanted)
					}
					return err == nil
				})
				return code
			}
			// A block would wipe the trace, but cannot come between each of these questions and its payment.
			for account := uint64(1); account <= 3; account++ {
				require.Zero(t, ask(account, 0))
				require.Zero(t, p.codeFor(payment(t, account)))
			}
			require.Zero(t, ask(4, 0))
			p.submit(payment(t, 5))
			p.awaitReady(p.awaitSaved(payment(t, 5)) + 2)
			require.Zero(t, ask(4, 0), "a transaction that was only asked about is in no block")
		})
	}
}
