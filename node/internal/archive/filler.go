package archive

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/wait"
)

// idlePause is the filler's wait after a step that got nowhere.
const idlePause = 200 * time.Millisecond

// The filler is the one goroutine that fills the archive in and tidies it. All that it has achieved
// is in the stored extent, so after a restart it carries on where it was.
type filler struct {
	*Archive
	peers      *peers
	disconnect func(p2p.Peer, any)

	helpful      atomic.Pointer[peer] // the last that had any of the packets asked for
	aloneSince   time.Time
	tidied       time.Time
	handoffsKept int64     // the height at which they last were, for a change of set
	expiredSince time.Time // when a peer first said that the next block to fetch has left the window
	askedBelow   time.Time // when a complete archive last got no older block
	lackingSince time.Time // when peers began to answer with none of the packets still missing

	began, peersHelped time.Time // the latter with blocks
	serversRestUntil   time.Time
	serversAnswered    bool     // when they were last asked for packets
	unheard            []string // those that did not, then
	gapsRestUntil      time.Time

	deliverySources atomic.Int32 // the peers that have given all of theirs
	offered         sync.Map     // the height of each acknowledgement, by its id, that a listed peer or a server has and could not prove

	derivation derivation
	order      orderWatch
}

func (k *filler) run(ctx context.Context) {
	k.began = time.Now()
	for ctx.Err() == nil {
		advanced, err := k.step(ctx)
		pause := wait.UntilBeat(idlePause)
		if err != nil && ctx.Err() == nil {
			k.logger.Error("Cannot keep the archive; will try again", "err", err)
			pause = 10 * idlePause
		} else if advanced {
			continue
		}
		k.complain()
		wait.Sleep(ctx, pause)
	}
}

// complain says once a minute that there is nobody to ask.
func (k *filler) complain() {
	if !errors.Is(k.Lack(), errNoSource) || k.aloneSince.IsZero() {
		k.aloneSince = time.Now()
	} else if time.Since(k.aloneSince) > time.Minute {
		k.aloneSince = time.Now()
		k.logger.Error("This node cannot become ready", "reason", errNoSource)
	}
}

func (k *filler) step(ctx context.Context) (advanced bool, err error) {
	state, err := k.comet.states.Load()
	if err != nil {
		return false, err
	}
	// Read after the state, the extent is behind it only if the node has jumped.
	switch extent, changed := k.Extent(), k.setChanged.Load(); {
	case state.LastBlockHeight == 0 || state.LastBlockHeight < extent.Executed-1:
		return false, nil // The node is fetching its state anew, so the application's state cannot be asked.
	case state.LastBlockHeight > extent.Executed:
		return k.anchor(ctx, extent, state)
	case time.Since(k.tidied) >= k.config.TidyEvery:
		err := errors.Join(k.keepHandoffs(ctx), k.tidy(ctx, state))
		k.tidied = time.Now() // from its end, or a round that outlasted TidyEvery would leave no time for filling
		return true, err
	case k.handoffsKept <= changed && changed < state.LastBlockHeight:
		k.handoffsKept = state.LastBlockHeight
		return true, k.keepHandoffs(ctx)
	case !extent.BlocksComplete:
		return k.fillBlocks(ctx, extent, state)
	case extent.packetsAreWhole() && time.Since(k.askedBelow) >= k.config.TidyEvery: // it may have stopped short, on a peer's word
		if advanced, err = k.fillBlocks(ctx, extent, state); !advanced || err != nil {
			k.askedBelow = time.Now()
		}
		return true, err
	case !extent.PrioritiesDerived:
		return true, k.derivePriorities(ctx, extent)
	case !extent.packetsAreWhole() && k.comet.blocks.LoadBlockMeta(extent.Executed) != nil && k.comet.blocks.LoadBlockMeta(state.LastBlockHeight) != nil:
		// A snapshot's last results are proven by the block after it. That must have been executed too, since the run of light blocks then begins anew.
		return k.fillPackets(ctx, extent)
	case extent.packetsAreWhole() && time.Now().After(k.gapsRestUntil):
		return false, errors.Join(k.fillGaps(ctx, extent), k.watchProposers(ctx, extent, state))
	default:
		return false, k.watchProposers(ctx, extent, state)
	}
}

// advance applies what was fetched for the given extent, unless the node has jumped meanwhile.
func (k *filler) advance(from Extent, edit func(*change)) error {
	return k.store.apply(func(c *change) {
		if c.extent.Lowest == from.Lowest {
			edit(c)
		}
	})
}

func (k *filler) dropLiar(liar *peer, lie error) {
	k.logger.Error("Dropping a peer that served a false archive", "peer", liar.ID(), "err", lie)
	k.peers.ban(liar)
	k.disconnect(liar.Peer, lie)
}
