package archive

import (
	"context"
	"time"

	"example.org/changeover/x/changeover/types"
)

// An AppState is the chain's latest committed state, which says what the archive must hold and vouches
// for what peers send.
type AppState interface {
	// UnbondingPeriod bounds the trusting period of every light client of the chain.
	UnbondingPeriod(ctx context.Context) (time.Duration, error)
	// Handoffs lists every handoff block so far.
	Handoffs(ctx context.Context) ([]Handoff, error)
	// Channels lists the chain's ends of IBC channels, and its clients that carry IBC v2.
	Channels(ctx context.Context) ([]ChannelEnd, error)
	// Commitments visits the commitments to the sends or the acknowledgements of one channel, as
	// named by like, in pages of at most [PageSize]. A page is the visitor's to change.
	Commitments(ctx context.Context, like PacketID, visit func(page map[PacketID][]byte) error) error
	// RouteOf fails unless state commits to the event of a classic packet.
	RouteOf(ctx context.Context, id PacketID) (Route, error)
	// Priorities returns the module's record of the proposer priorities at a height, or nil.
	Priorities(ctx context.Context, height int64) (*types.ProposerPriorities, error)
	// SentBy lists the sends that a successful transaction and the data of its result name. It may have made others.
	SentBy(tx, resultData []byte) []PacketID
}

// PageSize is the most commitments that an [AppState] may hand over at once.
const PageSize = maxPackets

// A Handoff is the last block that an outgoing validator set signed.
type Handoff struct {
	Height int64
	Hash   []byte
}

// A ChannelEnd is this chain's end of an IBC channel or, with no port, a client that carries IBC v2.
type ChannelEnd struct {
	Port, ID string
	Route    Route
}
