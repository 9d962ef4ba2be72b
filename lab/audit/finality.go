package audit

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func finality() Group {
	return Group{"Saved means final, and each height has one block", []Check{
		{ID: "1.1", Title: "A transaction that was reported committed is in the block named", run: (*auditor).savedIsInItsBlock},
		{ID: "1.2", Title: "Every commit is a quorum", run: (*auditor).commitsAreQuorums},
		{ID: "1.3", Title: "No height has two blocks", run: (*auditor).noFork},
		{ID: "1.4", Title: "The blocks form one chain, with no gaps", run: (*auditor).blocksChain},
		{ID: "1.5", Title: "Each set is the one its parent named, and at L the source's", run: (*auditor).setsChain},
		{ID: "1.6", Title: "The old set's authority ends at L", run: (*auditor).authorityEndsAtL},
		{ID: "1.7", Title: "What was committed stays committed", run: func(a *auditor) { a.savedStaysSaved(); a.resultsStayTheSame() }},
		{ID: "1.8", Title: "A transaction takes effect at most once", run: (*auditor).effectAtMostOnce},
		{ID: "1.9", Title: "A replay on stock IAVL agrees", run: (*auditor).replayAgrees},
		{ID: "1.10", Title: "No honest key signs twice", run: (*auditor).noDoubleSign},
		{ID: "1.11", Title: "A final refusal is final", run: (*auditor).refusalIsFinal},
		{ID: "1.12", Title: "A sample of the state is what the blocks leave", run: (*auditor).sampleAddsUp},
	}}
}

// heights yields all that was said of each height of a chain, lowest first.
func heights(chain *history.Chain) iter.Seq2[int64, *history.Height] {
	return func(yield func(int64, *history.Height) bool) {
		for _, height := range slices.Sorted(maps.Keys(chain.Heights)) {
			if !yield(height, chain.Heights[height]) {
				return
			}
		}
	}
}

// strays yields the headers put forward for a chain that are not its verified blocks.
func strays(chain *history.Chain) iter.Seq2[*history.Height, *history.Claim] {
	return func(yield func(*history.Height, *history.Claim) bool) {
		for height, said := range heights(chain) {
			for _, claim := range said.Claims {
				if !isBlock(chain, height, claim.Hash) && !yield(said, claim) {
					return
				}
			}
		}
	}
}

func isBlock(chain *history.Chain, height int64, hash []byte) bool {
	block := chain.Block(height)
	return block != nil && bytes.Equal(block.Hash, hash)
}

func (a *auditor) savedIsInItsBlock() {
	if len(a.Saved) == 0 && !a.Manifest.NoLoad && !a.Stalled() {
		a.missingf("any saved transaction")
	}
	for _, e := range a.Saved {
		saved := e.Saved
		included := a.Inclusions(saved.Tx)
		switch i := slices.IndexFunc(included, func(in history.Inclusion) bool { return in.Height == saved.Height }); {
		case a.Payment(saved.Tx) == nil:
			a.missingf("the bytes of saved transaction %X", saved.Tx[:6])
		case i < 0:
			a.failf("%s was reported saved at height %d, but no verified block there has it", a.Payment(saved.Tx), saved.Height)
		case !slices.Contains(included, history.Inclusion{Height: saved.Height, Code: saved.Code}):
			a.failf("%s was reported with code %d, but its block says %d", a.Payment(saved.Tx), saved.Code, included[i].Code)
		}
	}
}

func (a *auditor) commitsAreQuorums() {
	for _, chain := range a.Chains {
		for height, said := range heights(chain) {
			set := chain.SetAt(height)
			for _, commit := range said.Commits {
				node, honest := a.honestServer(commit.Servers...)
				if honest && set != nil && !set.Quorum(commit.Precommits.ForBlock) {
					a.failf("%s served a commit for %s height %d with %d of %d in valid signatures",
						node, chain.ID, height, set.PowerOf(commit.Precommits.ForBlock), set.Total)
				}
			}
		}
	}
}

func (a *auditor) noFork() {
	for _, chain := range a.Chains {
		forks := a.forks(chain)
		if len(forks) > 0 && a.forkedOnPurpose(chain) {
			a.caveatf("A fault had the hub's validators fork it.")
			continue
		}
		for _, fork := range forks {
			a.failf("%s", fork)
		}
	}
}

// forks describes each block that is not the chain's, and yet has a quorum: of its height's set,
// or above a handoff of the set that had handed over.
func (a *auditor) forks(chain *history.Chain) (forks []string) {
	aboveL := func(leg *history.Leg, height int64, hash []byte) {
		fork := fmt.Sprintf("block %.6X at height %d, above L = %d, is signed by a quorum of the old set", hash, height, leg.Handoff.Height)
		if !slices.Contains(forks, fork) {
			forks = append(forks, fork)
		}
	}
	for height, said := range heights(chain) {
		set := chain.SetAt(height)
		if set == nil {
			continue
		}
		var decided []string
		for _, t := range tallies(said) {
			if set.Quorum(t.has) && !slices.Contains(decided, t.block) {
				decided = append(decided, t.block)
			}
			if leg := a.precommittedByRetired(chain, height, t); leg != nil {
				aboveL(leg, height, []byte(t.block))
			}
		}
		if len(decided) > 1 {
			forks = append(forks, fmt.Sprintf("%s height %d has two quorum-signed blocks: %.6X and %.6X", chain.ID, height, decided[0], decided[1]))
		}
	}
	for said, claim := range strays(chain) {
		if leg := a.signedByRetired(chain, said, claim); leg != nil {
			aboveL(leg, claim.Height, claim.Hash)
		}
	}
	return forks
}

// A tally is who precommitted one block in one round, whether or not anyone put those votes together in a commit.
type tally struct {
	round   int32
	block   string
	signers map[verify.Address]bool
}

func (t tally) has(address verify.Address) bool { return t.signers[address] }

func tallies(said *history.Height) (all []tally) {
	for ballot, block := range ballots(said) {
		if ballot.step != cmtproto.PrecommitType || block == "" {
			continue
		}
		i := slices.IndexFunc(all, func(t tally) bool { return t.round == ballot.round && t.block == block })
		if i < 0 {
			i, all = len(all), append(all, tally{ballot.round, block, map[verify.Address]bool{}})
		}
		all[i].signers[ballot.signer] = true
	}
	return all
}

// precommittedByRetired returns the handoff, if any, whose old set made a quorum for another block above its L.
// Keys that are still seated may vote for a block that comes to nothing, so they alone make no such quorum.
func (a *auditor) precommittedByRetired(chain *history.Chain, height int64, t tally) *history.Leg {
	if chain != a.Main || isBlock(chain, height, []byte(t.block)) {
		return nil
	}
	seated := func(address verify.Address) bool { return t.has(address) && chain.SeatedAt(height).Has(address) }
	for _, leg := range a.Handoffs() {
		if old := leg.Handoff.Set; height > leg.Handoff.Height && old.Quorum(t.has) && !old.Quorum(seated) {
			return leg
		}
	}
	return nil
}

// signedByRetired returns the handoff, if any, whose old set signed a stray header above its L.
func (a *auditor) signedByRetired(chain *history.Chain, said *history.Height, claim *history.Claim) *history.Leg {
	if chain != a.Main {
		return nil
	}
	for _, leg := range a.Handoffs() {
		// Past the verified blocks, the same keys may have been handed the chain back.
		returned := claim.Height > chain.Tip()+1 && said.SignedBy(chain.SetAt(chain.Tip()), claim) && chain.Tip() > leg.Handoff.Height
		if claim.Height > leg.Handoff.Height && said.SignedBy(leg.Handoff.Set, claim) && !returned {
			return leg
		}
	}
	return nil
}

func (a *auditor) blocksChain() {
	for _, chain := range a.Chains {
		if len(chain.Blocks) == 0 {
			a.missingf("a first block of %s that its genesis set signed", chain.ID)
		}
		for _, block := range chain.Blocks {
			a.followsItsParent(chain, block)
			if block.Body == nil && block.Seen.Before(a.End()) {
				a.missingf("%s block %d with the results that the next header commits to", chain.ID, block.Height)
			}
		}
		for _, claim := range strays(chain) {
			a.strayIsNotHonest(chain, claim)
		}
		for _, garbled := range chain.Garbled {
			if node, honest := a.honestServer(garbled.Source); honest {
				a.failf("%s of %s served %v", node, chain.ID, garbled.Err)
			}
		}
	}
}

func (a *auditor) followsItsParent(chain *history.Chain, block *history.Block) {
	parent := chain.Block(block.Height - 1)
	switch {
	case block.ChainID != chain.ID:
		a.failf("%s block %d names the chain %q", chain.ID, block.Height, block.ChainID)
	case parent == nil:
	case !bytes.Equal(block.LastBlockID.Hash, parent.Hash):
		a.failf("%s block %d does not name its parent's hash", chain.ID, block.Height)
	case !block.Time.After(parent.Time):
		a.failf("%s block %d is no later than its parent", chain.ID, block.Height)
	}
}

// strayIsNotHonest fails a header from an honest node that is not on the chain. The chains run on
// while the record is closed, so one that is first seen after the drain may lie beyond the rest.
func (a *auditor) strayIsNotHonest(chain *history.Chain, claim *history.Claim) {
	for _, server := range claim.Servers {
		node, honest := a.honestServer(server)
		switch {
		case !honest:
		case claim.Height <= chain.Tip():
			a.failf("%s served a header for %s height %d that is not the chain's", node, chain.ID, claim.Height)
			return
		case server.At.Before(a.End()):
			a.failf("%s served %s height %d, but verified blocks end at %d", node, chain.ID, claim.Height, chain.Tip())
			return
		}
	}
}

func (a *auditor) setsChain() {
	for _, chain := range a.Chains {
		for _, block := range chain.Blocks {
			if string(block.ValidatorsHash) != block.Seated.Hash {
				a.failf("%s block %d names another set than its parent committed to", chain.ID, block.Height)
			}
			if block.NextSet == nil && block.Seen.Before(a.End()) {
				a.missingf("the set that follows %s block %d", chain.ID, block.Height)
			}
		}
		for _, seen := range chain.SetsSeen {
			node, honest := a.honestServer(seen.Source)
			if set := chain.SeatedAt(seen.Height); honest && set != nil && set != seen.Set {
				a.failf("%s served the wrong set for %s height %d", node, chain.ID, seen.Height)
			}
		}
	}
	for _, leg := range a.Handoffs() {
		if leg.SourceErr != nil {
			a.failf("the sets of the %s are unknown: %v", leg.Source, leg.SourceErr)
		} else if leg.Find(leg.Handoff.NextSet, 0, leg.Handoff.Height) < 0 {
			a.failf("L = %d hands over to a set that the %s never committed", leg.Handoff.Height, leg.Source)
		}
	}
}

// authorityEndsAtL adds to what verifying the chain has shown: that each block has a quorum of the
// set its parent named, at the powers of that height.
func (a *auditor) authorityEndsAtL() {
	a.earlySeatsWereHeard()
	a.overlapsKeepTheirBounds()
	last := a.Main.Tip()
	if handoffs := a.Handoffs(); len(handoffs) > 0 {
		last = handoffs[0].Handoff.Height
	}
	for _, block := range a.Main.Changes() {
		if block.Height < last && block.Offered().PowerOf(a.Main.Genesis.Has) < block.Offered().Total {
			a.failf("a key outside the old set has power at height %d, before any handoff", block.Height+1)
		}
	}
	for said, claim := range strays(a.Main) {
		if leg := a.signedByRetired(a.Main, said, claim); leg != nil {
			if node, honest := a.honestServer(claim.Servers...); honest {
				a.failf("%s took the old set's word for height %d, above L = %d", node, claim.Height, leg.Handoff.Height)
			}
		}
	}
}

func (a *auditor) savedStaysSaved() {
	found := slices.ContainsFunc(a.Lookups, func(e record.Entry) bool { return e.Lookup.Height != 0 })
	if !found && len(a.SaveTimes()) > 0 && a.canBeAsked(a.Main) {
		a.missingf("any later lookup that found a saved transaction")
	}
	for _, e := range a.Lookups {
		lookup, payment := e.Lookup, a.Payment(e.Lookup.Tx)
		if !a.Honest(e.Node) || payment == nil || !payment.Saved.Before(e.At) {
			continue
		}
		if lookup.Height == 0 && !a.mayNotKnow(e, payment.Height) {
			a.failf("%s denies %s, saved at height %d: %s", e.Node, payment, payment.Height, lookup.Error)
		} else if lookup.Height != 0 && (lookup.Height != payment.Height || lookup.Code != payment.Code) {
			a.failf("%s has %s at height %d with code %d; it was saved at %d with code %d",
				e.Node, payment, lookup.Height, lookup.Code, payment.Height, payment.Code)
		}
	}
	for _, node := range a.Manifest.Nodes {
		if node.Chain == a.Main.ID && a.Honest(node.Name) {
			a.catchesUpBeforeAnswering(node.Name)
		}
	}
	a.nothingStaleIsNewest()
	a.readyNodesWereAsked()
}

// resultsStayTheSame holds every honest answer about a block against the one that the chain was followed by.
func (a *auditor) resultsStayTheSame() {
	for _, block := range a.Main.Blocks {
		for _, body := range a.Main.Heights[block.Height].Claim(block.Hash).Bodies {
			switch node, honest := a.honestServer(body.Source); {
			case !honest || block.Body == nil: // 1.4 fails a block with no true results
			case !bytes.Equal(body.ResultsHash, block.Body.ResultsHash):
				a.failf("%s served other results for block %d than the chain's", node, block.Height)
			case body.EventsHash != block.Body.EventsHash:
				a.failf("%s served other events for block %d than %s", node, block.Height, nodeName(block.Body.Node))
			}
		}
	}
}

// mayNotKnow reports whether a node gave one of the allowed reasons for not finding a transaction,
// or failed in some way that says nothing of it.
func (a *auditor) mayNotKnow(e record.Entry, height int64) bool {
	switch lookup := e.Lookup; {
	case strings.Contains(lookup.Error, "catching up"), !strings.Contains(lookup.Error, "not found"):
		return true
	case height < lookup.Earliest:
		return strings.Contains(lookup.Error, "pruned") || a.isStockWithoutTheBlock(e.Node)
	default: // a block is stored, and then run, before it is indexed
		return height >= lookup.Latest-1 && (searchedBelow(lookup.Error, height) || !a.isStale(e.Node, height-1, e.At))
	}
}

// catchesUpBeforeAnswering fails a node that came back with an old disk, and called itself ready or
// gave that disk's state as the newest.
func (a *auditor) catchesUpBeforeAnswering(node string) {
	const crashCost = 1 // the block that was being written
	statuses := a.Statuses[node]
	highest := make([]int64, len(statuses)+1) // of the statuses before each
	for i, e := range statuses {
		if e.Status.Stage == record.StageReady && e.Status.Height < highest[i]-crashCost {
			a.failf("%s called itself ready at height %d, having once been at %d", node, e.Status.Height, highest[i])
			return
		}
		highest[i+1] = max(highest[i], e.Status.Height)
	}
	for _, answer := range a.Main.Answers {
		if !answer.Latest || answer.Node != node {
			continue
		}
		before := sort.Search(len(statuses), func(i int) bool { return !statuses[i].At.Before(answer.At.Add(-a.ClockSlack())) })
		if answer.Response.Height < highest[before]-crashCost {
			a.failf("%s gave height %d as the newest state, having once been at %d", node, answer.Response.Height, highest[before])
			return
		}
	}
}

func (a *auditor) effects(hashes []record.Hash) (heights []int64) {
	for _, hash := range hashes {
		for _, in := range a.Inclusions(hash) {
			if in.Code == abci.CodeTypeOK {
				heights = append(heights, in.Height)
			}
		}
	}
	return heights
}

func (a *auditor) effectAtMostOnce() {
	for _, payment := range a.AllPayments() {
		if heights := a.effects(payment.Hashes); len(heights) > 1 {
			a.failf("%s took effect at heights %v", payment, heights)
		}
	}
}

func (a *auditor) refusalIsFinal() {
	for _, payment := range a.AllPayments() {
		for _, hash := range payment.GivenUpOn {
			if heights := a.effects([]record.Hash{hash}); len(heights) > 0 && !a.mayHaveLied(a.Sendings(hash).Node) {
				a.failf("%s was refused as final, yet took effect at height %d", payment, heights[0])
			}
		}
	}
}

func (a *auditor) noDoubleSign() {
	a.everyVoterWasHeard()
	for _, chain := range a.Chains {
		if a.forkedOnPurpose(chain) {
			continue
		}
		for height, said := range heights(chain) {
			signed := map[ballot]string{}
			for ballot, block := range ballots(said) {
				if earlier, voted := signed[ballot]; voted && earlier != block && chain.HonestKey(ballot.signer) {
					a.failf("key %s %v signed two different %ss for %s height %d, round %d",
						ballot.signer, chain.NodesOf(ballot.signer), stepName(ballot.step), chain.ID, height, ballot.round)
				}
				signed[ballot] = block
			}
		}
	}
}

// everyVoterWasHeard is needed because commits alone would show few double-signs: the second vote seldom gets into one.
func (a *auditor) everyVoterWasHeard() {
	heard, signed := map[verify.Address]bool{}, map[verify.Address]bool{}
	for _, block := range a.Main.Blocks {
		said := a.Main.Heights[block.Height]
		for _, vote := range said.Votes {
			heard[verify.Address(vote.ValidatorAddress)] = true
		}
		for _, commit := range said.Commits {
			for signer := range commit.Precommits {
				signed[signer] = signed[signer] || block.Seen.Before(a.End()) && block.Set.Has(signer)
			}
		}
	}
	if len(heard) == 0 {
		a.missingf("any vote seen outside a commit")
		return
	}
	for _, node := range a.Manifest.Nodes {
		key := verify.AddressOf(node.PubKey)
		if node.Chain == a.Main.ID && signed[key] && !heard[key] && a.Honest(node.Name) && !a.LostItsMachine(node.Name) {
			a.missingf("any vote of %s seen outside a commit", node.Name)
		}
	}
}

// A ballot may be cast once at each height.
type ballot struct {
	signer verify.Address
	round  int32
	step   cmtproto.SignedMsgType
}

// ballots yields every valid signature at a height, with the hash that it is for.
func ballots(said *history.Height) iter.Seq2[ballot, string] {
	return func(yield func(ballot, string) bool) {
		for _, commit := range said.Commits {
			for signer, forBlock := range commit.Precommits {
				block := ""
				if forBlock {
					block = string(commit.BlockHash)
				}
				if !yield(ballot{signer, commit.Round, cmtproto.PrecommitType}, block) {
					return
				}
			}
		}
		for _, vote := range said.Votes {
			if !yield(ballot{verify.Address(vote.ValidatorAddress), vote.Round, vote.Type}, string(vote.BlockID.Hash)) {
				return
			}
		}
	}
}

func stepName(step cmtproto.SignedMsgType) string {
	if step == cmtproto.PrevoteType {
		return "prevote"
	}
	return "precommit"
}
