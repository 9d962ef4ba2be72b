package stranger

import (
	"fmt"
	"slices"
	"strings"
)

// An attack has exactly one of the four functions, which runs for as long as its raid does.
type attack struct {
	name string
	// A heavy attack takes much of a stranger's time, and needs few identities. Only the first one or two of a band make it.
	heavy bool
	// A flood costs the node in proportion to its rate, and so keeps to the node's turn.
	flood bool
	// A brief attack has a connection to itself, since it would spoil the others' claims or get them dropped.
	brief bool

	asPeer                func(*peerRaid)
	onP2P, onSwarm, onRPC func(*portRaid)
}

// attacks are all that have ever been found. None is to be removed.
var attacks = []*attack{
	{name: "empty-offers", asPeer: offerPartsThatNeverCome},
	{name: "false-step", asPeer: claimAFarStep, brief: true},
	{name: "forged-votes", asPeer: forgeVotes},
	{name: "vote-flood", asPeer: floodVotes},
	{name: "forged-evidence", asPeer: forgeEvidence, brief: true},
	{name: "false-height", asPeer: claimAFarHeight},
	{name: "block-requests", asPeer: askForBlocks, flood: true},
	{name: "false-snapshots", asPeer: offerFalseSnapshots},
	{name: "false-stall", asPeer: claimThatAllAreWaiting},
	{name: "false-addresses", asPeer: spreadFalseAddresses, brief: true},

	{name: "invented-keys", asPeer: inventKeys},
	{name: "crowded-witness", asPeer: crowdTheWitness, brief: true},
	{name: "forged-calls", asPeer: forgeCalls, brief: true},
	{name: "stale-calls", asPeer: replayCalls},
	{name: "forged-receipts", asPeer: forgeReceipts},
	{name: "archive-requests", asPeer: pesterTheArchive, flood: true},
	{name: "false-swarm", asPeer: announceAFalseSwarm},

	{name: "parked-heartbeats", asPeer: parkHeartbeats, heavy: true},
	{name: "sequence-gap", asPeer: strandTransactions, heavy: true, flood: true},
	{name: "forged-heartbeats", asPeer: forgeHeartbeats, flood: true},
	{name: "forged-payments", asPeer: forgePayments, flood: true},
	{name: "rival-payments", asPeer: spendTwice},
	{name: "replayed-payments", asPeer: replayPayments, heavy: true, flood: true},
	{name: "abandoned-inboxes", asPeer: abandonInbox, heavy: true, brief: true},
	{name: "withheld-transactions", asPeer: withholdTransactions},

	{name: "garbage", asPeer: sendGarbage, brief: true},
	{name: "garbled-echoes", asPeer: garbleEchoes, brief: true},
	{name: "unfinished-messages", asPeer: leaveMessagesUnfinished, brief: true},
	{name: "unfinished-handshakes", onP2P: leaveHandshakesUnfinished},

	{name: "swarm-connections", onSwarm: leaveSwarmRequestsUnfinished, flood: true},
	{name: "swarm-unread", onSwarm: leaveDownloadsUnread, flood: true},
	{name: "swarm-holds", onSwarm: askToKeepEverything},

	{name: "rpc-connections", onRPC: leaveCallsUnfinished, flood: true},
	{name: "rpc-unread", onRPC: leaveAnswersUnread, flood: true},
	{name: "rpc-batches", onRPC: sendHugeBatches, flood: true},
	{name: "rpc-queries", onRPC: askCostlyQuestions, flood: true},
	{name: "rpc-broadcasts", onRPC: broadcastJunk, flood: true},
	{name: "rpc-polls", onRPC: pollForNothing, flood: true},
	{name: "rpc-subscriptions", onRPC: takeAllSubscriptions},
}

// Attacks lists the name of every attack.
func Attacks() (names []string) {
	for _, a := range attacks {
		names = append(names, a.name)
	}
	return names
}

// CheckNames reports the first name that is no attack's.
func CheckNames(names []string) error {
	for _, name := range names {
		if !slices.Contains(Attacks(), name) {
			return fmt.Errorf("strangers.attacks: there is no %q; the choices are %s", name, strings.Join(Attacks(), ", "))
		}
	}
	return nil
}
