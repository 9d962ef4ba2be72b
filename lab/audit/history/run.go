// Package history works out from a record what happened: each chain's blocks, verified from
// genesis, and from those its clients, packets and handoffs; and when faults held whom.
//
// It keeps what does not fit as well as what does, and judges nothing. The audit does that, and
// the report takes its figures from here too.
package history

import (
	"fmt"
	"iter"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// A Run is everything that a record shows.
type Run struct {
	Manifest *record.Manifest
	Main     *Chain // the chain that changes hands
	Hub      *Chain
	Chains   []*Chain // those two, then the linked ones

	Payments  []*Payment // of ordinary wallets, in the order that they fell due, probes included
	Fixed     []*Payment // of wallets that use one node and never resend, in that order too
	Packets   []*Packet
	Contracts []*Contract // in the order of their upload
	Legs      []*Leg      // those whose plan was approved
	Faults    []*Fault    // the Manifest's, and then one for each loss of a machine
	Outages   []Outage
	Overload  *record.Overload // nil unless the scenario has one
	Setbacks  map[string]*Setback
	Attacks   map[string]int // how often strangers delivered each that they tried, by name

	// Entries that are kept as they are, each in order of time.
	Marks, Ejections, Saved, Lookups, Unserved, Followed, Usage, Strain, Activity, Panics []record.Entry
	Statuses                                                                              map[string][]record.Entry // by node
	Traces                                                                                map[string][][]byte       // by node: the pieces of its marks, in order

	Replayable bool      // the chain's blocks have been kept whole
	Last       time.Time // when the last entry was written

	keys      verify.Keyring
	sets      map[string]*verify.Set
	sent      map[record.Hash]*sentTx
	edits     map[string][]edit // on the hub, by operator
	dishonest map[string]bool
	sampled   map[string]bool     // the accounts, by name
	voters    map[string]bool     // the nodes that are no sentries
	sentries  map[string][]string // by the node that they stand in front of
}

// Load reads the record at dir.
func Load(dir string) (*Run, error) { return LoadForReplay(dir, MaxReplayBytes) }

// LoadForReplay is Load with another limit on the state that is replayed.
func LoadForReplay(dir string, mostBytes int64) (*Run, error) {
	manifest, err := record.ReadManifest(dir)
	if err != nil {
		return nil, err
	}
	return build(manifest, record.Entries(dir), mostBytes)
}

// Build works out a run from its entries, which may come in any order.
func Build(manifest *record.Manifest, entries iter.Seq2[record.Entry, error]) (*Run, error) {
	return build(manifest, entries, MaxReplayBytes)
}

func build(manifest *record.Manifest, entries iter.Seq2[record.Entry, error], mostBytes int64) (*Run, error) {
	r, err := newRun(manifest)
	if err != nil {
		return nil, err
	}
	r.Replayable = manifest.StateBytes <= mostBytes
	if err := r.addAll(entries); err != nil {
		return nil, err
	}
	r.sortByTime()
	r.nameLiars()
	for _, chain := range r.Chains {
		chain.verifySignatures()
		chain.followFromGenesis()
		chain.verifyAnswers()
		chain.traceConnections()
	}
	r.tracePackets()
	r.tracePayments()
	r.traceContracts()
	r.traceLegs()
	r.traceOutages()
	return r, nil
}

func newRun(manifest *record.Manifest) (*Run, error) {
	if err := manifest.Validate(); err != nil {
		return nil, err
	}
	r := &Run{
		Manifest: manifest,
		Setbacks: map[string]*Setback{},
		Attacks:  map[string]int{},
		Statuses: map[string][]record.Entry{},
		Traces:   map[string][][]byte{},
		keys:     verify.Keyring{},
		sets:     map[string]*verify.Set{},
		sent:     map[record.Hash]*sentTx{},
		sampled:  map[string]bool{},
		voters:   map[string]bool{},
		sentries: map[string][]string{},
	}
	for _, spec := range manifest.Chains() {
		genesis, err := verify.NewSet(spec.Validators)
		if err != nil {
			return nil, fmt.Errorf("the genesis set of %s: %w", spec.ID, err)
		}
		r.Chains = append(r.Chains, newChain(r, spec, r.learnSet(genesis)))
	}
	r.Main, r.Hub = r.Chains[0], r.Chains[1]
	for _, node := range manifest.Nodes {
		if address := verify.AddressOf(node.PubKey); address != (verify.Address{}) {
			r.keys[address] = node.PubKey
		}
		if r.voters[node.Name] = node.SentryOf == ""; node.SentryOf != "" {
			r.sentries[node.SentryOf] = append(r.sentries[node.SentryOf], node.Name)
		}
	}
	if manifest.Sample != nil {
		for _, account := range manifest.Sample.Accounts {
			r.sampled[account.Name] = true
		}
	}
	for _, planned := range manifest.Faults {
		r.Faults = append(r.Faults, &Fault{PlannedFault: planned, Flipped: map[string][]string{}})
	}
	return r, nil
}

// digest only reads the run, and only what newRun set.
func (r *Run) digest(e record.Entry) filing {
	if e.Tx != nil {
		hash, message := record.HashOf(e.Tx.Bytes), ""
		if r.Manifest.Daemon != nil {
			message = firstMessageType(e.Tx.Bytes)
		}
		return func() { r.addTx(hash, message, e) }
	}
	if e.Header == nil && e.Block == nil && e.Vote == nil && e.Query == nil && e.Validators == nil {
		return func() { r.add(e) }
	}
	if chain := r.Chain(e.Chain); chain != nil {
		return chain.digest(e)
	}
	return func() {}
}

func (r *Run) add(e record.Entry) {
	switch {
	case e.Attempt != nil:
		r.addAttempt(e)
	case e.Saved != nil:
		r.Saved = append(r.Saved, e)
	case e.Lookup != nil:
		r.Lookups = append(r.Lookups, e)
	case e.Status != nil:
		r.Statuses[e.Node] = append(r.Statuses[e.Node], e)
	case e.Unserved != nil:
		r.Unserved = append(r.Unserved, e)
	case e.Followed != nil:
		r.Followed = append(r.Followed, e)
	case e.Mark != nil && e.Mark.Kind == record.Ejected:
		r.Ejections = append(r.Ejections, e)
	case e.Mark != nil:
		r.Marks = append(r.Marks, e)
	case e.Usage != nil:
		r.Usage = append(r.Usage, e)
	case e.Fault != nil:
		r.addFault(e)
	case e.Loss != nil:
		r.addLoss(e)
	case e.Strain != nil:
		r.Strain = append(r.Strain, e)
	case e.Activity != nil:
		r.Activity = append(r.Activity, e)
	case e.Trace != nil:
		r.Traces[e.Node] = append(r.Traces[e.Node], e.Trace.Marks)
	case e.Attack != nil:
		r.Attacks[e.Attack.Name] += e.Attack.Delivered
	case e.Overload != nil:
		r.Overload = e.Overload
	case e.Panics != nil:
		r.Panics = append(r.Panics, e)
	}
}

func (r *Run) sortByTime() {
	for _, entries := range []*[]record.Entry{&r.Marks, &r.Ejections, &r.Saved, &r.Lookups, &r.Unserved, &r.Followed, &r.Usage, &r.Strain, &r.Activity, &r.Panics} {
		*entries = inOrderOfTime(*entries)
	}
	for node, entries := range r.Statuses {
		r.Statuses[node] = inOrderOfTime(entries)
	}
}

// learnSet remembers a set by its hash, and its keys by their addresses. It returns the one that stands for its equals.
func (r *Run) learnSet(set *verify.Set) *verify.Set {
	if known := r.sets[set.Hash]; known != nil {
		return known
	}
	r.sets[set.Hash] = set
	r.keys.Add(set)
	return set
}

// Set returns the set with this hash, or nil if the record has none.
func (r *Run) Set(hash []byte) *verify.Set { return r.sets[string(hash)] }

// Chain returns the chain with this id, or nil.
func (r *Run) Chain(id string) *Chain {
	for _, chain := range r.Chains {
		if chain.ID == id {
			return chain
		}
	}
	return nil
}

// Linked lists the linked chains, without the hub.
func (r *Run) Linked() []*Chain { return r.Chains[2:] }

// Marked returns when a moment of this kind first came, or Never.
func (r *Run) Marked(kind record.MarkKind) time.Time {
	for _, e := range r.Marks {
		if e.Mark.Kind == kind {
			return e.At
		}
	}
	return Never
}

// ClockSlack is how far apart the clocks of two of the record's writers may be.
func (r *Run) ClockSlack() time.Duration {
	if r.Manifest.Machines > 1 {
		return 100 * time.Millisecond
	}
	return 0
}

// End is when the drain ended, or else when the record does.
func (r *Run) End() time.Time { return Earliest(r.Marked(record.DrainEnded), r.Last) }
