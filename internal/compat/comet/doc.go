// Package comet is the one way to CometBFT's insides: its consensus, block sync, state, stores and node, and any private field.
// It names all that the node uses of those, and hides what differs between releases. See package cosmos for the names of its files.
//
// Its tests are the contract. Each says what the node relies on, and fails if a release of CometBFT no longer does that.
package comet
