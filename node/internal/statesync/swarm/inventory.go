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
)

// No signed hash covers an extension, and the application takes its payloads in before it can check them. So which
// payloads there are is asked only of listed peers, and of several, so that one that lies is outvoted.
const (
	inventoriesAsked = 3
	// inventoryLimit is how long a peer may say that it is making one.
	inventoryLimit = 30 * time.Minute
)

// ErrNoInventory means that the node has the multistore, and too few listed peers to give it the rest.
var ErrNoInventory = errors.New("no listed peer offers the snapshot extensions in the swarm")

// backedInventory is an inventory, and the peers that gave one like it.
type backedInventory struct {
	extension.Inventory
	from    []peer
	witness string // see checkSeal
}

// chooseInventory returns the one that most peers give, for the store's height or a later one.
func (c *Client) chooseInventory(ctx context.Context) (backedInventory, error) {
	peers := slices.DeleteFunc(c.peers.usable(), func(p peer) bool { return !p.listed || !p.Extensions })
	slices.SortStableFunc(peers, func(a, b peer) int {
		return cmp.Or(cmp.Compare(a.strikes, b.strikes), compareBools(a.Validator, b.Validator))
	})
	answers := c.gatherInventories(ctx, peers, c.db.Latest().Version)
	needsTwo := c.config.Extensions.NeedsTwo
	if len(answers) == 0 || len(answers) == 1 && needsTwo {
		return backedInventory{}, cmp.Or(ctx.Err(), ErrNoInventory)
	}
	if len(answers) < inventoriesAsked && !needsTwo || twoAgree(answers) {
		return mostBacked(answers), nil
	}
	// Honest peers differ if something was uploaded between their heights. The middle height is not one liar's to choose.
	slices.SortFunc(answers, func(a, b backedInventory) int { return cmp.Compare(a.Height, b.Height) })
	middle := answers[1].Height
	for _, atLeast := range []int64{middle, middle + 1} {
		if answers = c.gatherInventories(ctx, peers, atLeast); twoAgree(answers) {
			return mostBacked(answers), nil
		}
	}
	return backedInventory{}, cmp.Or(ctx.Err(), errors.New("no two listed peers agree on the snapshot extensions: if that lasts, name another peer that has the state"))
}

func twoAgree(answers []backedInventory) bool {
	for i, a := range answers {
		if slices.ContainsFunc(answers[:i], func(b backedInventory) bool { return a.Matches(b.Inventory) }) {
			return true
		}
	}
	return false
}

// gatherInventories goes on to another peer for each that has none. A liar has nothing to read, and so is the first to answer.
// So peers that are making one are waited for as long as they could outvote what has come, and then as long again as it has taken.
func (c *Client) gatherInventories(ctx context.Context, peers []peer, height int64) (answers []backedInventory) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, inventoryLimit)
	defer cancel()
	results := make(chan backedInventory)
	for asking := 0; asking > 0 || len(peers) > 0 && len(answers) < inventoriesAsked; {
		if len(peers) > 0 && asking+len(answers) < inventoriesAsked {
			go func(p peer) { results <- c.awaitInventory(ctx, p, height) }(peers[0])
			asking, peers = asking+1, peers[1:]
			continue
		}
		if len(answers) > 0 && (twoAgree(answers) || asking+len(answers) < inventoriesAsked) {
			time.AfterFunc(max(turnLimit, time.Since(began)), cancel)
		}
		asking--
		result := <-results
		if result.from != nil && !slices.ContainsFunc(answers, func(a backedInventory) bool { return a.witness == result.witness }) {
			answers = append(answers, result)
		}
	}
	return answers
}

// awaitInventory returns one that nobody backs if the peer gives none. A peer that is a little behind has a turn in which to catch up.
func (c *Client) awaitInventory(ctx context.Context, p peer, atLeast int64) (answer backedInventory) {
	for heard := time.Now(); time.Since(heard) < turnLimit; {
		err := c.peers.ask(ctx, p.address, PathInventory, atLeast, nil, func(text []byte) (err error) {
			if heard = time.Now(); len(text) > 0 {
				if answer.Inventory, err = extension.ParseInventory(text, c.config.Extensions.Names, atLeast); err != nil {
					return fmt.Errorf("an inventory: %w: %w", errLie, err)
				}
				if answer.witness, err = c.checkSeal(p.address, text, answer.Inventory); err != nil {
					c.config.Log.Error("Cannot use an inventory", "peer", p.address, "err", err)
					return err
				}
				answer.from = []peer{p}
			}
			return errEnough
		})
		if answer.from != nil || errors.Is(err, errLie) || errors.Is(err, errUnsealed) || !wait.Sleep(ctx, pollInterval/2) {
			break
		}
	}
	return answer
}

// mostBacked takes the lowest of the heights at which an inventory was given. It is from those alone who gave
// that height: they will be blamed if it is refused, and the others have said nothing of that state.
func mostBacked(answers []backedInventory) backedInventory {
	slices.SortStableFunc(answers, func(a, b backedInventory) int { return cmp.Compare(a.Height, b.Height) })
	like := func(a backedInventory) []backedInventory {
		return slices.DeleteFunc(slices.Clone(answers), func(b backedInventory) bool { return !a.Matches(b.Inventory) })
	}
	backers := like(slices.MaxFunc(answers, func(a, b backedInventory) int {
		return cmp.Or(cmp.Compare(len(like(a)), len(like(b))), cmp.Compare(b.from[0].strikes, a.from[0].strikes))
	}))
	chosen := backers[0]
	for _, answer := range backers[1:] {
		if answer.Height == chosen.Height {
			chosen.from = append(chosen.from, answer.from...)
		}
	}
	return chosen
}
