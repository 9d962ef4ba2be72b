package node_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/nodehooks"
	"example.org/changeover/internal/testport"
	"example.org/changeover/internal/testsigner"
	"example.org/changeover/node/internal/signer"
	"example.org/changeover/x/changeover/types"
)

var twinRuns = flag.Int("twin-runs", 4, "how many times one node takes a key over from another, in each test of twins")

func init() {
	daemons["tapped"] = nodehooks.Hooks{
		WrapSigner: func(s cmttypes.PrivValidator) cmttypes.PrivValidator { return tapped{s} },
		Reactors: func(n *comet.Node) map[string]p2p.Reactor {
			self := privval.LoadFilePVEmptyState(n.Config().PrivValidatorKeyFile(), "").GetAddress()
			return map[string]p2p.Reactor{"CONSENSUS": farFromItsTwin{comet.Reactor(n.Switch(), "CONSENSUS").(consensusReactor), self}}
		},
	}
}

// farFromItsTwin gets the other node's votes a second late, so that it is asked to vote before they have reached it.
type farFromItsTwin struct {
	consensusReactor
	self []byte
}

func (r farFromItsTwin) Receive(e p2p.Envelope) {
	if message, ok := e.Message.(*cmtconsensus.Vote); ok && slices.Equal(message.Vote.GetValidatorAddress(), r.self) {
		time.AfterFunc(time.Second, func() { r.consensusReactor.Receive(e) })
		return
	}
	r.consensusReactor.Receive(e)
}

// isPaid is false of the claim to its key's lease that each validator sends after a start.
func isPaid(tx []byte) bool { return !types.IsHeartbeatTx(tx) }

// tapped notes in the node's home the height of each vote that it signs, whether or not anyone else sees that.
type tapped struct{ cmttypes.PrivValidator }

func (s tapped) SignVote(chainID string, vote *cmtproto.Vote) error {
	if err := s.PrivValidator.SignVote(chainID, vote); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(os.Args[slices.Index(os.Args, "--home")+1], "votes"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = fmt.Fprintf(file, "%012d\n", vote.Height)
	return err
}

func (p *process) votedAt() []string {
	text, _ := os.ReadFile(p.path("votes"))
	return strings.Fields(string(text))
}

// connectSigner gives a node that is about to start a remote signer of its own, with the memory of any before. CometBFT's does not dial again after a kill.
func (p *process) connectSigner() (stop func()) {
	p.config.PrivValidatorListenAddr = "tcp://" + testport.Reserve(p.t)
	load, state := privval.LoadFilePV, p.path("signer.json")
	if _, err := os.Stat(state); err != nil {
		load = privval.LoadFilePVEmptyState
	}
	key := load(p.config.PrivValidatorKeyFile(), state)
	dial := privval.DialTCPFn(p.config.PrivValidatorListenAddr, patience, key.Key.PrivKey)
	endpoint := privval.NewSignerDialerEndpoint(log.NewNopLogger(), dial, privval.SignerDialerEndpointConnRetries(1<<30), privval.SignerDialerEndpointTimeoutReadWrite(patience))
	server := testsigner.NewServer(endpoint, "larkspur-1", key)
	require.NoError(p.t, server.Start())
	stop = func() { _ = server.Stop() }
	p.t.Cleanup(stop)
	return stop
}

// The chain has three other validators, and so keeps moving. Two votes at one height are not always evidence, but none may be signed.
func TestTwoNodesWithOneKeyNeverVoteAtOneHeightOfAMovingChain(t *testing.T) {
	t.Parallel()
	t.Run("keys on the nodes", func(t *testing.T) { takeTurns(t, false) })
	t.Run("a remote signer each", func(t *testing.T) { takeTurns(t, true) })
}

func takeTurns(t *testing.T, remote bool) {
	t.Helper()
	nodes := newNetwork(t, 4, 1)
	witness, working, spare := nodes[0], nodes[3], nodes[4]
	key, err := os.ReadFile(working.config.PrivValidatorKeyFile())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(spare.config.PrivValidatorKeyFile(), key, 0o600))
	t.Cleanup(func() {
		for _, p := range nodes[3:] {
			if t.Failed() {
				t.Logf("what the guard of %s said:\n%s", p.rpc, p.logLines("module=guard", "module=privval"))
			}
		}
	})
	stopSigner := map[*process]func(){working: func() {}, spare: func() {}}
	restart := func(twins ...*process) {
		for _, p := range twins {
			p.kill()
			stopSigner[p]()
			if p.kind = "tapped"; remote {
				stopSigner[p] = p.connectSigner()
			}
		}
		start(twins...)
	}
	pass := func(blocks int64) { witness.awaitReady(witness.status().Height + blocks) }
	// awaitVoter returns, once both are level, the one that votes and the other.
	awaitVoter := func(a, b *process) (voter, silent *process) {
		tip := witness.status().Height
		a.awaitReady(tip)
		b.awaitReady(tip)
		votesOfA, votesOfB := len(a.votedAt()), len(b.votedAt())
		a.await("see a vote of its key", func() bool { return len(a.votedAt()) > votesOfA+4 || len(b.votedAt()) > votesOfB+4 })
		if len(a.votedAt()) > votesOfA+4 {
			return a, b
		}
		return b, a
	}
	start(nodes[:3]...)
	restart(working)
	working.await("vote", func() bool { return len(working.votedAt()) > 6 })

	random := rand.New(rand.NewPCG(49, 0))
	for run := range *twinRuns {
		switch run % 4 {
		case 0, 1: // it hangs, and comes back when the spare has voted once. The spare is started for that, or was running.
			working.signal(syscall.SIGSTOP)
			votes := len(spare.votedAt())
			if run%4 == 0 {
				restart(spare)
			}
			spare.await("take over", func() bool { return len(spare.votedAt()) > votes })
			working.signal(syscall.SIGCONT)
		case 2: // it comes back in the midst of the takeover
			working.signal(syscall.SIGSTOP)
			pass(4 + random.Int64N(6))
			working.signal(syscall.SIGCONT)
		case 3: // both start at once
			restart(working, spare)
		}
		working, spare = awaitVoter(working, spare)
		others := spare.votedAt()
		shared := slices.DeleteFunc(working.votedAt(), func(height string) bool { return !slices.Contains(others, height) })
		require.Empty(t, shared, "both voted at these heights, in run %d", run)
	}

	votes := len(spare.votedAt())
	pass(40)
	require.Len(t, spare.votedAt(), votes, "they still take the key from each other")
	working.awaitSignature(witness)
}

// The chain needs the key, and its holder hangs. Every vote that either home signs is compared, in whichever round.
func TestAStandbySignsNothingInAStallUntilItIsOverridden(t *testing.T) {
	nodes := newNetwork(t, 4, 1)
	witness, holder, standby := nodes[0], nodes[3], nodes[4]
	key, err := os.ReadFile(holder.config.PrivValidatorKeyFile())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(standby.config.PrivValidatorKeyFile(), key, 0o600))
	holder.kind, standby.kind = "tapped", "tapped"
	start(nodes[:4]...)
	holder.awaitLease()
	start(standby)
	standby.awaitReady(witness.status().Height + 3)

	nodes[1].kill()
	holder.awaitSignature(witness)
	holder.signal(syscall.SIGSTOP)
	time.Sleep(20 * time.Second) // longer than any guard listens
	standby.await("refuse or vote", func() bool { return standby.status().Signing.Cause == "no_lease" || len(standby.votedAt()) > 0 })
	holder.signal(syscall.SIGCONT)
	holder.awaitSignature(witness)
	require.Empty(t, standby.votedAt())

	holder.kill()
	time.Sleep(2 * time.Second) // for its last votes to arrive
	standby.await("take the override", func() bool {
		return signer.Override(t.Context(), standby.config, standby.status().Signing.Override) == nil
	})
	standby.awaitSignature(witness)
}

func (p *process) awaitLease() {
	address := privval.LoadFilePVEmptyState(p.config.PrivValidatorKeyFile(), "").GetAddress()
	p.await("have a lease", func() bool {
		res, err := p.ABCIQuery(p.t.Context(), "/store/"+types.StoreKey+"/key", append([]byte{types.LeasesPrefix}, address...))
		return err == nil && len(res.Response.Value) > 0
	})
}

// One of four is down, so the chain waits for the one that moves.
func TestAHomeThatMovesAfterACleanStopEndsAStall(t *testing.T) {
	nodes := newNetwork(t, 4, 0)
	witness, mover, disk := nodes[0], nodes[1], t.TempDir()
	start(nodes[:3]...)
	mover.awaitLease()
	witness.awaitReady(witness.status().Height + 12)
	mover.stop()
	require.NoError(t, os.CopyFS(disk, os.DirFS(mover.config.RootDir)))
	mover.config.SetRoot(disk)
	start(mover)
	mover.awaitSignature(witness)
}
