// Package relayer is a rehearsal's third-party relayer: one that only skips, one that bisects, or
// unmodified Hermes. It can fall behind on purpose, and it holds the misbehaviour that faults ask
// of relayers and couriers.
package relayer

import (
	"time"

	"example.org/changeover/lab/rehearsal/scenario"
)

// Config describes one relayer process.
type Config struct {
	Name  string
	Style scenario.Style
	Key   []byte // secp256k1, funded on Chain and on each link
	Chain Chain  // the one that changes hands
	Links []Link
	// SpareKey is for the style "hermes", and funded likewise. Hermes has no IBC v2, so one of ours carries that
	// beside it, and two programs cannot share an account.
	SpareKey []byte

	// Behind, if positive, is how many blocks after the last handoff the relayer wakes. It falls
	// asleep when a plan is approved.
	Behind   int64
	Handoffs int    // in the route; zero means one
	WakeFile string // optional: the relayer wakes for good once this exists, for runs with no handoff

	BehaviourFile string
	RecordDir     string

	Hermes string // the binary, from FindHermes; for that style only
	Home   string // a folder for its configuration and keys
	REST   string // host:port on which it listens
	// TrustedNode is its setting of that name, under which it seeks no header but the one that it needs.
	TrustedNode bool
}

// Chain says how to reach a chain and pay on it.
type Chain struct {
	ID       string
	RPC      string // host:port
	Prefix   string // of account addresses
	GasPrice string // such as "0.001ulark" or "0stake"
	GRPC     string // host:port, for Hermes alone

	BlockTime time.Duration
}

// Link is a linked chain.
type Link struct {
	Chain        Chain
	ConnectionID string // on the chain that changes hands
	V2Client     string // there too: the client that carries IBC v2, if the link has one
}
