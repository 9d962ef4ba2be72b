package vouch

import (
	"context"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/tip"
)

type oneResult struct{ abci.Application }

func (oneResult) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{Code: 5}}}, nil
}

// The store writes that field while the witness hashes.
func TestTheListOfResultsIsReadBeforeTheBlockReturns(t *testing.T) {
	w := New("chain", tip.New(0), "", nil)
	res, err := w.Observe(oneResult{}).FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 1})
	require.NoError(t, err)
	want := cmttypes.NewResults(res.TxResults).Hash()
	res.TxResults = nil
	require.Equal(t, want, w.executed.Load().resultsHash())
}

// A bench is a node that is no validator, and a peer that has the signatures of all four.
type bench struct {
	*Witness
	comet.StateStore
	t      *testing.T
	keys   []cmttypes.PrivValidator
	state  comet.State
	counts tallies
	peer   p2p.Peer
}

func newBench(t *testing.T) *bench {
	set, keys := cmttypes.RandValidatorSet(4, 1)
	b := &bench{Witness: New("chain", tip.New(0), "", nil), t: t, keys: keys, state: comet.State{Validators: set, LastValidators: set}, peer: mock.NewPeer(nil)}
	b.states = b
	b.decide(1, "first", "root")
	return b
}

func (b *bench) Load() (comet.State, error) { return b.state, nil }

func (*bench) LoadConsensusParams(int64) (cmttypes.ConsensusParams, error) {
	return cmttypes.ConsensusParams{}, nil
}

func executionOf(height int64, block, appHash string) *execution {
	return &execution{height: height, block: []byte(block), appHash: []byte(appHash), resultsHash: cmttypes.NewResults(nil).Hash}
}

func (b *bench) propose(height int64, block, appHash string) {
	b.Foresee(&abci.RequestFinalizeBlock{Height: height, Hash: []byte(block)}, &abci.ResponseFinalizeBlock{AppHash: []byte(appHash)})
	b.counts = b.review(b.counts)
}

func (b *bench) decide(height int64, block, appHash string) {
	b.executed.Store(executionOf(height, block, appHash))
	b.state.LastBlockHeight = height
	b.counts = b.review(b.counts)
}

func (b *bench) hear(height int64, block, appHash string) {
	e := executionOf(height, block, appHash)
	text := e.signed(b.text(e))
	report := &Report{Height: height, Outcome: tmhash.Sum(text)}
	for i, key := range b.keys {
		signature, err := key.(cmttypes.MockPV).PrivKey.Sign(text)
		require.NoError(b.t, err)
		report.Signatures = append(report.Signatures, Signature{Index: uint32(i), Signature: signature})
	}
	require.NoError(b.t, b.receive(b.peer, report))
	b.counts = b.review(b.counts)
}

func TestSignaturesOnAProposalCountOnlyIfThatBlockIsDecidedAndComesToTheSame(t *testing.T) {
	for name, c := range map[string]struct {
		block, appHash string
		vouched        bool
	}{
		"the same":                        {"proposal", "root", true},
		"another outcome":                 {"proposal", "other", false},
		"another block with that outcome": {"other", "root", false},
	} {
		b := newBench(t)
		b.propose(2, "proposal", "root")
		b.hear(2, "proposal", "root")
		require.True(t, b.counts.proposed.done(), name)
		require.False(t, b.counts.decided.done(), name)

		b.decide(2, c.block, c.appHash)
		require.EqualValues(t, 2, b.counts.decided.height, name)
		require.Equal(t, c.vouched, b.counts.decided.done(), name)
		b.hear(2, c.block, c.appHash)
		require.True(t, b.counts.decided.done(), name)
	}
}

// The chain may stall with that proposal undecided.
func TestTheLastBlockIsStillVouchedForOnceTheNextIsProposed(t *testing.T) {
	b := newBench(t)
	b.propose(2, "proposal", "later root")
	b.hear(2, "proposal", "later root")
	b.hear(1, "first", "root")
	require.True(t, b.counts.decided.done())
	require.Len(t, b.counts.all(), 2)
}
