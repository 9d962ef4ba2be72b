package pool

import (
	"testing"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

// The liar says all that a peer can of the payment. Then every node holds it, which is no better.
func TestAListedPeerCannotVouchForValidatorsThatItIsNot(t *testing.T) {
	members, tx := newMembers(t, 3), pay(t, 1, 0)
	entry, liar, validator := members[0], members[1], members[2]
	liar.behind.Store(true)
	connect(entry.Switch, liar.Switch)
	entry.submit(tx)

	ids := []ID{IDOf(tx)}
	entry.Receive(p2p.Envelope{Src: comet.Peers(entry.Switch)[0], Message: &Message{Have: ids, Want: ids, Lack: ids, Txs: [][]byte{tx}, Height: 100}})
	require.Empty(t, validator.Txs())
	require.False(t, entry.hasYes(tx), "the client has a yes, and no validator has its payment")

	connect(entry.Switch, validator.Switch)
	validator.await([][]byte{tx})
	require.False(t, entry.hasYes(tx))
	entry.commit(tx)
	require.True(t, entry.hasYes(tx))
}

func TestAYesComesWithTheBlockThatUsesTheSequence(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 2)
	c.submit(txs...)
	answer := make(chan error, 1)
	go func() { answer <- c.AwaitBlock(t.Context(), IDOf(txs[1])) }()
	require.Equal(t, 1, c.commit(txs[1]))
	require.False(t, c.hasYes(txs[1]), "it was ahead of its turn")
	require.Empty(t, answer)
	require.Zero(t, c.commit(txs...))
	require.NoError(t, <-answer)
}

func TestWhatABlockRanGetsItsYesWhereverItIsSentAgainThoughItFailed(t *testing.T) {
	c := newChain(t, testLimits)
	overdraft := larkspurtest.Tx(t, people, 1, 0, banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(people.Balance+1)))
	require.Equal(t, 1, c.commit(overdraft))
	require.ErrorIs(t, c.Submit(overdraft), mempool.ErrTxInCache)
	require.True(t, c.hasYes(overdraft))
}

func TestWhatIsDroppedWhileItsClientWaitsGetsNoYes(t *testing.T) {
	for name, blocks := range map[string]func(*chain){
		"passed over": func(c *chain) { c.commit(); c.commit() },
	} {
		t.Run(name, func(t *testing.T) {
			c, txs := newChain(t, testLimits), stream(t, 3)
			c.submit(txs...)
			c.commit(spendAll(t))
			blocks(c)
			for _, tx := range txs {
				require.ErrorIs(t, c.AwaitBlock(t.Context(), IDOf(tx)), ErrDropped)
			}
		})
	}
}
