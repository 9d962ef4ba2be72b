package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	"github.com/cometbft/cometbft/libs/tempfile"
	"github.com/cometbft/cometbft/light"
	lighthttp "github.com/cometbft/cometbft/light/provider/http"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"

	"changeover/internal/wait"
)

const (
	anchorFile     = "trust_anchor.json"
	anchorInterval = time.Second
	rpcTimeout     = 5 * time.Second
)

// anchor is a block that the node knows to be the chain's. It is kept with the
// configuration, so that it outlives the data: a node on an old or empty disk
// can fetch state by it, and knows from it that it is behind, whatever its peers say.
type anchor struct {
	ChainID string            `json:"chain_id"`
	Height  int64             `json:"height"`
	Hash    cmtbytes.HexBytes `json:"hash"`
}

func (a anchor) options(period time.Duration) light.TrustOptions {
	return light.TrustOptions{Period: period, Height: a.Height, Hash: a.Hash}
}

func anchorPath(config *cmtconfig.Config) string {
	return filepath.Join(filepath.Dir(config.GenesisFile()), anchorFile)
}

func (n *node) saveAnchor(height int64, hash []byte) error {
	text, err := json.Marshal(anchor{ChainID: n.genesis.ChainID, Height: height, Hash: hash})
	if err != nil {
		return err
	}
	return tempfile.WriteFileAtomic(anchorPath(n.comet), text, 0o600)
}

// rootOfTrust returns the later of the node's own anchor and the one in config.toml.
func (n *node) rootOfTrust() (anchor, error) {
	settings := n.comet.StateSync
	if len(settings.RPCServers) < 2 {
		return anchor{}, errors.New("config.toml, [statesync]: two rpc_servers are needed")
	}
	best := anchor{Height: settings.TrustHeight}
	if err := best.Hash.UnmarshalJSON(fmt.Appendf(nil, "%q", settings.TrustHash)); err != nil {
		return anchor{}, fmt.Errorf("config.toml, [statesync]: trust_hash: %w", err)
	}
	if own := n.ownAnchor(); own.Height > best.Height {
		best = own
	}
	if err := best.options(settings.TrustPeriod).ValidateBasic(); err != nil {
		return anchor{}, fmt.Errorf("no trusted block is known: %w", err)
	}
	return best, nil
}

func (n *node) ownAnchor() anchor { return readAnchor(n.comet, n.genesis.ChainID) }

// readAnchor returns the zero anchor if the home has none for this chain.
func readAnchor(config *cmtconfig.Config, chainID string) anchor {
	var own anchor
	text, err := os.ReadFile(anchorPath(config))
	if err != nil || json.Unmarshal(text, &own) != nil || own.ChainID != chainID {
		return anchor{}
	}
	return own
}

// renewAnchor keeps the anchor at the highest block that the node has executed.
func (f *follower) renewAnchor(ctx context.Context) {
	for wait.Sleep(ctx, anchorInterval) {
		height := f.app.progress().Height
		if height <= f.ownAnchor().Height {
			continue
		}
		if meta := f.cmt.BlockStore().LoadBlockMeta(height); meta != nil {
			if err := f.saveAnchor(height, meta.BlockID.Hash); err != nil {
				f.log.Error("Cannot save the trust anchor", "err", err)
			}
		}
	}
}

// anchorAhead makes the node's next block its anchor, unless it has a later one, so that it can fetch a state beyond.
func (f *follower) anchorAhead(ctx context.Context) error {
	state, err := f.env.StateStore.Load()
	if err != nil {
		return err
	}
	if trust, _ := f.rootOfTrust(); trust.Height > state.LastBlockHeight {
		return nil
	}
	if len(f.comet.StateSync.RPCServers) < 2 {
		return errors.New("config.toml, [statesync]: two rpc_servers are needed")
	}
	var failures error
	for _, server := range f.comet.StateSync.RPCServers {
		block, err := nextBlock(ctx, server, state, f.comet.StateSync.TrustPeriod)
		if err == nil {
			return f.saveAnchor(block.Height, block.Hash())
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", server, err))
	}
	return failures
}

// nextBlock succeeds only if the validators that state names have signed one.
func nextBlock(ctx context.Context, server string, state sm.State, trustPeriod time.Duration) (*cmttypes.LightBlock, error) {
	if time.Since(state.LastBlockTime) > trustPeriod {
		return nil, errors.New("the node's state is older than trust_period: remove its data, and give it a new trust_hash")
	}
	ctx, cancel := context.WithTimeout(ctx, rpcTimeout)
	defer cancel()
	provider, err := lighthttp.New(state.ChainID, server)
	if err != nil {
		return nil, err
	}
	height := max(state.LastBlockHeight+1, state.InitialHeight)
	block, err := provider.LightBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	return block, state.Validators.VerifyCommitLight(state.ChainID, block.Commit.BlockID, height, block.Commit)
}
