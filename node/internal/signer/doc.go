// Package signer keeps a validator's key from signing twice: after its node has lost its disk or been restored from an old copy, or beside a second node.
//
// A sign state is lost or rolled back together with the rest of the disk, and nothing local can tell. So after
// every start the guard withholds signatures until one of two things is so:
//
//   - A block has given this process the key's lease (lease.go). No earlier life of the
//     node can have reached the heights that follow, and no other node will sign there.
//   - The chain seems to be waiting for it: more than two-thirds of the power answers a quorum probe at its height (probe.go),
//     no peer or server proves a later block (proven.go), and no node shows a signature by the key that its sign state lacks.
//
// The second is open to another home only if it shares the holder's signer (sharedsigner.go). One with a local key stops (takekey.go). After a long absence it also takes a third of the
// power that stayed (absence.go). A copy of the last signatures, kept beside the key, counts as one more node (backup.go), and so does the machine's memory (machine.go). Every signature passes rule.go.
//
// A node that is shown such a signature, or whose home cannot show all of the key's past (history.go), has lost its sign state. It never signs at or below that position. It signs at the undecided
// height only if less than a third of the power has lost its own too, and over two-thirds have noted on disk who has (loststate.go).
// The guard also keeps the key's lock, which consensus has only from its log (lock.go).
//
// Calls and signatures are kept and passed on only if a known validator signed them, so an untrusted peer can neither crowd them out nor invent
// them. Where no probe can pass, as behind sentries that run stock CometBFT, the node goes by the heights of its configured peers.
// The arguments and their limits are in journal/signing-guard.md, journal/signed-roll-call.md and journal/leases.md.
//
// The policy and all that it holds are pure. Guard, the reactor and chain.go connect them to CometBFT.
package signer
