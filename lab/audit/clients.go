package audit

import (
	"bytes"
	"iter"
	"math/big"
	"slices"
	"strings"
	"time"

	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func clients() Group {
	return Group{"Light clients keep following", []Check{
		{ID: "2.1", Title: "Every client follows past L and the end of load", run: func(a *auditor) { a.clientsFollow(); a.watchersFollow() }},
		{ID: "2.2", Title: "No client, connection or channel was reset or replaced", run: func(a *auditor) { a.nothingWasReset(); a.inheritanceIsUntouched("ibc") }},
		{ID: "2.3", Title: "No client is frozen without a fork", run: (*auditor).noClientFrozen},
		{ID: "2.4", Title: "Every accepted header is the chain's", run: (*auditor).acceptedAreTrue},
		{ID: "2.5", Title: "Every accepted update was one to trust", run: (*auditor).updatesAreSound},
		{ID: "2.6", Title: "No client skips L", run: (*auditor).noneSkipsL},
		{ID: "2.7", Title: "The headers needed to cross stay available", run: (*auditor).headersStayAvailable},
		{ID: "2.8", Title: "Late relayers, and those that only skip, get across", run: (*auditor).lateClientsFollow},
		{ID: "2.9", Title: "Each link carries packets both ways after L", run: (*auditor).linksCarryPackets},
	}}
}

func (a *auditor) allClients() iter.Seq[*history.Client] {
	var all []*history.Client
	for _, chain := range a.Chains {
		all = append(all, chain.Clients...)
	}
	return slices.Values(all)
}

// live reports whether a link had, at the end, all that the live checks need. If not, it lists the check as not made in full.
func (a *auditor) live(link *history.Link) bool {
	switch {
	case a.excusedByHalt():
	case !link.WorkingAt(a.End()):
		a.caveatf("The link to %s ended with no relayer at work, or no quorum at its far end.", link.Peer.ID)
	case a.forkedOnPurpose(link.Peer):
		a.caveatf("The link to %s was lost to a fork of that chain.", link.Peer.ID)
	case a.leftIdle(link):
		a.caveatf("A client of the link to %s expired while nobody served it.", link.Peer.ID)
	default:
		return true
	}
	return false
}

// leftIdle reports whether one of a link's clients expired while nobody served it.
func (a *auditor) leftIdle(link *history.Link) bool {
	return slices.ContainsFunc(slices.Concat(link.Peer.ClientsOf(a.Main), a.Main.ClientsOf(link.Peer)), func(client *history.Client) bool {
		expiry := client.Expires()
		served := link.WorkingAt(expiry) || link.HasCourier(expiry) && a.HasQuorum(a.Main, expiry) && a.HasQuorum(link.Peer, expiry)
		return expiry.Before(a.End()) && !served
	})
}

func isLate(link *history.Link) bool {
	return !slices.ContainsFunc(link.Carriers, func(r record.Relayer) bool { return r.Behind == 0 && r.Style != "skip" })
}

func (a *auditor) clientsFollow() {
	for _, link := range a.links {
		a.clientFollows(link)
	}
}

func (a *auditor) lateClientsFollow() {
	for _, link := range a.links {
		if isLate(a.LinkWithoutRescue(link.Peer)) {
			a.clientFollows(link)
		}
	}
	leg := a.LastSwitch()
	for _, relayer := range a.Manifest.Relayers {
		if relayer.Behind == 0 || leg == nil || a.Outcome() != record.Switched || !a.AtWork(relayer.Name, a.End()) {
			continue
		}
		if _, woke := a.Lag(relayer.Name); woke < leg.Handoff.Height+relayer.Behind {
			a.missingf("%s waking %d blocks after L", relayer.Name, relayer.Behind)
		}
	}
}

func (a *auditor) clientFollows(link *history.Link) {
	leg := a.LastSwitch()
	if leg == nil || !a.live(link) {
		return
	}
	following := link.Peer.ClientsOf(a.Main)
	if len(following) == 0 {
		a.missingf("%s's client of the chain", link.Peer.ID)
	}
	wanted := max(leg.Handoff.Height+1, a.tipAtEndOfLoad(a.Main))
	for _, client := range following {
		if client.Reached(wanted).After(link.DrainStart().Add(a.Drain())) {
			a.failf("%s had not reached height %d by the end of the drain; it ended at %d, and L is %d",
				client, wanted, client.Latest(link.Peer.Tip()), leg.Handoff.Height)
		}
	}
}

func (a *auditor) watchersFollow() {
	leg := a.LastSwitch()
	if leg == nil || a.excusedByStall() {
		return
	}
	wanted := max(leg.Handoff.Height+1, a.tipAtEndOfLoad(a.Main))
	for _, watcher := range a.Manifest.Watchers {
		switch reached, failure, idled := a.watcherFate(watcher); {
		case reached >= wanted:
		case idled || !a.AtWork(watcher, a.End()):
			a.caveatf("A watcher slept past its trusting period, or lost its machine.")
		default:
			a.failf("%s ended at height %d, short of %d. %s", watcher, reached, wanted, failure)
		}
	}
}

// watcherFate returns how far a watcher got, why it then failed to get further, and whether it had
// slept past its trusting period by then.
func (a *auditor) watcherFate(watcher string) (reached int64, failure string, idled bool) {
	for _, e := range a.Followed {
		switch {
		case e.Node != watcher:
		case e.Followed.Error == "":
			reached, failure, idled = max(reached, e.Followed.Height), "", false
		case failure == "":
			trusted, trust := a.Main.Block(reached), a.Manifest.WatcherTrust
			failure, idled = e.Followed.Error, trusted != nil && trust > 0 && e.At.Sub(trusted.Time) >= trust
		}
	}
	return reached, failure, idled
}

// provenClient returns a client's last proven state, and the height of its host that it is from.
func provenClient(answer *history.Answer) (state *ibctm.ClientState, hostHeight int64) {
	var packed codectypes.Any
	state = &ibctm.ClientState{}
	if answer == nil || packed.Unmarshal(answer.Response.Value) != nil || state.Unmarshal(packed.Value) != nil {
		return nil, 0
	}
	return state, answer.Response.Height
}

func (a *auditor) nothingWasReset() {
	for _, chain := range a.Chains {
		for block, message := range chain.Messages() {
			if reset, ok := message.Body.(*history.Reset); ok {
				a.failf("%s block %d has a %s", chain.ID, block.Height, reset.Type)
			}
			if named, ok := message.Body.(*clientv2.MsgRegisterCounterparty); ok {
				if channel := chain.Channels[named.ClientId]; channel != nil && channel.RemoteID != named.CounterpartyClientId {
					a.failf("%s was given another counterparty at height %d", channel, block.Height)
				}
			}
		}
		for _, client := range chain.Clients {
			a.clientIsUnchanged(client)
		}
		for _, channel := range chain.ChannelList() {
			a.channelIsUnchanged(channel)
		}
	}
}

func (a *auditor) clientIsUnchanged(client *history.Client) {
	if handoffs := a.Handoffs(); len(handoffs) > 0 && client.Created.Seen.After(handoffs[0].Handoff.Seen) {
		a.failf("%s was created after L, in place of following", client)
		return
	}
	state, _ := provenClient(a.finalState(client.Host, client.Key(), client))
	if state == nil {
		return
	}
	state.LatestHeight, state.FrozenHeight = client.State.LatestHeight, client.State.FrozenHeight
	if state.String() != client.State.String() {
		a.failf("%s no longer has the parameters that it was created with", client)
	}
}

func (a *auditor) channelIsUnchanged(channel *history.Channel) {
	if channel.Opened == nil || channel.Opened.Height > a.tipAtEndOfLoad(channel.Chain) {
		return
	}
	if channel.IsV2() {
		a.counterpartyIsUnchanged(channel)
		return
	}
	var end channeltypes.Channel
	var connection connectiontypes.ConnectionEnd
	if answer := a.finalState(channel.Chain, channel.Key(), channel); answer != nil {
		closed := channel.Closed != nil && channel.Closed.Height <= answer.Response.Height
		if end.Unmarshal(answer.Response.Value) != nil || closed != (end.State == channeltypes.CLOSED) ||
			end.Counterparty.ChannelId != channel.RemoteID || !slices.Equal(end.ConnectionHops, []string{channel.Connection.ID}) {
			a.failf("%s is not as its handshake and packets left it", channel)
		}
	}
	if answer := a.finalState(channel.Chain, channel.Connection.Key(), "the connection under "+channel.String()); answer != nil {
		if connection.Unmarshal(answer.Response.Value) != nil || connection.ClientId != channel.Connection.Client.ID ||
			connection.Counterparty.ConnectionId != channel.Connection.RemoteID {
			a.failf("the connection under %s is not as its handshake left it", channel)
		}
	}
}

func (a *auditor) counterpartyIsUnchanged(channel *history.Channel) {
	var named clientv2.CounterpartyInfo
	answer := a.finalState(channel.Chain, channel.Key(), "the counterparty of "+channel.String())
	if answer != nil && (named.Unmarshal(answer.Response.Value) != nil || named.ClientId != channel.RemoteID) {
		a.failf("%s no longer has the counterparty that it first named", channel)
	}
}

func (a *auditor) noClientFrozen() {
	for client := range a.allClients() {
		state, _ := provenClient(client.Host.LastProven(client.Key()))
		frozen := client.Accused != nil || state != nil && !state.FrozenHeight.IsZero()
		if frozen && len(a.forks(client.Of)) == 0 {
			a.failf("%s is frozen, though the record has no fork of that chain", client)
		}
	}
}

func (a *auditor) acceptedAreTrue() {
	forged, _ := a.HubForgery()
	for client := range a.allClients() {
		root := client.Of.Block(int64(client.State.LatestHeight.RevisionHeight))
		if root == nil || !bytes.Equal(root.AppHash, client.Root.Root.Hash) || !bytes.Equal(root.NextValidatorsHash, client.Root.NextValidatorsHash) {
			a.failf("%s was created from a header that is not the chain's", client)
		}
		for _, update := range client.Updates {
			planted := update == forged && a.forkedOnPurpose(client.Of)
			if !isBlock(client.Of, update.Height, update.Hash) && !a.beyondTheRecord(client, update) && !planted {
				a.failf("%s accepted a header at height %d that is not the chain's", client, update.Height)
			}
		}
	}
	for _, e := range a.Followed {
		if e.Followed.Error == "" && !isBlock(a.Main, e.Followed.Height, e.Followed.Hash) {
			a.failf("%s accepted a header at height %d that is not the chain's", e.Node, e.Followed.Height)
		}
	}
}

// beyondTheRecord reports whether an update came after the drain, and is ahead of the last block
// that was fetched of its chain.
func (a *auditor) beyondTheRecord(client *history.Client, update *history.Update) bool {
	return update.Height > client.Of.Tip() && update.Block.Seen.After(a.End())
}

// trust is what a client remembers of a header.
type trust struct {
	time    time.Time
	nextSet []byte
}

func (a *auditor) updatesAreSound() {
	for client := range a.allClients() {
		trusted := map[int64]trust{int64(client.State.LatestHeight.RevisionHeight): {client.Root.Timestamp, client.Root.NextValidatorsHash}}
		for _, update := range client.Updates {
			if flaw := a.flawIn(client, update, trusted); flaw != "" && !a.beyondTheRecord(client, update) {
				a.failf("%s went from height %d to %d, though %s", client, update.Trusted, update.Height, flaw)
			}
			trusted[update.Height] = trust{update.Time, update.NextValidatorsHash}
		}
	}
}

func (a *auditor) flawIn(client *history.Client, update *history.Update, trusted map[int64]trust) string {
	from, known := trusted[update.Trusted]
	ownSet, trustedSet := a.Set(update.ValidatorsHash), a.Set(from.nextSet)
	signed, adjacent := update.Commit.Precommits.ForBlock, update.Height == update.Trusted+1
	switch {
	case !known || update.Height <= update.Trusted:
		return "it had not accepted the first as an earlier header"
	case !update.Block.Time.Before(from.time.Add(client.State.TrustingPeriod)):
		return "the first was past the trusting period"
	case ownSet == nil || trustedSet == nil:
		return "the record lacks their sets"
	case !ownSet.Quorum(signed):
		return "the second lacks a quorum of its own set"
	case adjacent && ownSet != trustedSet:
		return "the second has another set than the first named"
	case !adjacent && !exceeds(trustedSet, signed, client.State.TrustLevel):
		return "too little of the trusted set signed the second"
	}
	return ""
}

func exceeds(set *verify.Set, signed func(verify.Address) bool, level ibctm.Fraction) bool {
	power := new(big.Int).Mul(big.NewInt(set.PowerOf(signed)), new(big.Int).SetUint64(level.Denominator))
	return power.Cmp(new(big.Int).Mul(big.NewInt(set.Total), new(big.Int).SetUint64(level.Numerator))) > 0
}

func (a *auditor) noneSkipsL() {
	for client := range a.allClients() {
		if state, at := provenClient(client.Host.LastProven(client.Key())); state != nil && int64(state.LatestHeight.RevisionHeight) != client.Latest(at) {
			a.failf("%s is at height %d, where the updates that it accepted leave it at %d", client, state.LatestHeight.RevisionHeight, client.Latest(at))
		}
		if client.Of != a.Main {
			continue
		}
		for _, leg := range a.Handoffs() {
			for _, update := range client.Updates {
				from, to, handoff := a.Main.SetAt(update.Trusted+1), a.Set(update.ValidatorsHash), leg.Handoff.Height
				if update.Trusted < handoff && handoff < update.Height && from != nil && to != nil && !from.Overlaps(to) {
					a.failf("%s went from height %d to %d without L = %d", client, update.Trusted, update.Height, handoff)
				}
			}
		}
	}
}

func (a *auditor) headersStayAvailable() {
	if a.LastSwitch() == nil {
		return
	}
	for _, e := range a.Unserved {
		status := a.StatusAt(e.Node, e.At)
		asked := e.Chain == a.Main.ID && !isOfABlock(e.Unserved) && a.Honest(e.Node)
		if asked && status != nil && status.Status.Stage == record.StageReady && e.Unserved.Height <= status.Status.Height && a.mustKeep(e.Unserved.Height) {
			a.failf("%s is ready, but did not serve /%s for height %d: %s", e.Node, e.Unserved.Route, e.Unserved.Height, e.Unserved.Error)
		}
	}
	if a.canBeAsked(a.Main) && !slices.ContainsFunc(a.Manifest.Nodes, a.servesTheCrossing) {
		a.missingf("any honest node serving, after the drain, the headers and sets on both sides of each L")
	}
	for _, node := range a.Manifest.Nodes {
		if node.Chain == a.Main.ID && a.AtTip(node.Name, a.End()) && !a.IsStock(node.Name) && !a.servesTheCrossing(node) && !a.mayLackTheCrossing(node.Name) {
			a.failf("%s is at the tip, and after the drain did not serve the headers and sets on both sides of each L", node.Name)
		}
	}
}

// mayLackTheCrossing reports whether a node at the tip had a reason not to answer the last survey, and lists that.
func (a *auditor) mayLackTheCrossing(node string) bool {
	end := a.End()
	lately := history.Span{From: end.Add(-history.Lately), To: history.Never}
	wasReady := slices.ContainsFunc(a.Statuses[node], func(e record.Entry) bool { return lately.Holds(e.At) && e.Status.Stage == record.StageReady })
	// A node that falls behind for a moment refuses everything meanwhile.
	stumbled := wasReady && slices.ContainsFunc(a.Unserved, func(e record.Entry) bool {
		return e.Node == node && e.At.After(end) && strings.Contains(e.Unserved.Error, "catching up")
	})
	_, slowed := a.Slowed(node, end)
	early := !a.isReady(node, end) && (slowed || !a.AtTip(node, end.Add(-quiet)))
	switch {
	case !a.isReady(node, end) && a.excusedByHalt():
	case stumbled || early || !a.AtWork(node, a.Last) || a.LostItsMachine(node):
		a.caveatf("A node was catching up, or lost, when it was asked for the headers around L.")
	default:
		return false
	}
	return true
}

// archivesAreFilled holds the drain open for a node that is still fetching what 2.7 will ask of it.
func (a *auditor) archivesAreFilled() {
	if a.LastSwitch() == nil || a.Halted(a.Main) {
		return
	}
	for _, node := range a.Manifest.Nodes {
		if node.Chain == a.Main.ID && a.AtTip(node.Name, a.End()) && !a.IsStock(node.Name) && !a.isReady(node.Name, a.End()) {
			a.failf("%s is at the tip, and not yet ready", node.Name)
		}
	}
}

// mustKeep reports whether a header is a handoff's, or within the trusting period of some client.
func (a *auditor) mustKeep(height int64) bool {
	for client := range a.allClients() {
		if client.Of == a.Main && a.Main.SeenAt(height).Add(client.State.TrustingPeriod).After(a.Last) {
			return true
		}
	}
	return slices.ContainsFunc(a.Handoffs(), func(leg *history.Leg) bool { return leg.Handoff.Height == height })
}

func (a *auditor) servesTheCrossing(node record.Node) bool {
	late := func(source history.Source) bool { return source.Node == node.Name && source.At.After(a.End()) }
	servesSet := func(height int64) bool {
		return slices.ContainsFunc(a.Main.SetsSeen, func(seen history.SetSeen) bool {
			return late(seen.Source) && seen.Height == height && seen.Set == a.Main.SeatedAt(height)
		})
	}
	for _, leg := range a.Handoffs() {
		handoff := leg.Handoff
		header := a.Main.Heights[handoff.Height].Claim(handoff.Hash)
		if !slices.ContainsFunc(header.Servers, late) || !servesSet(handoff.Height) || !servesSet(handoff.Height+1) {
			return false
		}
	}
	return a.Honest(node.Name)
}

func (a *auditor) linksCarryPackets() {
	leg := a.LastSwitch()
	for _, link := range a.links {
		if leg == nil || !a.live(link) {
			continue
		}
		for _, client := range a.Main.ClientsOf(link.Peer) {
			if client.Expires().Before(a.End()) {
				a.failf("%s has expired", client)
			}
		}
		if link.Peer == a.Hub { // it has packets only when it has news
			continue
		}
		for _, ends := range [][2]*history.Chain{{a.Main, link.Peer}, {link.Peer, a.Main}} {
			if a.FirstCarried(leg, ends[0], ends[1]).After(link.DrainStart().Add(a.Drain())) {
				a.failf("no packet went from %s to %s after L", ends[0].ID, ends[1].ID)
			}
		}
	}
}
