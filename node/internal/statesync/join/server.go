package join

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/light/provider"
	lighthttp "github.com/cometbft/cometbft/light/provider/http"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/wait"
)

const (
	serverLag = 3 * time.Second
	// headersPerPage is the most that CometBFT's route gives.
	headersPerPage = 20
	headersTimeout = 5 * time.Second
)

// server is an RPC server as the light client sees it. Within one question to the light client, a block is
// asked of it once, and may be asked ahead of need, since each takes two round trips.
type server struct {
	provider.Provider
	rpc  *rpchttp.HTTP
	lead *atomic.Int64

	mu      sync.Mutex
	fetches map[int64]*fetch
}

type fetch struct {
	done  chan struct{}
	block *cmttypes.LightBlock
	err   error
}

func dialServer(chainID, address string, lead *atomic.Int64) (*server, error) {
	rpc, err := admit.Dial(address)
	if err != nil {
		return nil, err
	}
	return &server{Provider: lighthttp.NewWithClient(chainID, rpc), rpc: rpc, lead: lead, fetches: map[int64]*fetch{}}, nil
}

// LightBlock takes a height of zero for the latest.
func (s *server) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	f := s.fetch(ctx, height)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-f.done:
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if height == 0 || f.err != nil {
		delete(s.fetches, height)
	}
	if f.err == nil {
		s.fetches[f.block.Height] = f
	}
	return f.block, f.err
}

func (s *server) fetch(ctx context.Context, height int64) *fetch {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.fetches[height]
	if f == nil {
		f = &fetch{done: make(chan struct{})}
		s.fetches[height] = f
		go func() {
			defer close(f.done)
			defer admit.Recover(&f.err)
			f.block, f.err = s.awaitBlock(ctx, height)
		}()
	}
	return f
}

func (s *server) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.fetches)
}

// awaitBlock waits a moment for a server that is a block behind. The light client would wait half a minute.
func (s *server) awaitBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	for began := time.Now(); ; {
		block, err := s.Provider.LightBlock(ctx, height)
		if err == nil && height == 0 {
			s.lead.Store(int64(time.Until(block.Time)))
		}
		if !errors.Is(err, provider.ErrHeightTooHigh) || time.Since(began) > serverLag || !wait.Sleep(ctx, serverLag/30) {
			return block, err
		}
	}
}

// consensusParams asks for those of a height. What it returns waits for them, and checks them against that height's header.
func (s *server) consensusParams(ctx context.Context, height int64) func(trusted *cmttypes.Header) (cmttypes.ConsensusParams, error) {
	var params cmttypes.ConsensusParams
	failure := make(chan error, 1)
	go func() {
		answer, err := s.rpc.ConsensusParams(ctx, &height)
		if err == nil {
			params = answer.ConsensusParams
		}
		failure <- err
	}()
	return func(trusted *cmttypes.Header) (cmttypes.ConsensusParams, error) {
		err := <-failure
		if err == nil && !bytes.Equal(params.Hash(), trusted.ConsensusHash) {
			err = errors.New("they are not those that the header names")
		}
		return params, err
	}
}

// headers asks for all the pages at once. What it returns may have gaps.
func (s *server) headers(ctx context.Context, top, count int64) []*cmttypes.Header {
	ctx, cancel := context.WithTimeout(ctx, headersTimeout)
	defer cancel()
	pages := make([][]*cmttypes.Header, (count+headersPerPage-1)/headersPerPage)
	var asking sync.WaitGroup
	for i := range pages {
		asking.Go(func() {
			highest := top - int64(i)*headersPerPage
			answer, err := s.rpc.BlockchainInfo(ctx, max(top-count, highest-headersPerPage)+1, highest)
			if err != nil {
				return
			}
			for _, meta := range answer.BlockMetas {
				if meta != nil {
					pages[i] = append(pages[i], &meta.Header)
				}
			}
		})
	}
	asking.Wait()
	return slices.Concat(pages...)
}
