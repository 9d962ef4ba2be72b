// Package consensus makes CometBFT's rounds of consensus cheaper and shorter, from outside.
//
// It changes when messages come and how long they are waited for, and nothing about what is voted.
// The safety of consensus depends on neither, and stock nodes can take part alongside.
package consensus
