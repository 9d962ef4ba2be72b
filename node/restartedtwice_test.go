package node_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/changeover/x/changeover/types"
)

// The witness outlives them all, with the claims of lives that have ended. A block can then give a lease to a dead process.
// Those lives hear no quorum, and claim only because one might be waiting behind the unmodified node.
func TestASetThatRestartsTwiceInOneStallResumesAndEachKeySignsAgain(t *testing.T) {
	nodes := newNetwork(t, 4, 2)
	validators, witness, unmodified := nodes[:4], nodes[4], nodes[5]
	unmodified.kind = stockDaemon
	start(nodes...)
	for _, p := range validators {
		p.awaitSignature(witness)
	}
	witness.awaitReady(witness.status().Height + 4*types.LeaseTerm) // so that each lease can be claimed again
	for _, p := range validators {
		p.kill()
	}
	for _, pair := range [][]*process{validators[:2], validators[2:]} {
		held := witness.unconfirmed()
		start(pair...)
		witness.await("hold two more claims", func() bool { return witness.unconfirmed() >= held+2 })
		for _, p := range pair {
			p.kill()
		}
	}
	unmodified.kill()
	for _, p := range validators { // or they would wait for it
		p.config.P2P.PersistentPeers = strings.TrimSuffix(p.config.P2P.PersistentPeers, fmt.Sprintf("%s@%s,", unmodified.id, unmodified.config.P2P.ListenAddress))
	}
	stalled := witness.status().Height
	start(validators...)
	witness.awaitReady(stalled + 40)
	for _, p := range validators {
		p.awaitSignature(witness)
	}
}

func (p *process) unconfirmed() int {
	res, err := p.NumUnconfirmedTxs(p.t.Context())
	if err != nil {
		return 0
	}
	return res.Total
}
