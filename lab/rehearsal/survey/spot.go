package survey

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	rpcclient "github.com/cometbft/cometbft/rpc/client"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/jsonrpc"
	"example.org/changeover/lab/rehearsal/counter"
)

const (
	spotInterval = time.Second
	// spotsPerSecond bounds the work, and the record, of a large network.
	spotsPerSecond = 64
	// recentTxs is how many blocks' transactions are asked about: enough to reach back past a restart.
	recentTxs       = 64
	recentContracts = 4
)

// SpotCheck asks each of the chain's nodes, every second until ctx ends, for the newest balance of an
// account, for a transaction from an earlier block, and to run some of the contracts so far. A node that comes
// back with an old disk has only moments in which to give a wrong answer, and a survey at the end would miss them.
func SpotCheck(ctx context.Context, dir string, addresses map[string]string, contracts func() []string) error {
	manifest, err := record.ReadManifest(dir)
	if err != nil {
		return err
	}
	balances, err := balanceKeys(dir, manifest)
	if err != nil || len(balances) == 0 {
		return err
	}
	writer, err := record.Create(dir, "spot")
	if err != nil {
		return err
	}
	interval := max(spotInterval, time.Duration(len(addresses))*time.Second/spotsPerSecond)
	var seen sightings
	var group sync.WaitGroup
	for _, node := range manifest.Nodes {
		if address, known := addresses[node.Name]; known && err == nil {
			var w *witness
			if w, err = newWitness(writer, node, address); err == nil {
				group.Go(func() { w.keepAsking(ctx, balances[0], contracts, &seen, interval) })
			}
		}
	}
	group.Wait()
	return errors.Join(err, writer.Close())
}

func (w *witness) keepAsking(ctx context.Context, balance history.Key, contracts func() []string, seen *sightings, interval time.Duration) {
	for wait.Sleep(ctx, interval) {
		if w.askStatus(ctx) != nil {
			continue // it is down
		}
		_ = w.askNewest(ctx, balance.Path(), []byte(balance.Key), true)
		// A node that joins is likeliest to lack the code that came last.
		if all := contracts(); len(all) > 0 {
			recent := all[max(0, len(all)-recentContracts):]
			_ = w.askCount(ctx, all[rand.IntN(len(all))])
			_ = w.askCount(ctx, recent[rand.IntN(len(recent))])
		}
		if hash, found := seen.pick(); found {
			_ = w.askTx(ctx, hash) // silence is no answer, and so no wrong one
		}
		if seen.due() {
			var newest struct {
				Block struct{ Data struct{ Txs [1][]byte } }
			}
			if _, err := w.calls.Call(ctx, "block", jsonrpc.Params{}, &newest); err == nil && newest.Block.Data.Txs[0] != nil {
				seen.add(record.HashOf(newest.Block.Data.Txs[0]))
			}
		}
	}
}

// askCount has the node run a contract.
func (w *witness) askCount(ctx context.Context, contract string) error {
	return w.askNewest(ctx, counter.CountPath, counter.Count(contract).Encoded(), false)
}

func (w *witness) askNewest(ctx context.Context, path string, data []byte, prove bool) error {
	asked := time.Now()
	result, err := w.rpc.ABCIQueryWithOptions(ctx, path, data, rpcclient.ABCIQueryOptions{Prove: prove})
	if err != nil {
		return err
	}
	query, err := record.NewQuery(path, data, result.Response)
	if err == nil {
		query.Latest = true
		w.write(record.Entry{At: asked, Query: query})
	}
	return err
}

// sightings are transactions lately seen in blocks. The audit works out which of them were saved.
type sightings struct {
	mu     sync.Mutex
	hashes []record.Hash
	looked time.Time
}

// due lets one node a second be asked for a block, however many there are.
func (s *sightings) due() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.looked) < spotInterval {
		return false
	}
	s.looked = time.Now()
	return true
}

func (s *sightings) add(hash record.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hashes = append(s.hashes[max(0, len(s.hashes)+1-recentTxs):], hash)
}

func (s *sightings) pick() (record.Hash, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.hashes) == 0 {
		return record.Hash{}, false
	}
	return s.hashes[rand.IntN(len(s.hashes))], true
}
