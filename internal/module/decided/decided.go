// Package decided applies the block at which an upgrade stopped a node, where the new release of CometBFT would refuse its time.
//
// CometBFT 0.38.27 changed the median that dates a block, and 0.39.4 has only the older one. The two differ when the
// powers that signed split evenly, as a list's equal powers do. The block was verified before it was stored.
package decided
