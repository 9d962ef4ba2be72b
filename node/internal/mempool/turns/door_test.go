package turns

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mux"
)

// crowded is a full mempool. A transaction is an account's name and a sequence, and is signed unless it ends in "forged".
type crowded struct {
	*Door
	t       *testing.T
	clients sync.WaitGroup

	mu       sync.Mutex
	room     int
	amount   Room // while there is any
	admitted []string
}

func newCrowded(t *testing.T) *crowded { return &crowded{Door: NewDoor(), t: t, amount: SomeRoom} }

func signerOf(tx cmttypes.Tx) (c mempool.Claim, signed bool) {
	_, err := fmt.Sscan(string(tx), &c.Account, &c.Sequence)
	return c, err == nil && !strings.HasSuffix(string(tx), "forged")
}

func (c *crowded) hasRoom() Room {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.room > 0 {
		return c.amount
	}
	return NoRoom
}

func (c *crowded) check(tx string) error {
	time.Sleep(100 * time.Microsecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.room == 0:
		return mempool.ErrFull
	case strings.HasSuffix(tx, "forged"):
		return errors.New("a bad signature")
	}
	c.room, c.admitted = c.room-1, append(c.admitted, tx)
	return nil
}

// send is one request, as the front end offers it. It returns a moment later.
func (c *crowded) send(txs ...string) {
	c.clients.Go(func() {
		since, patient, place := time.Now(), true, new(mempool.Place)
		for i, tx := range txs {
			offer := mempool.Offer{Tx: cmttypes.Tx(tx), Since: since, Patient: patient, Rest: asTxs(txs[i+1:]), FullBatch: len(txs) == fullBatch, Place: place}
			place.Lost = !patient
			pass, reached := c.Await(c.t.Context(), offer, c.hasRoom, signerOf)
			if patient = patient && reached; reached {
				err := c.check(tx)
				c.Checked(&offer, err)
				pass.Leave()
				patient = patient && !errors.Is(err, mempool.ErrFull)
			}
		}
	})
	time.Sleep(time.Millisecond)
}

func asTxs(texts []string) (txs cmttypes.Txs) {
	for _, text := range texts {
		txs = append(txs, cmttypes.Tx(text))
	}
	return txs
}

const fullBatch = 10

func batch(account, suffix string) (txs []string) {
	for i := range fullBatch {
		txs = append(txs, fmt.Sprintf("%s %d%s", account, i, suffix))
	}
	return txs
}

// block makes room, and returns what has been given it once every request is over.
func (c *crowded) block(room int) []string {
	c.mu.Lock()
	c.room, c.admitted = room, nil
	c.mu.Unlock()
	c.clients.Wait()
	return c.admitted
}

// newcomers are at the door already. The first of them has its place, and so goes before any that is older.
func (c *crowded) newcomers() {
	for i := range 20 {
		c.send(fmt.Sprint("new", i, " 0"))
	}
}

func TestARefusedTransactionKeepsItsAgeAcrossARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "ages")
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
		before, after := newCrowded(t), newCrowded(t)
		running, kill := context.WithCancel(t.Context())
		go before.Keep(running, path)
		before.send("old 0")
		require.Empty(t, before.block(0))
		kill()

		go after.Keep(t.Context(), path)
		after.newcomers()
		after.send("old 0")
		require.Equal(t, []string{"new0 0", "old 0"}, after.block(2))
		time.Sleep(ageKept + 2*saveEvery)
		require.NoFileExists(t, path)
	})
}

func TestABatchIsNotSplitByThoseBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		c.send(batch("busy", "")...)
		peer := newCrowded(t)
		c.tell(peer)
		c.newcomers()
		require.Equal(t, batch("busy", ""), c.block(fullBatch))

		peer.newcomers()
		peer.send(batch("busy", "")...)
		require.Equal(t, batch("busy", ""), peer.block(1 + fullBatch)[1:], "all had their age while the first was in line")
	})
}

func TestWhatWaitedBehindAFullBatchIsNoNewcomerUnlessItIsForged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newCrowded(t), time.Now()
		c.send(batch("busy", "")...)
		require.Empty(t, c.block(0))
		since := time.Now()
		rank := func(tx string, full bool) time.Duration {
			return since.Sub(c.rank(mempool.Offer{Tx: cmttypes.Tx(tx), Patient: true, FullBatch: full}, since, signerOf))
		}
		require.Zero(t, rank("busy 10 forged", true))
		require.Equal(t, since.Sub(began)-10*backlogPace, rank("busy 10", true))
		require.Zero(t, rank("busy 1000", true), "an account gains only so many places")
		require.Zero(t, rank("busy 12", false), "it has caught up")
		require.Zero(t, rank("busy 13", true))
	})
}

func TestJunkStartsAfreshOnceItHasBeenChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		c.send(batch("rich", " forged")...)
		c.newcomers()
		require.Equal(t, []string{"new0 0"}, c.block(1))
		since := time.Now()
		require.Equal(t, since, c.rank(mempool.Offer{Tx: cmttypes.Tx("rich 0 forged"), Patient: true, FullBatch: true}, since, signerOf))
	})
}

func (c *crowded) tell(peer *crowded) {
	if news := c.news(time.Now()); news != nil {
		peer.learn(news, time.Now())
	}
}

func TestARefusedTransactionKeepsItsAgeAtANodeTwoHopsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, between, last := newCrowded(t), newCrowded(t), newCrowded(t)
		first.send("old 0")
		require.Empty(t, first.block(0))
		first.tell(between)
		between.tell(last)
		last.tell(between)
		require.Nil(t, between.news(time.Now()), "news comes to an end")
		last.newcomers()
		last.send("old 0")
		require.Equal(t, []string{"new0 0", "old 0"}, last.block(2))
	})
}

func TestABacklogKeepsItsAgeAtAPeerThatWasSentNoneOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, peer := newCrowded(t), newCrowded(t)
		first.send(batch("busy", "")...)
		require.Empty(t, first.block(0))
		first.tell(peer)
		now := time.Now()
		rank := peer.rank(mempool.Offer{Tx: cmttypes.Tx("busy 20"), Patient: true, FullBatch: true}, now, signerOf)
		require.InDelta(t, mempool.LongestWait-20*backlogPace, now.Sub(rank), float64(time.Millisecond))
	})
}

func TestTheSecondHalfOfTheMempoolIsLeftToThePeerWithTheOldestClients(t *testing.T) {
	for amount, admitted := range map[Room]int{SomeRoom: 0, MuchRoom: 1} {
		synctest.Test(t, func(t *testing.T) {
			busy, quiet := newCrowded(t), newCrowded(t)
			busy.send("old 0")
			time.Sleep(2 * tolerance)
			busy.tell(quiet)
			quiet.room, quiet.amount = 1, amount
			quiet.send("new 0")
			time.Sleep(headKept / 2)
			quiet.mu.Lock()
			require.Len(t, quiet.admitted, admitted)
			quiet.mu.Unlock()
			quiet.clients.Wait()
			require.Len(t, quiet.admitted, 1, "a peer that has fallen silent holds nobody up")
			busy.block(0)
		})
	}
}

func TestOnlyAListedPeerIsBelieved(t *testing.T) {
	for _, listed := range []bool{false, true} {
		teller, door := newCrowded(t), NewDoor()
		teller.rank(mempool.Offer{Tx: cmttypes.Tx("old 0")}, time.Now().Add(-time.Minute), nil)
		envelope := protocol.Envelope(&gogotypes.BytesValue{Value: teller.news(time.Now())})
		envelope.Src = mock.NewPeer(nil)
		mux.New(door.Handler(func(p2p.ID) bool { return listed })).Receive(envelope)
		require.Equal(t, listed, len(door.known.Txs) == 1)
	}
}

func TestANewcomerIsRefusedAtOnceBehindASlowLineAndKeepsItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		for i := range 50 {
			c.send(fmt.Sprint("early", i, " 0"))
		}
		time.Sleep(slowLine)
		began := time.Now()
		_, reached := c.Await(t.Context(), mempool.Offer{Tx: cmttypes.Tx("late 0"), Patient: true, FullBatch: true}, c.hasRoom, func(cmttypes.Tx) (mempool.Claim, bool) {
			t.Error("its signature was checked")
			return mempool.Claim{}, false
		})
		require.False(t, reached)
		require.Zero(t, time.Since(began))

		time.Sleep(time.Second)
		c.send("later 0")
		c.send("later 0")
		c.send("late 0")
		require.Equal(t, []string{"late 0", "later 0"}, c.block(52)[50:])
	})
}

func TestWhatComesBackWaitsNoLongerThanAnyOtherAndKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, txs, began := newCrowded(t), batch("back", ""), time.Now()
		for _, tx := range txs {
			require.True(t, c.TurnsAway(&mempool.Offer{Tx: cmttypes.Tx(tx)}))
			c.send(tx)
		}
		time.Sleep(mempool.LongestWait - time.Second)
		require.Equal(t, txs[:5], c.block(5))
		require.InDelta(t, mempool.LongestWait, time.Since(began), float64(2*roomPoll), "though the line has moved")

		c.newcomers()
		for _, tx := range slices.Backward(txs[5:]) {
			c.send(tx)
		}
		require.Equal(t, txs[5:], c.block(6)[1:])
	})
}

func TestOnlyTheFirstOfARequestIsANewcomer(t *testing.T) {
	door, place := NewDoor(), new(mempool.Place)
	door.PassFor(&mempool.Offer{Tx: cmttypes.Tx("first"), Place: place})
	require.False(t, door.TurnsAway(&mempool.Offer{Tx: cmttypes.Tx("second"), Place: place}))
	require.True(t, door.TurnsAway(&mempool.Offer{Tx: cmttypes.Tx("another's")}))
}

func TestNobodyIsTurnedAwayWhoCouldNotBeKnownAgain(t *testing.T) {
	door := NewDoor()
	for i := range mostAges {
		door.TurnsAway(&mempool.Offer{Tx: fmt.Append(nil, i)})
	}
	require.False(t, door.TurnsAway(&mempool.Offer{Tx: cmttypes.Tx("one more")}))
}
