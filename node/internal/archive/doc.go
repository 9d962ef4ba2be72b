// Package archive keeps what linked chains need from a node long after it has pruned the blocks:
// every light block of the last unbonding period, every handoff header for good, and the events
// of packets that may still have to be relayed.
//
// A node that joined from a snapshot fills the archive in backwards from peers that it does not
// trust. Each header vouches for the one before it and for that one's commit, and the chain's own
// state vouches for packets.
//
// CometBFT is not changed. The archive stands at five of its seams:
//
//   - [Archive.Databases] lets the evidence pool see heights that the node never executed;
//   - [Archive.Record] saves each block before the application commits it;
//   - [Archive.Reactor] fills the archive in, prunes it, and serves it to peers;
//   - [Archive.Serve] answers the ordinary RPC routes at pruned heights;
//   - [Archive.MendProposers] corrects its state, if the headers have refuted the order of proposers.
package archive
