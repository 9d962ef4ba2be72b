package home

import (
	"cmp"
	"time"

	"example.org/changeover/lab/rehearsal/scenario"
)

// Pace is the consensus timers that make blocks come at a given interval.
type Pace struct {
	Gossip, Flush time.Duration // how long a message may wait to be sent
	Propose, Vote time.Duration // how long to wait for a node that may be absent
	Commit        time.Duration // the pause after a block
}

// PaceFor scales the timers to a block time. A round is three messages in a
// row, each of which waits on the gossip timers, and the pause makes up the rest.
// A proposer is given several block times: one that is merely busy loses its
// round otherwise, and the next block is larger and slower still.
func PaceFor(blockTime time.Duration) Pace {
	gossip := clamp(blockTime/20, 2*time.Millisecond, 25*time.Millisecond)
	flush := clamp(blockTime/50, time.Millisecond, 4*time.Millisecond)
	round := 3*(gossip/2+flush) + 10*time.Millisecond // the last is for the disk
	return Pace{
		Gossip:  gossip,
		Flush:   flush,
		Propose: max(blockTime*3/2, clamp(4*blockTime, 500*time.Millisecond, 2*time.Second)),
		Vote:    clamp(blockTime/2, 100*time.Millisecond, time.Second),
		Commit:  max(blockTime-round, blockTime/4),
	}
}

// ForkPatience is how long a fork's new nodes ask for the events of the real chain's packets, which no node here has.
const ForkPatience = 10 * time.Second

// Retention is what a node keeps. The zero value keeps everything, and takes no snapshots.
type Retention struct {
	Blocks           int64
	States           int64
	SnapshotInterval int64
	Snapshots        int64
}

// RetentionFor keeps old states by time and not by height, since each checkpoint among them takes disk.
// Snapshots are made only if some node is on the stock store, which can use nothing else.
func RetentionFor(chain scenario.Chain) Retention {
	// A relayer proves against a header that it read a moment ago.
	const leastStateAge, mostStateAge = 20 * time.Second, 100 * time.Second
	r := Retention{Blocks: chain.KeepBlocks}
	if chain.KeepBlocks > 0 {
		r.States = max(min(chain.KeepBlocks, int64(mostStateAge/chain.BlockTime)), int64(leastStateAge/chain.BlockTime), 2)
	}
	if chain.StockNodes > 0 || chain.StockSentries || chain.Node.HasStock() || chain.Snapshots {
		r.SnapshotInterval, r.Snapshots = max(2, int64(betweenSnapshots(chain.StateBytes)/chain.BlockTime)), 2
	}
	return r
}

// betweenSnapshots is long enough that the two that are kept outlast taking one and restoring it. The SDK
// keeps the blocks since the older, so on a fast chain or with a large state that is more than keep_blocks.
func betweenSnapshots(stateBytes int64) time.Duration {
	const bytesPerSecond = 2_700_000 // a snapshot costs about a second of CPU for every 8 MB
	return max(20*time.Second, time.Duration(stateBytes/bytesPerSecond)*time.Second)
}

func clamp(d, least, most time.Duration) time.Duration { return min(max(d, least), most) }

// Public is the room that a node has for those whom it does not know. The zero value is for a closed network.
type Public struct {
	ExtraPeers     int
	RPCConnections int
	Websockets     int
}

// MostConnections is how many the node's RPC takes.
func (p Public) MostConnections() int { return cmp.Or(p.RPCConnections, 10_000) }

// PublicFor lets every stranger in as a peer, so that none of their attacks is kept out by luck. The RPC has CometBFT's
// usual limits, so that they can reach them with few connections, unless honest clients need more. On one machine
// those all have one address, and a node owes an address no more than an equal share.
func PublicFor(s scenario.Scenario) Public {
	const connectionsPerStranger, usualConnections, usualWebsockets, honestWebsockets = 3, 899, 100, 12 // our node takes 900 for no setting
	strangers := s.Strangers.Count
	if strangers == 0 {
		return Public{}
	}
	websockets := max(usualWebsockets, honestWebsockets*(strangers+1))
	return Public{
		ExtraPeers:     connectionsPerStranger * strangers,
		RPCConnections: max(usualConnections, 3*websockets, int(5*s.Load.Rate)),
		Websockets:     websockets,
	}
}
