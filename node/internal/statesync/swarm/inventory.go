package swarm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/extension"
	"example.org/changeover/node/internal/statesync/swarmseam"
)

// No signed hash covers an extension, and the application takes its payloads in before it can check them. So which
// payloads there are is asked only of listed peers. One that lies fails that check, and costs an attempt.
const (
	inventoriesAsked = 3
	// inventoryLimit is how long a peer may say that it is making one.
	inventoryLimit = 30 * time.Minute
)

// A givenInventory is from the peer at an address, which is empty if none was given.
type givenInventory struct {
	extension.Inventory
	from string
}

// fetchInventory returns one for the store's height or a later one. A liar has nothing to read, and so
// is the first to answer. So a peer is asked only once those with fewer strikes have given none.
func (c *Client) fetchInventory(ctx context.Context) (givenInventory, error) {
	peers := slices.DeleteFunc(c.peers.usable(), func(p peer) bool { return !p.listed || !p.Extensions })
	slices.SortStableFunc(peers, func(a, b peer) int {
		return cmp.Or(cmp.Compare(a.strikes, b.strikes), compareBools(a.Validator, b.Validator))
	})
	for len(peers) > 0 {
		equals := 1
		for equals < min(len(peers), inventoriesAsked) && peers[equals].strikes == peers[0].strikes {
			equals++
		}
		if first := c.firstInventory(ctx, peers[:equals], c.db.Latest().Version); first.from != "" {
			return first, nil
		}
		peers = peers[equals:]
	}
	return givenInventory{}, cmp.Or(ctx.Err(), swarmseam.ErrNoInventory)
}

func (c *Client) firstInventory(ctx context.Context, peers []peer, atLeast int64) (first givenInventory) {
	ctx, enough := context.WithTimeout(ctx, inventoryLimit)
	defer enough()
	answers := make(chan givenInventory)
	for _, p := range peers {
		go func() { answers <- c.awaitInventory(ctx, p.address, atLeast) }()
	}
	for range peers {
		if answer := <-answers; first.from == "" && answer.from != "" {
			first = answer
			enough()
		}
	}
	return first
}

// awaitInventory gives a peer that is a little behind a turn in which to catch up.
func (c *Client) awaitInventory(ctx context.Context, address string, atLeast int64) (answer givenInventory) {
	for heard := time.Now(); time.Since(heard) < turnLimit; {
		err := c.peers.ask(ctx, address, PathInventory, atLeast, nil, func(text []byte) (err error) {
			if heard = time.Now(); len(text) > 0 {
				if answer.Inventory, err = extension.ParseInventory(text, c.config.Extensions.Names, atLeast); err != nil {
					return fmt.Errorf("an inventory: %w: %w", errLie, err)
				}
				if err = c.checkSeal(address, text, answer.Inventory); err != nil {
					c.config.Log.Error("Cannot use an inventory", "peer", address, "err", err)
					return err
				}
				answer.from = address
			}
			return errEnough
		})
		if answer.from != "" || errors.Is(err, errLie) || errors.Is(err, errUnsealed) || !wait.Sleep(ctx, pollInterval/2) {
			break
		}
	}
	return answer
}
