// Package consensus makes CometBFT's rounds of consensus cheaper and shorter, from outside.
//
// It changes when messages come, and nothing about what is voted.
// The safety of consensus does not depend on that, and stock nodes can take part alongside.
package consensus
