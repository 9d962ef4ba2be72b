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
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/testing/testsigner"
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
// Each node has a remote signer of its own, so only the lease keeps them apart.
func TestTwoNodesWithOneKeyNeverVoteAtOneHeightOfAMovingChain(t *testing.T) {
	nodes := newNetwork(t, 4, 1)
	witness, working, spare := nodes[0], nodes[3], nodes[4]
	spare.copyKeyOf(working)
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
			stopSigner[p] = p.connectSigner()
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
		require.Empty(t, heightsOfBoth(working, spare), "both voted at these heights, in run %d", run)
	}

	votes := len(spare.votedAt())
	pass(40)
	require.Len(t, spare.votedAt(), votes, "they still take the key from each other")
	working.awaitSignature(witness)
}

// copyKeyOf has both nodes note their votes.
func (p *process) copyKeyOf(holder *process) {
	key, err := os.ReadFile(holder.config.PrivValidatorKeyFile())
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(p.config.PrivValidatorKeyFile(), key, 0o600))
	p.kind, holder.kind = "tapped", "tapped"
}

func heightsOfBoth(one, other *process) []string {
	others := other.votedAt()
	return slices.DeleteFunc(one.votedAt(), func(height string) bool { return !slices.Contains(others, height) })
}

// awaitKeyInUse waits for the node to exit with the status that deploy/node.service does not restart, and to name the way out.
func (p *process) awaitKeyInUse() {
	p.t.Helper()
	select {
	case err := <-p.exited:
		require.Error(p.t, err)
	case <-time.After(patience):
		p.t.Fatalf("%s runs on beside the node that has its key: %+v", p.rpc, p.status())
	}
	status := p.cmd.ProcessState.ExitCode()
	p.cmd = nil // or else a failure below would wait for it to exit again
	unit, err := os.ReadFile("../deploy/node.service")
	require.NoError(p.t, err)
	require.Contains(p.t, string(unit), fmt.Sprintf("\nRestartPreventExitStatus=%d\n", status))
	require.NotEmpty(p.t, p.logLines(fmt.Sprintf("take-key --home '%s'", p.config.RootDir)))
	require.NoError(p.t, os.Remove(p.path("log")))
}

func (p *process) startTakingKey() {
	said, err := p.command("take-key")
	require.NoError(p.t, err, said)
	start(p)
}

// The chain has three other validators, and so keeps moving.
func TestALocalKeyMovesOnlyByCommandAndNeverVotesTwiceAtOneHeight(t *testing.T) {
	nodes := newNetwork(t, 4, 1)
	witness, holder, spare := nodes[0], nodes[3], nodes[4]
	spare.copyKeyOf(holder)
	start(nodes[:4]...)
	holder.awaitLease()
	start(spare)
	spare.awaitKeyInUse()
	said, err := holder.command("take-key")
	require.Error(t, err)
	require.Contains(t, said, "stop it first")

	holder.signal(syscall.SIGSTOP)
	start(spare) // as a supervisor would
	spare.awaitKeyInUse()
	require.Empty(t, spare.votedAt())

	for range 2 { // there and back, though the holder only hangs
		holder.signal(syscall.SIGSTOP)
		witness.awaitReady(witness.status().Height + 2)
		spare.startTakingKey()
		spare.awaitSignature(witness)
		holder.signal(syscall.SIGCONT)
		holder.awaitKeyInUse()
		require.Empty(t, heightsOfBoth(holder, spare))
		holder, spare = spare, holder
	}

	holder.kill() // its data is lost, and the blocks that it replays have the other's lease
	require.NoError(t, os.RemoveAll(holder.path("data")))
	start(holder)
	holder.awaitSignature(witness)
}

// The chain needs the key, and its holder hangs. Every vote that either home signs is compared, in whichever round.
func TestASecondHomeSignsNothingInAStallUntilItTakesTheKey(t *testing.T) {
	nodes := newNetwork(t, 4, 1)
	witness, holder, spare := nodes[0], nodes[3], nodes[4]
	spare.copyKeyOf(holder)
	start(nodes[:4]...)
	holder.awaitLease()

	nodes[1].kill()
	holder.awaitSignature(witness)
	holder.signal(syscall.SIGSTOP)
	start(spare)
	spare.awaitKeyInUse()
	holder.signal(syscall.SIGCONT)
	holder.awaitSignature(witness)
	require.Empty(t, spare.votedAt())

	holder.kill()
	spare.startTakingKey()
	spare.awaitSignature(witness)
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
