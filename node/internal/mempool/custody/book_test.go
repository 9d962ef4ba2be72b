package custody

import (
	"errors"
	"fmt"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

type conn struct{ gone bool }

func (c *conn) IsRunning() bool { return !c.gone }

var (
	tx         = cmttypes.Tx("tx")
	errRefused = errors.New("refused")
)

func at(seconds int64) Moment { return Moment{time.Unix(seconds, 0), seconds} }

func newBook(txs int) *Book { return New(Size{txs, 1 << 20}) }

func TestARefusalThatRacesWithAPeersRequestDropsNothing(t *testing.T) {
	for _, requested := range []bool{false, true} {
		b := newBook(10)
		b.Keep(tx, tx.Key(), at(0))
		e := b.Get(tx.Key())
		if b.Refused(e, errRefused, at(0)); requested {
			b.Take(tx, tx.Key(), Request{From: &conn{}, Stage: Held}, at(9))
		}
		b.Refused(e, errRefused, at(9))
		require.Equal(t, requested, b.Get(tx.Key()) != nil)
	}
}

func TestAStrangerThatAskedFirstIsNobodysSecondHolder(t *testing.T) {
	for _, stage := range []Stage{Held, Owed} {
		b, honest := newBook(10), &conn{}
		b.Take(tx, tx.Key(), Request{From: &conn{}, Stage: Held}, at(0))
		e := b.Take(tx, tx.Key(), Request{From: honest, Stage: stage}, at(0))
		honest.gone = true
		require.True(t, e.Alone())
	}
}

func TestAFullBookRefusesNewPromisesAndCancelsNone(t *testing.T) {
	b, other := newBook(1), cmttypes.Tx("other")
	e := b.Take(tx, tx.Key(), Request{From: &conn{}, Stage: Owed}, at(0))
	for second := range int64(3600) {
		require.Nil(t, b.Ask(other, other.Key(), Asked, nil, at(second)))
		require.False(t, b.Refused(e, errRefused, at(second)))
	}
	require.True(t, b.Refused(e, errRefused, at(3601)))
}

func TestAFloodOfUncheckedTransactionsTakesOnlyItsShare(t *testing.T) {
	b := newBook(20)
	lodge := func(from string, count int) {
		for i := range count {
			tx := cmttypes.Tx(fmt.Sprint(from, i))
			b.Lodge(tx, tx.Key(), from, at(0))
		}
	}
	lodge("flood", 100)
	lodge("honest", 4)
	lodge("flood", 200)
	require.Len(t, b.List(func(e *Entry) bool { return e.sender == "honest" }), 4)
	require.Len(t, b.List(func(e *Entry) bool { return e.sender == "flood" }), 6)
	require.NotNil(t, b.Take(tx, tx.Key(), Request{From: &conn{}, Stage: Held}, at(0)), "it has none of the room for promises")
}

func TestWhatBlocksPassOverIsLeftToTheBackendOnlyIfNobodyReliesOnIt(t *testing.T) {
	for _, stage := range []Stage{Kept, Held, Owed} {
		b := newBook(10)
		b.Restore(tx, stage, at(0))
		b.Admitted(b.Get(tx.Key()), at(1e6))
		require.Equal(t, stage.Promised(), b.Get(tx.Key()) != nil)
	}
}

func TestWhatIsSpilledTakesNoRoomFromCopiesOfCodeZero(t *testing.T) {
	for _, sentry := range []string{"old validator", "elsewhere"} { // senders go by their addresses
		for _, spillsFirst := range []int{0, 100} {
			b := newBook(20)
			fill := func(keep func(cmttypes.Tx, cmttypes.TxKey, any, Moment), from, name string, count int) {
				for i := range count {
					tx := cmttypes.Tx(fmt.Sprint(name, i))
					keep(tx, tx.Key(), from, at(0))
				}
			}
			fill(b.Spill, sentry, "owed", min(spillsFirst, 3))
			fill(b.Spill, sentry, "other", spillsFirst)
			fill(b.Lodge, "old validator", "owed", 10)
			fill(b.Spill, sentry, "other", 100)
			require.Len(t, b.List(func(e *Entry) bool { return e.stage == Unchecked && e.sender == "old validator" }), 10)
			require.Len(t, b.List(func(e *Entry) bool { return e.stage == Spilled }), 10)
		}
	}
}
