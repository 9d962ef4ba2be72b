package turns

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool"
)

// crowded is a full mempool. A transaction is an account's name and a sequence, and is signed unless it ends in "forged".
type crowded struct {
	*Door
	t       *testing.T
	clients sync.WaitGroup

	mu       sync.Mutex
	room     int
	admitted []string
}

func newCrowded(t *testing.T) *crowded { return &crowded{Door: NewDoor(400), t: t} }

func signerOf(tx cmttypes.Tx) (c mempool.Claim, signed bool) {
	_, err := fmt.Sscan(string(tx), &c.Account, &c.Sequence)
	return c, err == nil && !strings.HasSuffix(string(tx), "forged")
}

func (c *crowded) hasRoom() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.room > 0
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
		since, patient := time.Now(), true
		for i, tx := range txs {
			offer := mempool.Offer{Tx: cmttypes.Tx(tx), Since: since, Patient: patient, Followed: i+1 < len(txs), FullBatch: len(txs) == fullBatch}
			pass, reached := c.Await(c.t.Context(), offer, c.hasRoom, signerOf)
			if patient = patient && reached; reached {
				err := c.check(tx)
				c.Checked(offer.Tx, err)
				pass.Leave()
				patient = patient && !errors.Is(err, mempool.ErrFull)
			}
		}
	})
	time.Sleep(time.Millisecond)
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
func (c *crowded) newcomers(name string) {
	for i := range 20 {
		c.send(fmt.Sprint(name, i, " 0"))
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
		after.newcomers("new")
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
		c.newcomers("new")
		require.Equal(t, batch("busy", ""), c.block(fullBatch))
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
		since = since.Add(time.Hour)
		require.Equal(t, longestBacklog, rank("busy 11", true))
		require.Zero(t, rank("busy 12", false), "it has caught up")
		require.Zero(t, rank("busy 13", true))
	})
}

func TestJunkStartsAfreshOnceItHasBeenChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		c.send(batch("rich", " forged")...)
		c.newcomers("new")
		require.Equal(t, []string{"new0 0"}, c.block(1))
		since := time.Now()
		require.Equal(t, since, c.rank(mempool.Offer{Tx: cmttypes.Tx("rich 0 forged"), Patient: true, FullBatch: true}, since, signerOf))
	})
}

func TestANewcomerIsNotKeptInALineThatItCannotGetThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		for i := range 2 * c.hopeless {
			c.send(fmt.Sprint("new", i, " 0"))
		}
		require.Equal(t, 1+c.hopeless, c.Len())
		c.send(fmt.Sprint("new", 2*c.hopeless-1, " 0"))
		require.Equal(t, 2+c.hopeless, c.Len(), "when it comes again it is no newcomer")
		c.block(0)
	})
}
