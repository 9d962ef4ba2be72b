package follow

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/handoff/following"
	"example.org/changeover/x/changeover/follow/types"
)

// proofs is all that has been proven of one provider.
type proofs struct {
	types.Provider
	id string
	// cutOff says why the client cannot be used, or is empty.
	cutOff  string
	delay   time.Duration
	waiting []types.Entry
	// entries, by operator, are nil until they are read. An ordinary block does without.
	entries map[string]types.Entry
	trusted time.Duration // the client's trusting period, which is read with them
}

func (k *Keeper) proofsOf(ctx sdk.Context, terms types.Terms) (p *proofs, err error) {
	p = &proofs{id: providerOf(terms), delay: terms.Delay, cutOff: k.cutOff(ctx, terms.ClientId, terms.ChainId)}
	if p.Provider, err = k.providers.Get(ctx, p.id); err != nil {
		return nil, err
	}
	p.cutOff = cmp.Or(p.cutOff, k.shortened(ctx, p.Provider))
	p.waiting, err = entriesOf(ctx, k.waiting, p.id)
	return p, err
}

func (k *Keeper) readEntries(ctx sdk.Context, p *proofs) error {
	p.trusted = k.trustingPeriod(ctx, p.ClientId)
	entries, err := entriesOf(ctx, k.entries, p.id)
	p.entries = make(map[string]types.Entry, len(entries))
	for _, entry := range entries {
		p.entries[entry.Operator] = entry
	}
	return err
}

// endWaits discards what waits if the client is cut off, and otherwise applies what has waited. It reads the entries
// if this block may have changed the candidates. The seatings are those on that provider, the one in power first.
func (k *Keeper) endWaits(ctx sdk.Context, p *proofs, seatings []types.Seating) error {
	if cutOff := p.cutOff != ""; cutOff != p.CutOff {
		return errors.Join(k.readEntries(ctx, p), k.discard(ctx, p))
	} else if cutOff {
		return nil
	}
	rules := types.RulesOf(seatings[0].Terms)
	var ripe, unripe []types.Entry
	var due, fresh bool
	for _, entry := range p.waiting {
		if rules.Waited(handoff.BlockInfo(entry.Proven), now(ctx)) {
			ripe, due = append(ripe, entry), due || !entry.Refused
		} else {
			unripe = append(unripe, entry)
		}
		fresh = fresh || entry.Proven.Height >= ctx.BlockHeight()-1 // a chain's first block takes no attendance
	}
	setIsRipe := p.setIsRipe(ctx, rules)
	if !due && !fresh && !setIsRipe {
		return nil
	}
	if err := k.readEntries(ctx, p); err != nil {
		return err
	}
	if setIsRipe && !p.awaitsRenewals(unripe) {
		p.Refused, p.Waiting = p.Waiting, nil // until it is found to leave enough
	} else if !due && p.Refused == nil {
		return nil
	}
	bars, err := k.barsOn(ctx, p)
	if err != nil {
		return err
	}
	before, set := maps.Clone(p.entries), p.Set
	refused := p.apply(ripe, unripe, floorOf(seatings, bars))
	if p.Set != set {
		err = ctx.EventManager().EmitTypedEvent(&types.EventSetApplied{ChainId: p.ChainId, Height: p.Set.Height})
	}
	return errors.Join(err, k.saveApplied(ctx, p, before, ripe, refused))
}

func (p *proofs) setIsRipe(ctx sdk.Context, rules following.Rules) bool {
	return p.Waiting != nil && rules.Waited(handoff.BlockInfo(p.Waiting.Proven), now(ctx))
}

// awaitsRenewals reports whether the set that has waited would drop or outgrow an entry which has been proven again meanwhile.
// Only proofs from within the set's own delay are waited for, so nobody can put it off by more than another.
func (p *proofs) awaitsRenewals(unripe []types.Entry) bool {
	return slices.ContainsFunc(unripe, func(renewal types.Entry) bool {
		owned := p.ownership(renewal.Operator)
		return renewal.Proven.Time.Sub(p.Waiting.Proven.Time) <= p.delay && owned.renewable(owned.current, p.Waiting)
	})
}

// awaitsTheRest reports whether the refused set, counting with these entries, would drop one that has been proven again. The first few to renew
// would be the only candidates. It waits for proofs from within a delay of the one that made enough, so nobody can put it off for long.
func (p *proofs) awaitsTheRest(entries map[string]types.Entry, unripe []types.Entry, enough int64) bool {
	first := slices.SortedFunc(maps.Values(entries), func(a, b types.Entry) int { return a.Proven.Time.Compare(b.Proven.Time) })
	first = first[:min(int(enough), len(first))]
	return len(first) > 0 && slices.ContainsFunc(unripe, func(renewal types.Entry) bool {
		owned := p.ownership(renewal.Operator)
		return renewal.Proven.Time.Sub(first[len(first)-1].Proven.Time) <= p.delay && owned.outdated(owned.current, p.Refused)
	})
}

// awaitsStakes reports whether a set that has waited outgrows an entry, while couriers have not had their time to prove it again.
// That time outlasts only a delay of under a minute. A refused set is asked too, since the renewals may be all that it lacks.
func (k *Keeper) awaitsStakes(ctx sdk.Context, p *proofs, terms types.Terms) (bool, error) {
	for _, set := range []*types.ProvenSet{p.Refused, p.Set} {
		if set == nil || ctx.BlockTime().Sub(set.Proven.Time) >= terms.MaxHeaderAge() {
			continue
		}
		entries, err := entriesOf(ctx, k.entries, p.id)
		if err != nil {
			return false, err
		}
		admits, powers := terms.Admission(), set.Powers()
		for _, entry := range entries {
			if power := powers[string(entry.KeyHash)]; entry.Weight(power) < power && admits(entry.Operator) {
				return true, nil
			}
		}
	}
	return false, nil
}

// discard notes that the client has been cut off, or recovered. A recovered client still has any forged header, so only later ones will do.
func (k *Keeper) discard(ctx sdk.Context, p *proofs) (err error) {
	if p.Waiting != nil || p.Refused != nil || len(p.waiting) > 0 {
		err = ctx.EventManager().EmitTypedEvent(&types.EventProofsDiscarded{ChainId: p.ChainId, Reason: p.cutOff})
	}
	p.CutOff, p.ProveAfter, p.Waiting, p.Refused, p.waiting = !p.CutOff, ctx.BlockTime(), nil, nil, nil
	return errors.Join(err, k.waiting.Clear(ctx, collections.NewPrefixedPairRange[string, string](p.id)), k.providers.Set(ctx, p.id, p.Provider))
}

// apply makes the refused set and the ripe entries count, as far as the floor allows. It gives the operators whose entries must wait on.
func (p *proofs) apply(ripe, unripe []types.Entry, floor floor) (refused map[string]bool) {
	// The set is tried together with the opt-ins, since after a validator has changed its key on the provider, neither will do alone.
	if p.Refused != nil && !p.Refused.Unstaked {
		entries := map[string]types.Entry{}
		for _, entry := range append(slices.Collect(maps.Values(p.entries)), ripe...) {
			if entry.Tag != "" && p.ownership(entry.Operator).holds(entry, p.Refused) {
				entries[entry.Operator] = entry
			}
		}
		if floor.allows(floor.count(p.entries, p.Set), floor.count(entries, p.Refused)) && floor.keepsPower(p.entries, entries, p.Set, p.Refused) &&
			!p.awaitsTheRest(entries, unripe, floor.seatings[0].Terms.MinValidators) {
			p.entries, p.Set, p.Refused, p.MinHeight = entries, p.Refused, nil, max(p.MinHeight, p.Refused.Height)
		}
	}
	refused = map[string]bool{}
	powers, counts := p.Set.Powers(), floor.count(p.entries, p.Set)
	// Opt-outs, which have no tag, come last.
	for _, entry := range slices.SortedStableFunc(slices.Values(ripe), func(a, b types.Entry) int { return cmp.Compare(len(b.Tag), len(a.Tag)) }) {
		next := floor.add(floor.add(counts, p.entries[entry.Operator], powers, -1), entry, powers, 1)
		switch owned := p.ownership(entry.Operator); {
		case owned.outdated(entry, p.Set):
			continue
		case !floor.allows(counts, next) || !owned.holds(entry, p.Set): // it needs a newer set
			refused[entry.Operator] = true
			continue
		case entry.Tag == "":
			delete(p.entries, entry.Operator)
			p.MinHeight = max(p.MinHeight, entry.Height)
		default:
			p.entries[entry.Operator] = entry
		}
		counts = next
	}
	p.lapse()
	return refused
}

// lapse drops each entry whose key has left the provider's set, since another operator could register that key. Of two that have one, the later stays.
func (p *proofs) lapse() {
	latest := map[string]uint64{}
	for _, entry := range p.entries {
		latest[string(entry.KeyHash)] = max(latest[string(entry.KeyHash)], entry.Height)
	}
	maps.DeleteFunc(p.entries, func(_ string, entry types.Entry) bool {
		return !p.Has(entry.KeyHash) || entry.Height < latest[string(entry.KeyHash)]
	})
}

func (k *Keeper) saveApplied(ctx sdk.Context, p *proofs, before map[string]types.Entry, ripe []types.Entry, refused map[string]bool) (err error) {
	for _, operator := range slices.Sorted(maps.Keys(before)) {
		if _, stays := p.entries[operator]; !stays {
			err = errors.Join(err, k.entries.Remove(ctx, collections.Join(p.id, operator)))
		}
	}
	for _, entry := range ripe {
		key := collections.Join(p.id, entry.Operator)
		if entry.Refused = refused[entry.Operator]; entry.Refused {
			err = errors.Join(err, k.waiting.Set(ctx, key, entry))
			continue
		}
		err = errors.Join(err, k.waiting.Remove(ctx, key))
		if p.entries[entry.Operator].Height == entry.Height {
			err = errors.Join(err, k.entries.Set(ctx, key, entry), k.count(ctx, entry))
		}
	}
	if err = errors.Join(err, k.providers.Set(ctx, p.id, p.Provider)); err != nil {
		return err
	}
	p.waiting, err = entriesOf(ctx, k.waiting, p.id)
	return err
}
