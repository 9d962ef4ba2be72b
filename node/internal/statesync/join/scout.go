package join

import (
	"context"
	"errors"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/node/internal/statesync/swarmseam"
)

// scoutPatience is how long a node that has a state waits for a peer's word, before it starts as it is.
const scoutPatience = 2500 * time.Millisecond

// Scout finds out whether a node whose state is of some height could skip at least so many blocks by changesets. If so it
// returns the verified tip. Only a listed peer's word counts, since a false one costs time. Scout changes nothing.
func Scout(ctx context.Context, config Config, height, blocks int64) (tip *cmttypes.Header, err error) {
	announcer := swarmseam.NewAnnouncer(config.Swarm.Port)
	disconnect, err := connect(ctx, config, newReactor(config), announcer)
	if err != nil {
		return nil, err
	}
	defer disconnect()
	asking, ctx := errgroup.WithContext(ctx)
	asking.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, scoutPatience)
		defer cancel()
		if _, listed := config.swarmPeers(announcer); !config.Swarm.Server.AwaitChangesets(ctx, config.Genesis.ChainID, listed, height, blocks) {
			return errors.New("no listed peer has that many changesets")
		}
		return nil
	})
	asking.Go(func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, 4*scoutPatience)
		defer cancel()
		if tip, err = config.lightClient().tip(ctx); err == nil && tip.Height < height+blocks {
			return fmt.Errorf("the chain is only at height %d", tip.Height)
		}
		return err
	})
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return tip, nil
}
