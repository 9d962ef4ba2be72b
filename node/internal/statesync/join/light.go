package join

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/light/provider"
	lighthttp "github.com/cometbft/cometbft/light/provider/http"
	lightrpc "github.com/cometbft/cometbft/light/rpc"
	lightdb "github.com/cometbft/cometbft/light/store/db"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
)

const (
	lightTimeout = 30 * time.Second
	serverLag    = 3 * time.Second
)

// lightClient is CometBFT's, kept from one question to the next. It is made
// anew after a failure, since it drops for good any server that fails it once.
type lightClient struct {
	genesis *cmttypes.GenesisDoc
	servers []string
	trust   light.TrustOptions

	client *light.Client
	rpcOf  map[provider.Provider]*rpchttp.HTTP
	lead   atomic.Int64 // how far the tip's time was last said to be ahead of our clock
}

// now goes by the chain's clock if that is ahead, or no header near the tip could be verified. A later
// time only makes trust expire sooner, so a server that lies about it can cause a failure and no more.
func (l *lightClient) now() time.Time { return time.Now().Add(max(0, time.Duration(l.lead.Load()))) }

func (l *lightClient) use(ctx context.Context, do func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, lightTimeout)
	defer cancel()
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
	l.rpcOf = map[provider.Provider]*rpchttp.HTTP{}
	for _, server := range l.servers {
		rpc, err := DialRPC(server)
		if err != nil {
			return err
		}
		p := patientProvider{lighthttp.NewWithClient(l.genesis.ChainID, rpc), &l.lead}
		providers, l.rpcOf[p] = append(providers, p), rpc
	}
	l.client, err = light.NewClient(ctx, l.genesis.ChainID, l.trust, providers[0], providers[1:], lightdb.New(dbm.NewMemDB(), ""))
	return err
}

// patientProvider waits a moment for a server that is a block behind. The light client would wait half a minute.
type patientProvider struct {
	provider.Provider
	lead *atomic.Int64
}

func (p patientProvider) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	for began := time.Now(); ; {
		block, err := p.Provider.LightBlock(ctx, height)
		if err == nil && height == 0 {
			p.lead.Store(int64(time.Until(block.Time)))
		}
		if !errors.Is(err, provider.ErrHeightTooHigh) || time.Since(began) > serverLag || !wait.Sleep(ctx, serverLag/30) {
			return block, err
		}
	}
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
		var blocks [3]*cmttypes.LightBlock
		for i := range blocks {
			if blocks[i], err = l.client.VerifyLightBlockAtHeight(ctx, height+int64(i), l.now()); err != nil {
				return err
			}
		}
		params, err := lightrpc.NewClient(l.rpcOf[l.client.Primary()], l.client).ConsensusParams(ctx, &blocks[1].Height)
		if err != nil {
			return fmt.Errorf("consensus parameters: %w", err)
		}
		last := blocks[0]
		result = Result{State: stateAfter(last, blocks[1], blocks[2], params.ConsensusParams, l.genesis), Commit: last.Commit}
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
