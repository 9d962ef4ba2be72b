// Package scenario reads the TOML file that describes a rehearsal.
//
// A Scenario that Parse returns is complete and valid: defaults are filled
// in, and triggers, selectors and amounts are typed values, so that nothing
// downstream parses text or meets bad input.
package scenario

import (
	"fmt"
	"slices"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/textfile"
)

// Scenario is one rehearsal: a network, its load, and what goes wrong.
type Scenario struct {
	Name      string
	Seed      int64
	Limit     time.Duration // the run fails if it isn't over by then
	Trace     bool          // the report says where payments waited, and what the nodes were doing
	Chain     Chain
	Hub       Hub
	Plan      Plan
	Follow    Follow
	Links     Links
	Couriers  Couriers
	Relayers  []RelayerGroup
	Strangers Crowd
	Gateway   Gateway
	Load      Load
	Faults    []Fault
	Expect    Outcome

	// Daemon is nil unless the chain is a team's own.
	Daemon *Daemon

	// Source is the text that the scenario was read from, with any settings written into it.
	Source string
}

// Chain is the chain that changes hands.
type Chain struct {
	Validators int
	Powers     []int64 // one for each validator, largest first
	Accounts   int
	StateBytes int64
	BlockTime  time.Duration
	BlockBytes int64         // the chain's limit, so that a small load can outrun it; 0 leaves it as it is
	Downtime   time.Duration // how long a validator may be silent before the chain jails it
	KeepBlocks int64         // 0 keeps all
	Inflation  float64       // percent a year
	Node       NodeKind
	Mempool    MempoolKind
	App        App
	StockNodes int
	// Cores is how many each of its nodes has to itself, or 0 if all processes share all.
	Cores    int
	Sentries int // full nodes in front of each validator
	// FullNode adds a stock node that is in no set, prunes nothing, and is there from genesis to the end. It gains no speed: late
	// relayers need it once stock nodes have pruned. It is off since our nodes keep an archive. See journal/stock-start.md.
	FullNode bool
	// StockSentries has the old set's run stock CometBFT. It gains a test of a handoff through nodes that pass on none of our
	// messages, which has no figure. It is off because a chain's nodes normally all take the release. Turn it on if some
	// operators will not upgrade their sentries. See journal/signed-roll-call.md and bug-K8-stock-sentries.md.
	StockSentries bool
	Seeds         int // seed nodes; with any, nodes find each other by peer exchange
	// Snapshots has nodes make stock snapshots even without stock nodes. It gains no speed, but lets a node on stock IAVL join.
	// It is off for its cost, a fifth of a new node's CPU at 5 GB. A daemon that has only the stock store has it turned on;
	// set it yourself to rehearse that cost. See journal/fitting-on-one-machine.md.
	Snapshots bool
	Archive   bool // false shows what breaks without the archive

	// These are for a team's own chain.
	GasPrice sdk.DecCoin // the zero value has it found by trial
	// VoteExtensions turns them on, even if the trial sees none. It gains a test of them across the handoff, which has no figure.
	// It is off because the trial finds most that there are. Turn it on if the chain's are empty until something feeds them.
	// See journal/vote-extensions.md and your-own-daemon.md.
	VoteExtensions bool
}

// NodeKind is what the chain's nodes run.
type NodeKind string

// The kinds of node.
const (
	Standard NodeKind = "standard" // no replacement of package fast
	Fast     NodeKind = "fast"     // every replacement of package fast
	Mixed    NodeKind = "mixed"    // each node draws one of those two
	Stock    NodeKind = "stock"    // the SDK's own start command, with package daemon
	AllKinds NodeKind = "all"      // each node draws one of the three
)

// HasStock reports whether some of the nodes run the SDK's own start command.
func (k NodeKind) HasStock() bool { return k == Stock || k == AllKinds }

// MempoolKind is what holds the transactions on the chain's nodes, as in app.toml.
type MempoolKind string

// The kinds of mempool.
const (
	Pool         MempoolKind = "pool"
	StockMempool MempoolKind = "cometbft" // on fast nodes too
)

// App is which of the example chains changes hands.
type App string

// The example chains.
const (
	Larkspur App = "larkspur" // payments
	Wasm     App = "wasm"     // Larkspur with CosmWasm and a fee market
)

// Hub is the chain whose validators take over.
type Hub struct {
	Validators int
	Powers     []int64 // one for each validator, largest first
	Shared     int
	Epoch      int64         // blocks from one chance to change a consumer's set to the next
	Churn      time.Duration // mean time between changes of its set; 0 for none
}

// defaultEpoch is so short that no limit need allow for it. Real hubs use 600.
const defaultEpoch = 5

// Plan is what governance approves.
type Plan struct {
	Route     []Source // with every lap written out
	Lists     int      // how many crews take turns at being the list; 0 gives each list a fresh one
	Patience  time.Duration
	ShedAfter time.Duration // as in the plan's rules: with zero, only a notice sheds
	Overlap   time.Duration // as in the plan's rules: with zero, there is none
}

// UsualDowntime is that of the hub and the linked chains, and by default of the chain too.
const UsualDowntime = 10 * time.Minute

// Source is where a handoff's new set comes from.
type Source string

// The sources of a set.
const (
	FromHub     Source = "hub"
	FromStaking Source = "staking"
	FromList    Source = "list"
	FromFollow  Source = "follow" // the hub's validators too, but by proofs alone
)

// IsTheHubs reports whether the hub's validators run the source's set.
func (s Source) IsTheHubs() bool { return s == FromHub || s == FromFollow }

// Links describes the linked chains. The link to the hub comes on top.
type Links struct {
	Chains         int
	Validators     int
	Ordered        int // the first so many also have an ordered channel
	V2             int // the first so many also carry transfers over IBC v2
	PacketTimeout  Range
	TrustingPeriod time.Duration
	TrustLevel     Fraction
	Watchers       int
}

// Couriers describes the couriers.
type Couriers struct {
	Count int
	Links bool // false: they serve the hub alone
	// Rescue has them also carry the packets that relayers have left waiting, as a real courier does by default. With it,
	// no-refunds.toml refunded none of 14,436 packets; the full-size run, without it, 6,045 of 35,324. It is off here so that a
	// relayer's faults still lead to timeouts and refunds. Turn it on to rehearse couriers as they are deployed. See journal/rescue.md.
	Rescue bool
}

// Crowd describes the strangers: anonymous peers of the chain, with no stake.
type Crowd struct {
	Count   int
	Attacks []string // by name, those that an attack is made of; none means all
	// FullVolume lifts the limits that fit an attack onto a small machine. It gains the stricter test, which standard and mixed
	// nodes passed on 32 cores. It is off because fast ones collapsed on 8, which measures the machine. Turn it on with 32 cores,
	// or a machine for each node. See journal/attacking-our-own-nodes.md.
	FullVolume bool
}

// RelayerGroup is a number of like relayers.
type RelayerGroup struct {
	Count  int
	Style  Style
	Links  int   // chains that each serves; 0 for all
	Behind int64 // sleeps from the plan's approval until so many blocks after the last L
	// TrustedNode has Hermes take its nodes' word, and so offer only the newest header. It gains a test of a relayer that
	// never looks for L. It is off, as in Hermes. Turn it on to rehearse an overlap. See journal/clients-beyond-couriers.md.
	TrustedNode bool
}

// Style is how a relayer updates a light client.
type Style string

// The styles of relayer.
const (
	Bisect Style = "bisect"
	Skip   Style = "skip"
	Hermes Style = "hermes"
)

// Gateway describes the gateways of the chain that changes hands.
type Gateway struct {
	Eject Ejection
	Lanes int // how many nodes each keeps in service; with 0, that grows with the nodes
}

// Ejection is what becomes of the requests of a node that falls out of service.
type Ejection string

// The kinds of ejection.
const (
	// Close fails them, and each of their wallets sends all that it has pending to another node.
	Close Ejection = "close"
	// Drain lets the node answer them, and wallets send again only what failed. It spares a busy chain the resending. It is not the
	// default, since real balancers and wallets are as harsh as Close. Turn it on to tell the nodes' share of a long wait from
	// theirs. See journal/a-gentler-gateway.md.
	Drain Ejection = "drain"
)

// Load is the traffic offered to the chain.
type Load struct {
	Rate       float64 // transactions a second
	Skew       float64
	CrossChain float64
	Cold       float64
	Fixed      float64 // the share sent by wallets that use one node, and never resend
	// Varied has fees, memos, recipients, denominations and messages differ as real wallets' do. It gains no speed, but shows what
	// real traffic costs. It is off so that older scenarios keep their traffic, and a team's daemon may forbid its messages.
	// Turn it on to size the nodes of a chain. See journal/what-wallets-send.md.
	Varied   bool
	Messages []Message
	Burst    Burst
	Overload Overload
	Before   time.Duration
	After    time.Duration
}

// FixedWallets is how many accounts send the fixed share, on top of the chain's. Each makes one
// payment at a time, so there are enough for none to be needed twice in a stall of two minutes.
func (l Load) FixedWallets() uint64 {
	const seconds = 120
	if l.Fixed == 0 {
		return 0
	}
	loadClients := 1 + l.Rate/100 // more than there can be
	return uint64(l.Rate*max(1, l.Burst.Times)*l.Fixed*seconds + loadClients)
}

// Burst multiplies the rate now and then. The zero value means no bursts.
type Burst struct {
	Times float64
	For   time.Duration
	Every time.Duration
}

// Outcome is how a rehearsal ends.
type Outcome string

// The outcomes.
const (
	Switched Outcome = "switched"
	Waiting  Outcome = "waiting"
	Stalled  Outcome = "stalled"
)

// Read parses the scenario in a file, with the settings that [Parse] takes.
func Read(path string, settings ...string) (Scenario, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return Scenario{}, err
	}
	s, err := Parse(string(text), settings...)
	if err != nil {
		return Scenario{}, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Behind is the most blocks that any relayer sleeps for after the last L.
func (s Scenario) Behind() int64 {
	var most int64
	for _, group := range s.Relayers {
		if group.Count > 0 {
			most = max(most, group.Behind)
		}
	}
	return most
}

// HasExtensions reports whether the chain keeps state outside the multistore, which a node takes only from peers that it lists.
func (s Scenario) HasExtensions() bool {
	return s.Chain.App == Wasm || s.Daemon != nil && s.Daemon.HasExtensions
}

// Uses reports whether any fault has one of the verbs.
func (s Scenario) Uses(verbs ...Verb) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return slices.Contains(verbs, f.Do) })
}

// GrowState is for a state whose size the scenario could not know. A limit that was worked out allows for it.
func (s *Scenario) GrowState(bytes int64) {
	workedOut := s.Limit == s.defaultLimit()
	if s.Chain.StateBytes = bytes; workedOut {
		s.Limit = s.defaultLimit()
	}
}

// defaultLimit is generous: it exists to end a run that hangs, and a slow
// machine is no reason to fail one.
func (s Scenario) defaultLimit() time.Duration {
	const (
		setUpAndDrain  = 8 * time.Minute
		bytesPerSecond = 500_000                // generating the state and then fetching it, on stock IAVL
		blockOverhead  = 250 * time.Millisecond // what a busy machine and absent proposers add to each block
	)
	blocks := func(n int64) time.Duration { return time.Duration(n) * (2*s.Chain.BlockTime + blockOverhead) }

	limit := setUpAndDrain + s.Load.After + s.Load.Overload.For + blocks(s.Behind())
	fetching := time.Duration(s.Chain.StateBytes/bytesPerSecond) * time.Second
	limit += time.Duration(len(s.Plan.Route)) * (s.Load.Before + fetching + s.Plan.Patience + s.Plan.ShedAfter + blocks(100))
	limit += time.Duration(s.Links.Chains) * 2 * time.Second
	// Each handoff may wait an epoch for the hub's set, and the drain waits one more. The hub's blocks may take twice their second.
	limit += time.Duration(len(s.Plan.Route)+1) * time.Duration(max(0, s.Hub.Epoch-defaultEpoch)) * 2 * time.Second
	for _, f := range s.Faults {
		limit += f.At.Delay + blocks(max(f.At.Blocks, 0)) + f.For
	}
	return limit
}
