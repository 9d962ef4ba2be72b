package doctor

import (
	"slices"

	"github.com/dustin/go-humanize"

	"example.org/changeover/internal/overview"
)

var nodeRules = []rule{
	{"node", "The node is running, and has caught up", (*Facts).hasNode, running},
	{"settings", "The node keeps an archive, and can repair itself", (*Facts).hasOurNode, settings},
	{"stock", "The stock node's settings suit a handoff", (*Facts).hasStockNode, stockSettings},
	{"disk", "The node's disk has room", (*Facts).hasNode, disk},
	{"peers", "The node has peers that will outlast the old set", func(f *Facts) bool { return f.hasNode() && f.Node.Peers != nil }, peers},
	{"key", "The chain hears from this validator", func(f *Facts) bool { return f.hasNode() && f.Node.Validator != "" }, key},
	{"leave", "This old validator may leave", (*Facts).isLeaving, leave},
}

func (f *Facts) hasNode() bool { return f.Node != nil }

// isLeaving reports whether the node's key is in the old set of a plan, and not in its new one.
func (f *Facts) isLeaving() bool {
	if !f.hasNode() || !f.Phase.Pending() && !f.Phase.Swapped() {
		return false
	}
	_, old := f.Old.Find(f.Node.Validator)
	_, stays := f.New.Find(f.Node.Validator)
	return old && !stays
}

func running(f *Facts, found *findings) {
	switch n := f.Node; n.Stage {
	case overview.NodeReady, overview.Uncounted: // the rule about its key says the rest
	case overview.Unanswered:
		found.add(Problem, "Nothing answers as a node at %s.", n.RPC).
			mend("Start it. If it is running, check rpc.laddr in its config.toml.")
	case overview.NodeBehind:
		found.add(Problem, "It has fallen behind, at height %s of %s.", overview.Count(n.Height), overview.Count(f.Height)).
			mend("Look in its log for CONSENSUS FAILURE, and check that it and its sentries have peers that follow the chain. A restart has it sync blocks again.")
	case overview.Joining:
		has := overview.Percent(n.Synced()) + " of the state"
		if n.Stock {
			has = "no state yet"
		}
		found.add(Warning, "It has %s.", has).
			mend("Wait. If that does not rise, check its peers and its log.")
	default:
		if f.Stalled() > 0 && n.Height >= f.Height {
			return // it cannot tell the stall from a partition, and the rule about blocks says what to do
		}
		found.add(Warning, "It is %s, at height %s of %s.", n.Stage, overview.Count(n.Height), overview.Count(f.Height)).
			mend("Wait. If that does not change, check its peers and its log.")
	}
}

func settings(f *Facts, found *findings) {
	if !f.Node.Archive {
		found.add(Problem, "Its archive is off. It cannot serve late relayers, and may halt on evidence from before it joined.").
			mend("Set archive = true under [changeover] in app.toml.")
	}
	if f.Node.TrustServers < 2 && f.Node.ServersByVariable {
		found.add(Skipped, "A variable gave join its RPC servers, so they were not counted. It needs two to fetch the state again after damage.").
			mend("Give that variable at every start, or set rpc_servers under [statesync] in config.toml.")
	} else if f.Node.TrustServers < 2 {
		found.add(Warning, "It knows %d RPC servers, and needs two to fetch the state again after damage.", f.Node.TrustServers).
			mend("Set rpc_servers under [statesync] in config.toml, to servers that will outlast the old set.")
	}
}

func disk(f *Facts, found *findings) {
	n := f.Node
	size := func(bytes int64) string { return humanize.Bytes(uint64(bytes)) }
	switch toFetch := n.Total - n.Fetched; {
	case n.Stage == overview.Joining && n.FreeBytes < toFetch:
		found.add(Problem, "It has %s of state still to fetch, and %s free.", size(toFetch), size(n.FreeBytes)).
			mend("Free or add at least %s.", size(toFetch-n.FreeBytes))
	case n.spareBytes() < 0:
		found.add(Warning, "Its data takes %s, and only %s is free.", size(n.DataBytes), size(n.FreeBytes)).
			mend("Free or add at least %s, or keep fewer blocks (min-retain-blocks).", size(-n.spareBytes()))
	}
}

// A peer does not say which key it signs with, so peers are told apart by their monikers.
func peers(f *Facts, found *findings) {
	in := func(set overview.Set, moniker string) bool {
		return slices.ContainsFunc(set.Validators, func(v overview.Validator) bool { return v.Name == moniker })
	}
	stays := func(moniker string) bool { return !in(f.Old, moniker) || in(f.New, moniker) }
	_, old := f.Old.Find(f.Node.Validator)
	switch {
	case len(f.Node.Peers) == 0 && len(f.Signing().Validators) > 1:
		found.add(Problem, "It has no peers.").
			mend("Set persistent_peers in config.toml, and check that its p2p port is open.")
	case len(f.Node.Peers) > 0 && !slices.ContainsFunc(f.Node.Peers, stays) && (!old || f.New.Total > 0 && !f.isLeaving()):
		found.add(Problem, "Going by their monikers, all its peers are old validators: %s. When they leave, it is cut off.", overview.Some(f.Node.Peers, listed)).
			mend("Add some of the new validators to persistent_peers in config.toml.")
	}
}

func key(f *Facts, found *findings) {
	address := f.Node.Validator
	old, isOld := f.Old.Find(address)
	next, isNew := f.New.Find(address)
	optIn, optedIn := f.OptInOf(address)
	switch {
	case !isOld && !isNew && (optIn.State == overview.Denied || optIn.State == overview.Barred):
		found.add(Problem, "It has opted in, but its operator is %s, and gets no voting power.", optIn.State).
			mend("Only another plan can change whom the terms allow. One who has signed twice is barred for good.")
	case !isOld && !isNew && (optIn.State == overview.Resigned || f.Own != nil && f.Own.Resigned[address]):
		found.add(Warning, "Its key, %s, has resigned, and is in no later set.", address).mend("Stop the node. To come back, make a new key.")
	case !isOld && !isNew && f.Own != nil && f.Own.DoubleSigners[address]:
		found.add(Problem, "Its key, %s, has double-signed, or has replaced one that did. It is barred for good.", address).
			mend("Find out which second node had the key. Then make a new key, and ask to be added with that.")
	case !isOld && !isNew && !optedIn:
		found.add(Warning, "Its key, %s, is in neither set.", address).
			mend("If it is meant to validate, give the new set's source this node's key (`validator_info` in its /status): by opting in with it on a provider, publishing its listing, or creating a validator with it.")
	case f.Node.Standby:
		found.add(Warning, "This node is a standby: another holds its key's lease, and is running.").
			mend("Nothing, if you meant that. It takes over by itself if the other stops while blocks come.")
	case f.Node.Cause == "cannot_sign":
		found.add(Problem, "It sends no votes or heartbeats: %s.", f.Node.Withholding).
			mend("Fix its signer or its disk. If config has become read-only for good, restart the node.")
	case f.Node.Cause == "long_absence" && f.Node.Override != "":
		found.add(Problem, "Its signing guard is withholding signatures: %s.", f.Node.Withholding).
			mend("If this disk was not restored, and no node has a later block, run the chain's binary here with `unsafe-override-signing-guard %s` and this node's --home.", f.Node.Override)
	case f.Node.Override != "":
		found.add(Problem, "Its signing guard is withholding signatures: %s.", f.Node.Withholding).
			mend("Unless it was long away, or is a standby, that ends within seconds of a quorum's return. If not, read docs/reference/signing-guard.md. An override would name %s.", f.Node.Override)
	case f.Node.Uncounted != "" && (f.Node.Stage == overview.Uncounted || next.State == overview.Missing && f.Node.Stage != overview.NodeBehind):
		found.add(Problem, "The chain does not count it as ready: %s.", f.Node.Uncounted).
			mend("If that lasts for more than a few blocks, see docs/guides/waiting.md.")
	case next.State == overview.Missing && f.Node.Stage == overview.NodeReady && f.Node.Stock && !f.Node.HasSender:
		found.add(Problem, "The node has caught up, but the chain has no live heartbeat from %s.", next.Name).
			mend("Look in its log for the word heartbeat. If that is not there, the daemon has no sender: run `changeover heartbeats` beside it.")
	case next.State == overview.Missing && f.Node.Stage == overview.NodeReady:
		found.add(Problem, "The node says that it is ready, but the chain has no live heartbeat from %s.", next.Name).
			mend("If that lasts for more than a few blocks, look in its log for the word heartbeat, and check its signer.")
	case next.State == overview.Missing && f.Node.Stage == overview.NodeBehind:
		found.add(Problem, "The chain does not count it as ready, because the node has fallen behind.").mend("Have it catch up.")
	case old.State == overview.Shed || next.State == overview.Shed:
		found.add(Problem, "It has been removed from the active set, for stopping or for silence, and earns nothing.").
			mend("Let the node catch up: one heartbeat brings it back.")
	case old.State == overview.Silent || next.State == overview.Silent:
		found.add(Problem, "It is not signing blocks.").
			mend("Check its signer, and its log. After a lost disk it abstains until it is sure not to sign twice.")
	}
}

func leave(f *Facts, found *findings) {
	switch {
	case f.Node.MayLeave:
	case f.Overlap != nil && !f.Overlap.Until.IsZero():
		found.add(Warning, "Not yet: the chain runs without it, but linked chains may need its votes until the overlap ends, in %s.", overview.Span(max(0, f.Overlap.Until.Sub(f.BlockTime)))).
			mend("Keep it running, for which it is paid. Then guard or destroy its key: the stake answers for it for %s more.", overview.Span(f.Unbonding))
	case f.Node.Stock:
		found.add(Warning, "Not yet: until the new set has made a block, the old set's last one may be on its disks alone.").
			mend("Keep it running, or run `changeover leave` before you stop it. Then guard or destroy its key: the stake answers for it for %s more.", overview.Span(f.Unbonding))
	default:
		found.add(Warning, "Not yet: the chain needs it until the new set has made a block and its mempool has drained.").
			mend("Keep it running until its log says that it may leave. Then guard or destroy its key: the stake answers for it for %s more.", overview.Span(f.Unbonding))
	}
}
