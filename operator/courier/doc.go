// Package courier keeps a chain connected while it changes hands.
//
// On every linked chain it keeps each named light client of the chain able to skip
// to the tip: across a handoff, after later churn, and before expiry. It does the same for the
// chain's own clients of its counterparties. For the provider it also carries the proofs that the
// changeover module waits for, the provider channel's handshake and packets, the provider's share
// of rewards, and evidence against the provider's validators. If the chain follows the provider, it
// proves its set and its validators' opt-ins instead, and reports a fork of it.
//
// It is also every link's relayer of last resort: within a daily budget, it rescues the packets,
// acknowledgements and timeouts that relayers have left waiting.
//
// A courier is not trusted, since both ends verify all that it brings. It keeps nothing on
// disk but what it has spent: each round it reads what the chains still lack. So it may be
// killed at any moment, and any number may run.
package courier
