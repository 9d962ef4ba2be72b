package scenario

import (
	"cosmossdk.io/math"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/lab/audit/record"
)

// Daemon is what a rehearsal has learnt of a team's own binary, and of the data that it is to start from.
// No key of a scenario sets it: package daemon does, before anything starts.
type Daemon struct {
	Path   string
	SHA256 string

	ChainID        string
	Prefixes       rehearsable.Prefixes
	HDPath         string
	PowerReduction math.Int
	BondDenom      string
	FeeDenom       string
	GasPrice       float64 // in FeeDenom
	PaymentGas     uint64
	Messages       []EncodedMessage // the load's, in their order

	Provider      bool // it has the provider source
	ChunkedStore  bool // its nodes run on that, and not on stock IAVL
	HasExtensions bool // it keeps state outside the multistore
	OwnMempool    bool // its application has one, or a CheckTx handler

	FirstHeight int64
	FirstUser   uint64 // the account number of the first of the load's users. The others follow.
	Consensus   cmttypes.ConsensusParams
	AppState    []byte         // its default, unless it is forked
	AppConfig   map[string]any // its default app.toml
	Fork        *Fork          // nil for a fresh genesis

	// Adapted says in whole sentences how the run differs from what the scenario wrote.
	Adapted []string
}

// A Fork is a copy of a real chain's state, in which the rehearsal's validators have taken the place of its own.
type Fork struct {
	Of        string // the real chain's id
	Height    int64  // the last that the real chain had committed
	Dir       string // what each founder's home starts with
	Seed      int64  // the scenario's own. The run's is drawn from it and from the real state, so that its keys are not that state's.
	AppHash   []byte // after the rewriting, which counts as the next height
	Inherited []record.Inherited
}

// A Message is one of a team's own, which a share of the load sends.
type Message struct {
	Share float64
	JSON  string // as the daemon's --generate-only prints it, with blanks such as {sender}
}

// An EncodedMessage has stand-ins for its blanks, each as long as what will replace it.
type EncodedMessage struct {
	rehearsable.Message
	Share float64
	Gas   uint64
}

// AllowsFastMempool reports whether a fast node runs its own mempool, and so promises to save what it accepts. d may be nil.
func (d *Daemon) AllowsFastMempool() bool { return d == nil || !d.OwnMempool }

// LinksTheHub reports whether the chain has a link to the hub. Only couriers would serve that, and only for the provider source.
func (s Scenario) LinksTheHub() bool { return s.Daemon == nil || s.Daemon.Provider }

// HasLinks reports whether the chain has any at all.
func (s Scenario) HasLinks() bool { return s.LinksTheHub() || s.Links.Chains > 0 }
