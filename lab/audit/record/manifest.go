package record

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"cosmossdk.io/math"
)

const manifestFile = "manifest.json"

// The outcomes of a run.
const (
	Switched = "switched" // every leg of the route was handed over
	Waiting  = "waiting"  // the old set carries on
	Stalled  = "stalled"  // no blocks, and no fork
)

// The sources of a new set.
const (
	SourceHub     = "hub"
	SourceStaking = "staking"
	SourceList    = "list"
	SourceFollow  = "follow"
)

// A Manifest is what was set up. What then happened is in the entries.
type Manifest struct {
	Name   string `json:"name"`
	Seed   int64  `json:"seed"`
	Expect string `json:"expect"` // the expected outcome

	Chain  Chain   `json:"chain"` // the one that changes hands
	Hub    Chain   `json:"hub"`
	Linked []Chain `json:"linked"`

	Daemon *Daemon `json:"daemon,omitempty"` // nil unless the chain is a team's own
	Sample *Sample `json:"sample,omitempty"` // nil unless it is Larkspur

	Route       []Leg          `json:"route"`
	Nodes       []Node         `json:"nodes"`
	Relayers    []Relayer      `json:"relayers"`
	Receipts    bool           `json:"receipts,omitempty"`  // standard nodes promise to keep code 0, as none of version 0.1.0 did
	YesWaits    bool           `json:"yes_waits,omitempty"` // our nodes give code 0 only for what is committed, as they have since version 0.4.0
	Rescue      bool           `json:"rescue,omitempty"`    // couriers carry the packets that relayers leave waiting
	LoadClients []string       `json:"load_clients,omitempty"`
	Gateway     string         `json:"gateway,omitempty"` // what it does with a node that it ejects, as in the scenario
	Lanes       int            `json:"lanes,omitempty"`   // of the chain's public gateway
	Watchers    []string       `json:"watchers"`
	Strangers   []string       `json:"strangers,omitempty"` // anonymous peers; they are not among the Nodes
	Faults      []PlannedFault `json:"faults"`

	BlockTime      time.Duration `json:"block_time"`
	HubEpoch       time.Duration `json:"hub_epoch,omitempty"` // from one chance for the hub to change a consumer's set to the next
	KeepBlocks     int64         `json:"keep_blocks"`
	SnapshotBlocks int64         `json:"snapshot_blocks"`         // how far back a node's snapshots reach; it keeps the blocks since
	HeldBlocks     int64         `json:"held_blocks,omitempty"`   // how far back a node may keep blocks for a peer that is behind
	NoLoad         bool          `json:"no_load,omitempty"`       // the scenario offers no payments
	Contracts      bool          `json:"contracts,omitempty"`     // the chain is the CosmWasm one, and the run uploads and calls contracts
	WatcherTrust   time.Duration `json:"watcher_trust,omitempty"` // the watchers' trusting period
	Patience       time.Duration `json:"patience"`
	ShedAfter      time.Duration `json:"shed_after,omitempty"`   // up to version 0.3.0 it was 10 s, and not recorded
	OnlyNotices    bool          `json:"only_notices,omitempty"` // the plans have no shed_after
	Overlap        time.Duration `json:"overlap,omitempty"`
	StateBytes     int64         `json:"state_bytes"`
	StateLeaves    int64         `json:"state_leaves"`
	Machines       int           `json:"machines"`
	Processes      int           `json:"processes"`

	FirstMachine string   `json:"first_machine,omitempty"`
	Placement    []Placed `json:"placement,omitempty"`
}

// A Daemon is a team's own binary, and what had to be done to rehearse it.
type Daemon struct {
	Path           string   `json:"path"`
	SHA256         string   `json:"sha256"`
	NoHubLink      bool     `json:"no_hub_link,omitempty"`
	PowerReduction math.Int `json:"power_reduction"` // staked tokens for each unit of voting power
	Adapted        []string `json:"adapted"`
	// The keys of the load's users follow from these.
	KeySeed int64  `json:"key_seed"`
	Users   uint64 `json:"users"`

	ForkOf     string      `json:"fork_of,omitempty"` // the real chain, if the run started from a copy of its state
	ForkHeight int64       `json:"fork_height,omitempty"`
	Inherited  []Inherited `json:"inherited,omitempty"`
}

// Inherited is an entry of a forked state that nothing in a rehearsal may change.
type Inherited struct {
	Name  string `json:"name"`
	Store string `json:"store"`
	Key   []byte `json:"key"`
	Value []byte `json:"value"`
}

// Inherited lists none unless the chain is a fork.
func (m *Manifest) Inherited() []Inherited {
	if m.Daemon == nil {
		return nil
	}
	return m.Daemon.Inherited
}

// Placed says where a process ran.
type Placed struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Host string `json:"host"`
}

// A Chain is where the audit's trust in a chain starts. Its genesis file is kept by [WriteGenesis].
type Chain struct {
	ID          string      `json:"id"`
	Denom       string      `json:"denom"`
	FeeDenom    string      `json:"fee_denom,omitempty"`    // if it is another
	SecondDenom string      `json:"second_denom,omitempty"` // one more that a varied load pays in
	FirstHeight int64       `json:"first_height,omitempty"` // zero means 1
	Validators  []Validator `json:"validators"`             // the set of its first block
}

// A Leg is one handoff of the route.
type Leg struct {
	Source     string      `json:"source"`
	ConsumerID string      `json:"consumer_id,omitempty"` // for the hub: the consumer that the plan names
	List       []Validator `json:"list,omitempty"`        // for a list: the one put to governance
	Follow     *Following  `json:"follow,omitempty"`      // for following the hub
}

// A Node is a node of any chain.
type Node struct {
	Name     string `json:"name"`
	Chain    string `json:"chain"`
	Old      bool   `json:"old,omitempty"`       // it is in the first set only, or joins and leaves with those that are
	PubKey   []byte `json:"pub_key,omitempty"`   // its consensus key
	Fast     bool   `json:"fast,omitempty"`      // it has the fast mempool
	Stock    bool   `json:"stock,omitempty"`     // it is CometBFT's own, whose code 0 promises nothing
	KeepsAll bool   `json:"keeps_all,omitempty"` // it is in no set, and prunes nothing
	SentryOf string `json:"sentry_of,omitempty"` // the validator's node that it stands in front of
}

// A Relayer is a relayer or a courier.
type Relayer struct {
	Name    string   `json:"name"`
	Account []byte   `json:"account,omitempty"` // the address that it signs with, on every chain
	Courier bool     `json:"courier,omitempty"`
	Style   string   `json:"style,omitempty"`
	Chains  []string `json:"chains"`           // the counterparties that it serves
	Behind  int64    `json:"behind,omitempty"` // it sleeps until this many blocks after the last L
}

// A PlannedFault is a fault as the scenario wrote it.
type PlannedFault struct {
	At     string        `json:"at"`
	Leg    int           `json:"leg,omitempty"` // the handoff that At and Who speak of, from 0
	Do     string        `json:"do"`
	Who    string        `json:"who,omitempty"`
	For    time.Duration `json:"for,omitempty"`
	Amount string        `json:"amount,omitempty"`
}

// Chains lists every chain: the one that changes hands, the hub, and then the linked ones.
func (m *Manifest) Chains() []Chain {
	return append([]Chain{m.Chain, m.Hub}, m.Linked...)
}

// Validate refuses a manifest that no rehearsal can have written. Unlike the entries, it has no checksum.
func (m *Manifest) Validate() error {
	switch {
	case m.BlockTime <= 0:
		return fmt.Errorf("%w: %s has no block_time", ErrDamaged, manifestFile)
	case slices.ContainsFunc(m.Route, func(leg Leg) bool { return (leg.Source == SourceFollow) != (leg.Follow != nil) }):
		return fmt.Errorf("%w: %s must have the terms of following for each handoff that follows the hub, and no other", ErrDamaged, manifestFile)
	case m.Daemon != nil && m.Daemon.NoHubLink && slices.ContainsFunc(m.Route, func(leg Leg) bool { return leg.Source == SourceHub || leg.Source == SourceFollow }):
		return fmt.Errorf("%w: %s has a handoff to the hub, and no link to it", ErrDamaged, manifestFile)
	}
	return nil
}

// WriteManifest saves m in the record at dir. It may be called again as more becomes known.
func WriteManifest(dir string, m *Manifest) error {
	bz, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return fmt.Errorf("encoding the manifest: %w", err)
	}
	return replaceFile(filepath.Join(dir, manifestFile), bz)
}

// ReadManifest reads the manifest of the record at dir.
func ReadManifest(dir string) (*Manifest, error) {
	bz, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err != nil {
		return nil, err
	}
	var m Manifest
	if err := json.Unmarshal(bz, &m); err != nil {
		return nil, fmt.Errorf("reading %s: %w", manifestFile, err)
	}
	return &m, nil
}

// WriteGenesis keeps a chain's genesis.json in the record at dir.
func WriteGenesis(dir, chainID string, genesis []byte) error {
	return replaceFile(genesisPath(dir, chainID), genesis)
}

// ReadGenesis returns a chain's genesis.json from the record at dir.
func ReadGenesis(dir, chainID string) ([]byte, error) {
	return os.ReadFile(genesisPath(dir, chainID))
}

func genesisPath(dir, chainID string) string {
	return filepath.Join(dir, "genesis", filepath.Base(chainID)+".json")
}

// replaceFile writes a file so that a reader never sees half of it.
func replaceFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
