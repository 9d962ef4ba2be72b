// Package handoff holds the rules by which a chain passes from one validator
// set to another. It is pure: no SDK, no I/O and no clock, and every threshold
// is an exact comparison of integers.
//
// Governance approves a plan, which names the source of the new set. Each new
// validator sends heartbeats once it has caught up, and is ready while one counts.
// The gate opens when enough of the new voting power is ready. Meanwhile old
// validators who give notice can be shed: left out of the set, so that it keeps a quorum.
//
// Three heights matter. At H the application returns the swap, which is the validator
// updates that replace the old set, and there is no way back. L = H+1 is the handoff
// block, the last that the old set signs. The new set signs from L+1.
//
// Once a block, the caller gathers a [View] and calls [Progress.Advance]. While
// the old set makes blocks, waiting costs users nothing, so every doubt is
// settled by waiting.
//
// Read gate.go first, and then phase.go. docs/how-it-works.md tells the story, and README.md has every rule.
// overlap.go keeps the old set signing for a while, for the sake of light clients.
// Package following stands apart: it moves the seats of a chain that follows another.
package handoff
