package node_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/privval"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/pulse"
)

// falseWitness is a peer with a validator's key, which tells a node that its next block is undecided, whatever that validator has voted for.
type falseWitness struct {
	*pinger
	chainID string
	key     crypto.PrivKey
	victim  *process
}

func (w falseWitness) testify() {
	m := &pulse.Pulse{Validator: crypto.AddressHash(w.key.PubKey().Address()), Time: time.Now().UnixNano(), Height: w.victim.status().Height + 1, Undecided: true}
	var err error
	m.Signature, err = w.key.Sign(fmt.Appendf(nil, "changeover pulse\nchain %q\nvalidator %X\ntime %d\nheight %d\nsteady false\nundecided true\n", w.chainID, m.Validator, m.Time, m.Height))
	require.NoError(w.victim.t, err)
	for _, peer := range comet.Peers(w.Switch) {
		mux.Protocol[*pulse.Pulse]{ID: mux.Pulses, Lane: mux.Urgent}.TrySend(peer, m)
	}
}

// The cut-off validator's own word is true. With the liar's, half of the power says that the chain has stalled, while the liar helps it to go on.
func TestOneLiarAmongFourValidatorsMakesNoNodeCallAnOldStateTheLatest(t *testing.T) {
	nodes := newNetwork(t, 4, 1)
	honest, liar, victim, bridge := nodes[0], nodes[2], nodes[3], nodes[4]
	for p, peers := range map[*process][]*process{honest: {nodes[1], liar}, nodes[1]: {liar}, liar: nil, bridge: {honest}, victim: {bridge}} {
		p.config.P2P.PersistentPeers, p.config.StateSync.RPCServers = "", nil
		for _, peer := range peers {
			p.config.P2P.PersistentPeers += fmt.Sprintf("%s@%s,", peer.id, peer.config.P2P.ListenAddress)
		}
		p.config.Consensus.TimeoutCommit = 3 * time.Second // so that the cut falls between blocks, when the victim is locked on none
	}
	start(nodes...)
	victim.awaitReady(3)
	victim.await("be free to sign", func() bool { return victim.status().Signing.Cause == "" })
	witness := falseWitness{newPinger(true), victim.chainID(), privval.LoadFilePVEmptyState(liar.config.PrivValidatorKeyFile(), "").Key.PrivKey, victim}
	victim.meet(witness.chainID, witness.pinger)
	last := victim.status().Height + 1
	victim.await("have the next block vouched for", func() bool { return victim.status().Vouched >= last })
	bridge.signal(syscall.SIGSTOP)

	var believed bool
	honest.await("go on for six blocks", func() bool {
		witness.testify()
		time.Sleep(300 * time.Millisecond)
		chain := honest.status().Height
		if chain >= victim.status().Height+3 {
			require.False(t, victim.answersAsLatest(), "it calls block %d the latest, and the chain has %d", victim.status().Height, chain)
			believed = believed || victim.status().Stalled
		}
		return chain >= last+6
	})
	require.True(t, believed, "the lie never counted, so the test shows nothing")
}
