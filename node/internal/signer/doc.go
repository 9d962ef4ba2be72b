// Package signer keeps a validator from signing twice after it has lost its disk
// or been restored from an old copy.
//
// A signer remembers what it last signed, but that memory is lost or rolled
// back together with the rest of the disk, and nothing local can tell. So after
// every start the guard withholds signatures until one of two things is so:
//
//   - The chain has made a block since the start. No earlier life of this node
//     can have reached the heights that follow.
//   - The chain seems to be waiting for us: more than two-thirds of the power
//     answers a roll call at our height, and no node can show a signature by our
//     key that we don't remember.
//
// A copy of the last signatures, kept beside the key, counts as one more node.
// The commit below them is kept too, since the key can no longer vote there.
//
// A node that is shown such a signature has forgotten. It never signs at or
// below that position, and signs at the undecided height only if less than a
// third of the power has forgotten with it, and over two-thirds have noted on disk who has. One whose sign state backup shows all that
// it signed, and no precommit at that height, is not counted among them.
//
// The guard also keeps the key's lock, which consensus has only from its log, and that
// the key may have lost one. Both outlast a restart, a repair and the loss of the data.
//
// Calls and signatures are kept and passed on only if a known validator signed
// them, so a stranger can neither crowd them out nor invent them. Where the
// roll call can't pass, as behind sentries that run stock CometBFT, the node
// goes by the heights of the peers that it chose. The arguments and their limits
// are in journal/signing-guard.md and journal/signed-roll-call.md.
//
// The policy, the roll call table, the witness and the record of signatures are pure. Guard, the reactor,
// its links and chain.go connect them to CometBFT.
package signer
