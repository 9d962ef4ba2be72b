// Package handoff holds the rules by which a chain passes from one validator
// set to another. It is pure: no SDK, no I/O and no clock, and every threshold
// is an exact comparison of integers.
//
// Three heights matter. At H the application returns the swap, and there is no
// way back. L = H+1 is the handoff block, the last that the old set signs. The
// new set signs from L+1.
//
// Once a block, the caller gathers a [View] and calls [Progress.Advance]. While
// the old set makes blocks, waiting costs users nothing, so every doubt is
// settled by waiting.
package handoff
