package main

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	loyalPerNode = 2
	roamers      = 4
)

// chain is the first entry of endpoints.json: the chain that changes hands.
type chain struct {
	ID       string  `json:"id"`
	RPC      string  `json:"rpc"`
	Prefix   string  `json:"prefix"`
	Denom    string  `json:"denom"`
	GasPrice float64 `json:"gas_price"`
	Mnemonic string  `json:"mnemonic"`
	Nodes    []node  `json:"nodes"`
}

type node struct {
	Name string `json:"name"`
	RPC  string `json:"rpc"`

	ports *ports
}

// gateway is the chain's stable address. It serves only to fund the wallets, and to tell when the rehearsal is over.
const gateway = "gateway"

// visit is what our clients share.
type visit struct {
	*recorder
	chain
	payee string       // receives every payment, and nothing else
	fresh chan account // funded, and not yet used
	small chan account // likewise, with smallFunds
	tip   atomic.Int64 // the greatest height that any node has shown

	mu   sync.Mutex
	sent []cmttypes.Tx // the payments that got a yes
}

func record(ctx context.Context, endpoints, path string) error {
	chain, err := awaitEndpoints(ctx, endpoints)
	if err != nil {
		return err
	}
	homes, err := filepath.Abs(filepath.Join(filepath.Dir(endpoints), "homes"))
	if err != nil {
		return err
	}
	for i, n := range chain.Nodes {
		chain.Nodes[i].ports = &ports{home: filepath.Join(homes, n.Name)}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	text := gzip.NewWriter(file)
	v := &visit{recorder: newRecorder(text), chain: chain}
	return errors.Join(v.run(ctx), v.err, text.Close(), file.Close())
}

func awaitEndpoints(ctx context.Context, path string) (chain, error) {
	text, err := os.ReadFile(path)
	for errors.Is(err, os.ErrNotExist) && sleep(ctx, 100*time.Millisecond) {
		text, err = os.ReadFile(path)
	}
	if err != nil {
		return chain{}, err
	}
	var endpoints struct{ Chains []chain }
	if err := json.Unmarshal(text, &endpoints); err != nil {
		return chain{}, fmt.Errorf("%s: %w", path, err)
	}
	if len(endpoints.Chains) == 0 || len(endpoints.Chains[0].Nodes) == 0 {
		return chain{}, fmt.Errorf("%s lists no nodes", path)
	}
	return endpoints.Chains[0], nil
}

func (v *visit) run(ctx context.Context) error {
	ctx, end := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer end()
	stable := line{v.recorder, node{Name: gateway, RPC: v.RPC}, funder, walletPatience}
	funded, err := v.fund(ctx, stable)
	if err != nil {
		return fmt.Errorf("funding the wallets: %w", err)
	}
	for _, n := range v.Nodes {
		read := line{v.recorder, n, reader, readerPatience}
		clients.Go(func() { v.follow(ctx, read, funded) })
		clients.Go(func() { v.readBalances(ctx, read) })
		clients.Go(func() { v.lookUpPayments(ctx, read) })
		clients.Go(func() { v.searchRanges(ctx, read, funded) })
		for _, way := range []string{bySync, byGRPC, byREST} {
			clients.Go(func() { v.eachAccount(ctx, func(a account) { v.paySteadily(ctx, n, way, a) }) })
		}
		for range loyalPerNode {
			clients.Go(func() { v.eachAccount(ctx, func(a account) { v.payLoyally(ctx, n, a) }) })
		}
	}
	for range roamers {
		clients.Go(func() { v.eachAccount(ctx, func(a account) { v.payRoaming(ctx, a) }) })
	}
	v.startAwkward(ctx, &clients)
	for sleep(ctx, time.Second) {
		if stable.call(ctx, "health", nil).Down {
			break
		}
	}
	return nil
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
