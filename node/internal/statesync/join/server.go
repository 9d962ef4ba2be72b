package join

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/light/provider"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/remote"
)

const (
	serverLag     = 3 * time.Second
	serverTimeout = 10 * time.Second
	// headersPerPage is the most that CometBFT's route gives.
	headersPerPage = 20
	headersTimeout = 5 * time.Second
)

// server is an RPC server, and what it has proven. It is put one question at a time. Within that,
// a block may be asked of it ahead of need, since each takes two round trips.
type server struct {
	rpc     *remote.Server
	chainID string
	trust   light.TrustOptions

	fetches  map[int64]*fetch
	verified verified
	latest   *cmttypes.LightBlock // as it showed it when it was last asked, proven or not
	lead     time.Duration        // how far it last said that the tip's time is ahead of our clock

	grace time.Duration
	late  time.Time // when it last missed that
}

type fetch struct {
	done  chan struct{}
	block *cmttypes.LightBlock
	err   error
}

// unverified takes a height of zero for the latest. The block is of the right chain and height, and has the validators that it names.
func (s *server) unverified(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	f := s.fetch(ctx, height)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-f.done:
	}
	delete(s.fetches, height)
	return f.block, f.err
}

func (s *server) fetch(ctx context.Context, height int64) *fetch {
	f := s.fetches[height]
	if f == nil {
		f = &fetch{done: make(chan struct{})}
		s.fetches[height] = f
		go func() {
			defer close(f.done)
			f.block, f.err = s.awaitBlock(ctx, height)
		}()
	}
	return f
}

func (s *server) forget() { clear(s.fetches) }

// awaitBlock waits a moment for a server that is a block behind.
func (s *server) awaitBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	for began := time.Now(); ; {
		block, err := admit.LightBlock(ctx, s.rpc.HTTP, s.chainID, height)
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
		ctx, cancel := context.WithTimeout(ctx, serverTimeout)
		defer cancel()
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
