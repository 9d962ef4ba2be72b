package join

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/light/provider"
	lightdb "github.com/cometbft/cometbft/light/store/db"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
)

const lightTimeout = 30 * time.Second

// lightClient is CometBFT's, kept from one question to the next. It is made
// anew after a failure, since it drops for good any server that fails it once.
type lightClient struct {
	genesis *cmttypes.GenesisDoc
	servers []string
	trust   light.TrustOptions

	client  *light.Client
	dialled map[string]*server
	lead    atomic.Int64 // how far the tip's time was last said to be ahead of our clock
}

// now goes by the chain's clock if that is ahead, or no header near the tip could be verified. A later
// time only makes trust expire sooner, so a server that lies about it can cause a failure and no more.
func (l *lightClient) now() time.Time { return time.Now().Add(max(0, time.Duration(l.lead.Load()))) }

func (l *lightClient) use(ctx context.Context, do func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, lightTimeout)
	defer cancel()
	for _, s := range l.dialled {
		s.forget()
	}
	if l.client == nil {
		err = l.connect(ctx)
	}
	if err == nil {
		err = do(ctx)
	}
	if err != nil {
		l.client = nil
	}
	return err
}

func (l *lightClient) connect(ctx context.Context) (err error) {
	var providers []provider.Provider
	l.dialled = map[string]*server{}
	for _, address := range l.servers {
		if l.dialled[address] == nil { // a lone server is named twice
			s, err := dialServer(l.genesis.ChainID, address, &l.lead)
			if err != nil {
				return err
			}
			l.dialled[address] = s
		}
		providers = append(providers, l.dialled[address])
	}
	l.prefetch(ctx, l.trust.Height)
	l.client, err = light.NewClient(ctx, l.genesis.ChainID, l.trust, providers[0], providers[1:], lightdb.New(dbm.NewMemDB(), ""))
	return err
}

// prefetch asks every server at once for what the light client would ask of one after another.
func (l *lightClient) prefetch(ctx context.Context, heights ...int64) {
	for _, s := range l.dialled {
		for _, height := range heights {
			s.fetch(ctx, height)
		}
	}
}

func (l *lightClient) primary() *server { return l.client.Primary().(*server) }

// unverifiedHeaders returns as many as some server will give, from a height downwards.
func (l *lightClient) unverifiedHeaders(ctx context.Context, top, count int64) []*cmttypes.Header {
	for _, s := range l.dialled {
		if headers := s.headers(ctx, top, count); len(headers) > 0 {
			return headers
		}
	}
	return nil
}

func (l *lightClient) tip(ctx context.Context) (header *cmttypes.Header, err error) {
	err = l.use(ctx, func(ctx context.Context) error {
		if _, err := l.client.Update(ctx, l.now()); err != nil {
			return err
		}
		block, err := l.client.TrustedLightBlock(0)
		if err == nil {
			header = block.Header
		}
		return err
	})
	return header, err
}

// warmUp gets in touch with the servers while the node waits for peers, and returns how long it took. A failure will be met again.
func (l *lightClient) warmUp(ctx context.Context) time.Duration {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = l.use(ctx, func(context.Context) error { return nil })
	return time.Since(began)
}

func (l *lightClient) header(ctx context.Context, height int64) (header *cmttypes.Header, err error) {
	err = l.use(ctx, func(ctx context.Context) error {
		block, err := l.client.VerifyLightBlockAtHeight(ctx, height, l.now())
		if err == nil {
			header = block.Header
		}
		return err
	})
	return header, err
}

// vouch returns what the chain's validators signed about a height. It needs the
// two blocks after it too, so on a stalled chain the newest height will not do.
func (l *lightClient) vouch(ctx context.Context, height int64) (result Result, err error) {
	err = l.use(ctx, func(ctx context.Context) (err error) {
		l.prefetch(ctx, height, height+1)
		awaitParams := l.primary().consensusParams(ctx, height+1)
		var blocks [3]*cmttypes.LightBlock
		for i := range blocks {
			if blocks[i], err = l.client.VerifyLightBlockAtHeight(ctx, height+int64(i), l.now()); err != nil {
				return err
			}
		}
		params, err := awaitParams(blocks[1].Header)
		if err != nil {
			return fmt.Errorf("consensus parameters: %w", err)
		}
		last := blocks[0]
		result = Result{State: stateAfter(last, blocks[1], blocks[2], params, l.genesis), Commit: last.Commit}
		// The light client stops at a quorum of signatures. Consensus reads them all, and panics at a bad one.
		return last.ValidatorSet.VerifyCommit(last.ChainID, blocks[1].LastBlockID, height, last.Commit)
	})
	return result, err
}

// stateAfter is CometBFT's state between two blocks. A block's results are in the
// next one's header, and a change of validators takes effect in the one after that.
func stateAfter(last, next, afterNext *cmttypes.LightBlock, params cmttypes.ConsensusParams, genesis *cmttypes.GenesisDoc) sm.State {
	version := sm.InitStateVersion
	version.Consensus = next.Version
	return sm.State{
		Version: version, ChainID: genesis.ChainID, InitialHeight: genesis.InitialHeight,
		LastBlockHeight: last.Height, LastBlockID: next.LastBlockID, LastBlockTime: last.Time,
		AppHash: next.AppHash, LastResultsHash: next.LastResultsHash,
		LastValidators: last.ValidatorSet, Validators: next.ValidatorSet, NextValidators: afterNext.ValidatorSet,
		LastHeightValidatorsChanged: afterNext.Height,
		ConsensusParams:             params, LastHeightConsensusParamsChanged: next.Height,
	}
}
