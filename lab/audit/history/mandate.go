package history

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"

	staking "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// FollowingBlocks is the fewest blocks for which a proof waits, and over which an absence is judged.
const FollowingBlocks = 10

// A Mandate is what the hub's own record gives to the keys that its validators have opted in with.
type Mandate struct {
	Header *Block                   // of the hub, which names the set
	Power  map[verify.Address]int64 // on the hub
	// Doubtful may rightly have been left out: an entry lapses when its validator leaves the hub's set, and an opt-out waits while too few would be left.
	Doubtful []verify.Address
}

// MandateAt goes by the hub alone, whatever the chain has been shown.
func (r *Run) MandateAt(terms *record.Following, header *Block) Mandate {
	m := Mandate{Header: header, Power: map[verify.Address]int64{}}
	for _, listing := range terms.Listings {
		if power := powerOf(listing, header); power > 0 && r.optedIn(listing, header.Height-1) {
			m.Power[verify.AddressOf(listing.PubKey)] = power
		}
	}
	return m
}

func powerOf(listing record.Listing, header *Block) int64 {
	if header.NextSet == nil {
		return 0
	}
	return header.NextSet.Power[verify.AddressOf(listing.HubKey)]
}

// An edit is what a validator of the hub made its details say.
type edit struct {
	height  int64
	details string
}

func (r *Run) traceEdits() {
	r.edits = map[string][]edit{}
	for block, message := range r.Hub.Messages() {
		if msg, ok := message.Body.(*staking.MsgEditValidator); ok && msg.Description.Details != staking.DoNotModifyDesc {
			r.edits[msg.ValidatorAddress] = append(r.edits[msg.ValidatorAddress], edit{block.Height, msg.Description.Details})
		}
	}
}

// optedIn reports whether a listing's tag was in its operator's details after one of the hub's blocks.
func (r *Run) optedIn(listing record.Listing, height int64) (in bool) {
	for _, e := range r.edits[listing.Operator] {
		if e.height <= height {
			in = strings.Contains(e.details, listing.Tag)
		}
	}
	return in
}

// A showing is a proof that the chain took. Only the header and the operator that it names are read: what was so then is for the hub's record to say.
type showing struct {
	header   *Block
	operator string    // empty for the set
	began    time.Time // its delay
	counts   int64     // the chain's first block after the delay
}

// showings are a leg's, less those that were replaced while they waited, or discarded when the client froze.
func (r *Run) showings(leg *Leg) (shown []showing) {
	frozen := int64(math.MaxInt64)
	if _, reported := r.HubForgery(); reported != nil {
		frozen = reported.Height
	}
	for block, message := range r.Main.Messages() {
		var proof followProof
		switch body := message.Body.(type) {
		case *followProof:
			proof = *body
		case *setProof:
			proof = followProof(*body)
		}
		header := r.Hub.Block(proof.height)
		if header == nil || block.Height < leg.ApprovedHeight {
			continue
		}
		shown = slices.DeleteFunc(shown, func(s showing) bool { return s.operator == proof.operator && s.counts >= block.Height })
		if counts := r.AfterDelay(leg.Follow, block, header.Time); counts < frozen {
			shown = append(shown, showing{header, proof.operator, Latest(block.Time, header.Time), counts})
		}
	}
	return shown
}

// AfterDelay is the first height at which a proof may count, by the block that took it and the date of its header. It may be past the tip.
func (r *Run) AfterDelay(terms *record.Following, taken *Block, dated time.Time) int64 {
	height, end := taken.Height+FollowingBlocks, Latest(taken.Time, dated).Add(terms.Delay)
	for height <= r.Main.Tip() && r.Main.Block(height).Time.Before(end) {
		height++
	}
	return height
}

// awaitsRenewal reports whether a set that is past its delay may still wait at a height, for an opt-in that was proven again within that
// delay. It waits only if it gives the validator over a tenth more than the stake that its earlier opt-in proved.
func awaitsRenewal(terms *record.Following, shown []showing, set showing, height int64) bool {
	return slices.ContainsFunc(terms.Listings, func(listing record.Listing) bool {
		var outgrown, renewed bool
		for _, s := range shown {
			switch stake := powerOf(listing, s.header); {
			case s.operator != listing.Operator:
			case s.counts <= height:
				outgrown = s.header.Height < set.header.Height && powerOf(listing, set.header) > stake+stake/10
			case s.began.Sub(set.began) <= terms.Delay:
				renewed = true
			}
		}
		return outgrown && renewed
	})
}

// mandates are those that a block of the chain may go by: the newest that counts, and earlier ones only if that may leave too few validators,
// or awaits a renewal.
func (r *Run) mandates(terms *record.Following, shown []showing, height int64) (found []Mandate) {
	var sets []showing
	entries := map[string]*Block{}
	for _, s := range shown {
		staying := slices.DeleteFunc(slices.Clone(terms.Listings), func(l record.Listing) bool { return powerOf(l, s.header) == 0 })
		switch {
		case s.counts > height:
		case s.operator != "":
			entries[s.operator] = s.header
		case len(staying) >= terms.MinValidators:
			sets = append(sets, s)
		}
	}
	for _, set := range slices.Backward(sets) {
		header := set.header
		m, leavers := Mandate{Header: header, Power: map[verify.Address]int64{}}, map[verify.Address]int64{}
		for _, listing := range terms.Listings {
			address, entry, power := verify.AddressOf(listing.PubKey), entries[listing.Operator], powerOf(listing, header)
			switch {
			case entry == nil || power == 0:
			case r.optedIn(listing, entry.Height-1):
				m.Power[address] = power
				if slices.ContainsFunc(sets, func(s showing) bool { return s.header.Height > entry.Height && powerOf(listing, s.header) == 0 }) {
					m.Doubtful = append(m.Doubtful, address)
				}
			case slices.ContainsFunc(r.edits[listing.Operator], func(e edit) bool { return e.height < entry.Height && r.optedIn(listing, e.height) }):
				leavers[address] = power
			}
		}
		enough := len(m.Power)-len(m.Doubtful) >= terms.MinValidators
		if !enough {
			for address, power := range leavers {
				m.Power[address], m.Doubtful = power, append(m.Doubtful, address)
			}
		}
		if found = append(found, m); enough && !awaitsRenewal(terms, shown, set, height) {
			break
		}
	}
	return found
}

// HubForgery is the first header that the chain's client of the hub took and the hub never had, and the block that gave that client the true one. Either may be nil.
func (r *Run) HubForgery() (forged *Update, reported *Block) {
	for _, client := range r.Main.ClientsOf(r.Hub) {
		for _, update := range client.Updates {
			switch own := r.Hub.Block(update.Height); {
			case own == nil:
			case forged == nil && !bytes.Equal(own.Hash, update.Hash):
				forged = update
			case forged != nil && update.Height == forged.Height && bytes.Equal(own.Hash, update.Hash):
				return forged, update.Block
			}
		}
	}
	return forged, nil
}
