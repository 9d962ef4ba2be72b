package pool

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkmempool "github.com/cosmos/cosmos-sdk/types/mempool"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

// strict is a chain whose ProcessProposal runs the ante handler.
var strict = &larkspur.Variant{Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
	app.SetProcessProposal(baseapp.NewDefaultProposalHandler(sdkmempool.DefaultPriorityMempool(), app.BaseApp).ProcessProposalHandler())
	return larkspur.Additions{}, nil
}}

// Each of an account's two transactions can pay its fee, but not both. Every pool holds them, and none looks again until a block comes.
func TestTwoTransactionsOfDifferentClassesCannotHaltAChainThatRejectsBlocksForThem(t *testing.T) {
	send := banktypes.NewMsgSend(people.Address(1), people.Address(0), sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, 1)})
	vote := govtypes.NewMsgVote(people.Address(1), 1, govtypes.OptionYes, "")
	for name, messages := range map[string][]sdk.Msg{
		"control: two payments": {send, send}, "a vote and then a payment": {vote, send}, "a payment and then a vote": {send, vote},
	} {
		t.Run(name, func(t *testing.T) {
			c, app := newWrapped(t, strict)
			fee := sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, people.Balance*2/3)}
			for sequence, message := range messages {
				_ = c.Submit(larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(1), uint64(sequence), fee, message)) // it may refuse the second
			}
			const rounds = 50
			for range rounds {
				proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 2, MaxTxBytes: 1 << 20})
				require.NoError(t, err)
				verdict, err := app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 2, Txs: proposal.Txs})
				require.NoError(t, err)
				if verdict.IsAccepted() {
					return
				}
			}
			t.Fatalf("the node has rejected its own proposal in each of %d rounds", rounds)
		})
	}
}

// newWrapped has committed its first block.
func newWrapped(t *testing.T, variant *larkspur.Variant) (*chain, *App) {
	c := newChainOf(t, testLimits, variant)
	return c, c.Wrap(server.NewCometABCIWrapper(c.app))
}

func TestAChainGoesOnThoughItsApplicationRejectsWhatEveryCheckPasses(t *testing.T) {
	c, app := newWrapped(t, &larkspur.Variant{Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
		app.SetProcessProposal(func(_ sdk.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
			if len(req.Txs) > 0 {
				return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
			}
			return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
		})
		return larkspur.Additions{}, nil
	}})
	require.NoError(t, c.Submit(larkspurtest.Payment(t, people, 1, 0, 0)))
	for round := range mostRejections + 1 {
		proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 2, MaxTxBytes: 1 << 20})
		require.NoError(t, err)
		verdict, err := app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 2, Txs: proposal.Txs})
		require.NoError(t, err)
		require.Equal(t, round == mostRejections, verdict.IsAccepted())
	}
}

// It passes every check on the last block's state, and is too late for the next. Anyone can send one at each height, and it never pays.
func TestATransactionThatIsAboutToExpireCannotKeepBlocksEmpty(t *testing.T) {
	now := time.Now().Add(time.Minute)
	c, app := newWrapped(t, strict)
	honest := larkspurtest.Payment(t, people, 1, 0, 0)
	require.NoError(t, c.Submit(larkspurtest.Edited(t, people, 2, larkspurtest.Payment(t, people, 2, 0, 0), func(body *txtypes.TxBody, _ *txtypes.AuthInfo) {
		body.TimeoutTimestamp = new(now.Add(-time.Second))
	})))
	require.NoError(t, c.Submit(honest))
	for round := range 2 {
		proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 2, Time: now, MaxTxBytes: 1 << 20})
		require.NoError(t, err)
		verdict, err := app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 2, Time: now, Hash: []byte{byte(round)}, Txs: proposal.Txs})
		require.NoError(t, err)
		require.True(t, verdict.IsAccepted(), "in round %d", round)
		require.Contains(t, proposal.Txs, honest)
	}
}

func TestAProposalIsVettedAtItsOwnTimeAndNotTheLastBlocks(t *testing.T) {
	c, deadline := newChain(t, testLimits), time.Now().Add(time.Minute)
	honest := larkspurtest.Payment(t, people, 1, 0, 0)
	brief := larkspurtest.Edited(t, people, 2, larkspurtest.Payment(t, people, 2, 0, 0), func(body *txtypes.TxBody, _ *txtypes.AuthInfo) {
		body.TimeoutTimestamp = &deadline
	})
	c.submit(brief, honest)
	require.Equal(t, [][]byte{brief, honest}, c.Vet([][]byte{brief, honest}, deadline.Add(-time.Second)))
	require.Equal(t, [][]byte{honest}, c.Vet([][]byte{brief, honest}, deadline.Add(time.Second)))
}

// Payments are checked again only after blocks have passed them over, and here no block would ever come.
func TestAPaymentThatWentBadCannotStallAChainThatRejectsBlocksForIt(t *testing.T) {
	c, app := newWrapped(t, strict)
	round := func() (txs [][]byte, accepted bool) {
		proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 4, MaxTxBytes: 1 << 20})
		require.NoError(t, err)
		verdict, err := app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 4, Txs: proposal.Txs})
		require.NoError(t, err)
		return proposal.Txs, verdict.IsAccepted()
	}
	c.commit()
	good := [][]byte{larkspurtest.Payment(t, people, 2, 0, 0), larkspurtest.Payment(t, people, 2, 0, 1)}
	for _, tx := range append([][]byte{larkspurtest.Payment(t, people, 1, 0, 0), larkspurtest.Payment(t, people, 1, 0, 1)}, good...) {
		require.NoError(t, c.Submit(tx))
	}
	c.commit(larkspurtest.Tx(t, people, 1, 0, banktypes.NewMsgSend(people.Address(1), people.Address(0), sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, people.Balance)})))

	_, accepted := round()
	require.False(t, accepted, "account 1 can no longer pay its fee")
	txs, accepted := round()
	require.True(t, accepted)
	require.Equal(t, good, txs)
}

// Each pair passes its checks apart, and cannot pay both fees.
func TestNobodyCanSpoilARoundOfAChainWhoseProposalsMeetTheAnteHandler(t *testing.T) {
	c, app := newWrapped(t, strict)
	accepts := func(height int64) bool {
		proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: height, MaxTxBytes: 1 << 20})
		require.NoError(t, err)
		require.NotEmpty(t, proposal.Txs)
		verdict, err := app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: height, Txs: proposal.Txs})
		require.NoError(t, err)
		return verdict.IsAccepted()
	}
	c.submit(larkspurtest.Payment(t, people, 5, 0, 0))
	require.True(t, accepts(2))
	for from := uint64(1); from <= 3; from++ {
		send, vote := banktypes.NewMsgSend(people.Address(from), people.Address(0), coins(1)), govtypes.NewMsgVote(people.Address(from), 1, govtypes.OptionYes, "")
		for sequence, message := range []sdk.Msg{vote, send} {
			c.submit(larkspurtest.SignedTx(t, people.Key(from), population.AccountNumber(from), uint64(sequence), coins(people.Balance*2/3), message))
		}
		require.True(t, accepts(int64(from)*2*waryBlocks))
	}
}
