package load

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/internal/testnet"
)

// withFixed has half of the load sent by wallets that use the network's nodes.
func withFixed(network *testnet.Network, gone string) func(*Config) {
	return func(cfg *Config) {
		cfg.Accounts, cfg.Fixed = 2, Fixed{Share: 0.5, Wallets: testnet.Accounts - 2, GoneDir: gone}
		cfg.Rate = 40
		for _, node := range network.Nodes {
			cfg.Fixed.Nodes = append(cfg.Fixed.Nodes, Node{Name: node.Name, RPC: node.RPC})
		}
	}
}

// fixedAttempts are the attempts of fixed wallets, with whether each was saved.
func (r *running) fixedAttempts() (attempts []record.Entry, saved map[record.Hash]bool) {
	fixed, saved := map[record.Hash]bool{}, map[record.Hash]bool{}
	for _, entry := range testnet.Entries(r.t, r.dir) {
		switch {
		case entry.Tx != nil:
			fixed[record.HashOf(entry.Tx.Bytes)] = entry.Tx.Fixed
		case entry.Attempt != nil && fixed[entry.Attempt.Tx]:
			attempts = append(attempts, entry)
		case entry.Saved != nil:
			saved[entry.Saved.Tx] = true
		}
	}
	return attempts, saved
}

func TestAFixedWalletSendsOnceAndMovesOnlyWhenItsNodeIsGone(t *testing.T) {
	network, gone := testnet.Start(t, testnet.Options{Nodes: 1}), t.TempDir()
	down := testport.Reserve(t)
	load := startLoad(t, network, withFixed(network, gone), func(cfg *Config) {
		cfg.Fixed.Nodes = append(cfg.Fixed.Nodes, Node{Name: "down", RPC: down})
	})
	testnet.Await(t, "more failures than there are wallets", func() bool {
		attempts, saved := load.fixedAttempts()
		failed := slices.DeleteFunc(attempts, func(entry record.Entry) bool { return entry.Node != "down" || saved[entry.Attempt.Tx] })
		return len(failed) > testnet.Accounts
	})

	require.NoError(t, os.WriteFile(filepath.Join(gone, "down"), nil, 0o600))
	left := time.Now()
	dueSince := func() map[record.Hash]bool {
		due := map[record.Hash]bool{}
		for _, entry := range testnet.Entries(t, load.dir) {
			if entry.Tx != nil && entry.Tx.Fixed && entry.Tx.Due.After(left) {
				due[record.HashOf(entry.Tx.Bytes)] = true
			}
		}
		return due
	}
	testnet.Await(t, "the wallets to move", func() bool {
		_, saved := load.fixedAttempts()
		due := dueSince()
		maps.DeleteFunc(due, func(hash record.Hash, _ bool) bool { return !saved[hash] })
		return len(due) >= testnet.Accounts
	})
	load.finish()

	attempts, _ := load.fixedAttempts()
	sent, later := map[record.Hash]bool{}, dueSince()
	for _, entry := range attempts {
		require.False(t, sent[entry.Attempt.Tx], "sent twice")
		sent[entry.Attempt.Tx] = true
		require.False(t, entry.Node == "down" && later[entry.Attempt.Tx], "a payment went to a node that had left before it was due")
	}
}

// twoFaced refuses every fifth transaction with a code, and proposes it all the same if it is told to.
type twoFaced struct {
	abci.Application
	proposes bool

	mu      sync.Mutex
	checked int
	refused [][]byte
}

func (a *twoFaced) CheckTx(ctx context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if request.Type == abci.CheckTxType_New {
		if a.checked++; a.checked%5 == 0 {
			a.refused = append(a.refused, request.Tx)
			return &abci.ResponseCheckTx{Code: 13}, nil
		}
	}
	return a.Application.CheckTx(ctx, request)
}

func (a *twoFaced) PrepareProposal(ctx context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.proposes && len(a.refused) > 0 {
		txs := slices.Concat(a.refused, request.Txs)
		a.refused = nil
		return &abci.ResponsePrepareProposal{Txs: txs}, nil
	}
	return a.Application.PrepareProposal(ctx, request)
}

func TestARefusalWithACodeIsFinal(t *testing.T) {
	wrap := func(app abci.Application) abci.Application { return &twoFaced{Application: app} }
	network := testnet.Start(t, testnet.Options{Nodes: 1, WrapApp: wrap})
	load := startLoad(t, network, withFixed(network, t.TempDir()))
	load.awaitSaved(30)
	attempts := load.finish()
	require.NotEmpty(t, attempts[record.RefusedFinal])
	sends := map[record.Hash]int{}
	for _, some := range attempts {
		for _, attempt := range some {
			sends[attempt.Tx]++
		}
	}
	_, saved := load.fixedAttempts()
	for _, refusal := range attempts[record.RefusedFinal] {
		require.Equal(t, 1, sends[refusal.Tx])
		require.False(t, saved[refusal.Tx])
	}
}

func TestTheRecordShowsARefusedTransactionThatTookEffect(t *testing.T) {
	wrap := func(app abci.Application) abci.Application { return &twoFaced{Application: app, proposes: true} }
	load := startLoad(t, testnet.Start(t, testnet.Options{Nodes: 1, WrapApp: wrap}))
	testnet.Await(t, "the broken promise", func() bool {
		refused, saved := map[record.Hash]bool{}, map[record.Hash]bool{}
		for _, entry := range testnet.Entries(t, load.dir) {
			if entry.Saved != nil {
				saved[entry.Saved.Tx] = true
			} else if entry.Attempt != nil && entry.Attempt.Reply == record.RefusedFinal {
				refused[entry.Attempt.Tx] = true
			}
		}
		for hash := range refused {
			if saved[hash] {
				return true
			}
		}
		return false
	})
	load.finish()
}
