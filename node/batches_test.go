package node

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/stretchr/testify/require"
)

// batch returns a letter for each answer: yes, code, held, or full; and a dash for any other.
func (c *crowded) batch(t *testing.T, txs ...string) (answers string) {
	var calls []rpctypes.RPCRequest
	for i, tx := range txs {
		params, _ := json.Marshal(map[string][]byte{"tx": []byte(tx)})
		calls = append(calls, rpctypes.NewRPCRequest(rpctypes.JSONRPCIntID(i), "broadcast_tx_sync", params))
	}
	for _, answer := range newBatches(c.stockMempool, 100).answer(t.Context(), calls) {
		switch {
		case answer.Error == nil && strings.Contains(string(answer.Result), `"code":0`):
			answers += "y"
		case answer.Error == nil:
			answers += "c"
		case strings.Contains(answer.Error.Data, "already exists"):
			answers += "h"
		case strings.Contains(answer.Error.Data, "mempool is full"):
			answers += "f"
		default:
			answers += "-"
		}
	}
	return answers
}

// A block has made room for 80, and 40 wallets ask just ahead of it.
func TestABusyAccountGetsItsShareOfTheRoomThatABlockMakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, busy := newCrowded(100), numbered("busy", 100)
		c.request(busy[:20]...)
		for _, wallet := range numbered("wallet", 40) {
			c.clients.Go(func() { c.batch(t, numbered(wallet+"-", 3)...) })
		}
		synctest.Wait()
		answers := c.batch(t, busy...)
		c.clients.Wait()
		run := int(longestRun / checkTime)
		require.Equal(t, strings.Repeat("h", 20)+strings.Repeat("y", run)+strings.Repeat("f", 80-run), answers)
	})
}

func TestALongBatchHoldsUpAWalletOnlyBriefly(t *testing.T) {
	const simulation = 500 * time.Millisecond
	for name, c := range map[string]struct {
		txs     []string
		queries int
		lag     time.Duration // of the queries behind the batch
		wait    time.Duration
	}{
		"of junk":                     {numbered("forged", 100), 0, 0, 2 * checkTime},
		"of junk among repeats":       {slices.Repeat([]string{"held", "forged"}, 50), 0, 0, 2 * checkTime},
		"that pays":                   {numbered("paid", 100), 0, 0, longestRun + checkTime},
		"that pays, among queries":    {numbered("paid", 100), 3, 0, 2 * (simulation + checkTime)},
		"that pays, ahead of queries": {numbered("paid", 100), 3, checkTime / 4, 2*(simulation+checkTime) + checkTime/2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newCrowded(1000)
				m.request("held")
				queriesBegin := time.Now().Add(c.lag)
				stop := m.keepOn(c.queries, func() {
					time.Sleep(time.Until(queriesBegin))
					defer m.admissionQueue.query()()
					time.Sleep(simulation)
				})
				synctest.Wait() // or the scheduler would choose who is first
				m.clients.Go(func() { m.batch(t, c.txs...) })
				time.Sleep(checkTime / 2)
				began := time.Now()
				accepted := m.request("payment")
				waited := time.Since(began)
				stop()
				m.clients.Wait()
				require.NotEmpty(t, accepted)
				require.LessOrEqual(t, waited, c.wait)
			})
		})
	}
}

// The application would refuse them for their sequence, with a code.
func TestWhatFollowsATransactionThatFoundNoRoomIsNotJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, asked := newCrowded(1), 0
		c.request("earlier")
		c.host.AdmitTx = func() error { // which is called before each is judged
			if asked++; asked == 2 {
				c.Flush()
			}
			return nil
		}
		require.Equal(t, "fff", c.batch(t, numbered("payment", 3)...))
	})
}

// What came in as the node began to leave may not be handed on.
func TestABatchIsNotToldWhatALeavingNodeHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(10)
		c.request("first", "second")
		require.Equal(t, "hhyc", c.batch(t, "first", "second", "third", "forged"))
		c.HandOn()
		require.Equal(t, "--", c.batch(t, "first", "second"))
	})
}
