package node_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	cmtmath "github.com/cometbft/cometbft/libs/math"
	"github.com/cometbft/cometbft/privval"
	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur/larkspurtest"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/testing/testsigner"
	"example.org/changeover/x/changeover/types"
)

// These nodes run the SDK's own start, with package daemon.

func stockStart(nodes ...*process) {
	for _, p := range nodes {
		p.kind = sendingDaemon
	}
}

func (p *process) height() int64 {
	ctx, cancel := context.WithTimeout(p.t.Context(), 10*time.Second)
	defer cancel()
	info, err := p.ABCIInfo(ctx)
	if err != nil {
		return 0
	}
	return info.Response.LastBlockHeight
}

func (p *process) awaitHeight(height int64) {
	p.t.Helper()
	p.await(fmt.Sprint("reach height ", height), func() bool { return p.height() >= height })
}

func (p *process) awaitSwitch() (handoff int64) {
	p.t.Helper()
	p.await("see the new set commit a block", func() bool { return p.changeoverStatus().Changeover.Phase == types.PhaseSwitched })
	return p.changeoverStatus().Changeover.HandoffHeight
}

// signStrictly serves the key from a signer with tmkms's rules.
func (p *process) signStrictly() (_ *testsigner.Strict, stop func()) {
	address := testport.Reserve(p.t)
	p.config.PrivValidatorListenAddr = "tcp://" + address
	signer := &testsigner.Strict{ChainID: larkspurtest.ChainID, Key: privval.LoadFilePVEmptyState(p.config.PrivValidatorKeyFile(), "").Key.PrivKey}
	return signer, signer.Dial(p.t, address)
}

// Every member of each set is needed. Of the two remote signers, one has never signed, and the other is voting all the while.
func TestAChainChangesHandsOnTheSDKsOwnStart(t *testing.T) {
	nodes := newNetwork(t, 2, 2)
	old, shared, local, remote := nodes[0], nodes[1], nodes[2], nodes[3]
	beginWithAPlan(t, nodes, 2, []types.ListedValidator{shared.listing(10), local.listing(10), remote.listing(10)}, types.Rules{})
	stockStart(nodes...)
	voting, _ := shared.signStrictly()
	fresh, _ := remote.signStrictly()
	start(nodes...)

	old.awaitLog("This validator may leave")
	said, err := old.command("leave")
	require.NoError(t, err, said)
	require.Contains(t, said, "The new set has committed a block")
	old.stop()
	local.awaitHeight(local.awaitSwitch() + 10)
	local.save(payment(t, 1))
	require.Empty(t, voting.Refusals())
	require.Empty(t, fresh.Refusals())
}

func TestAStockNodeThatWouldNotSignSendsNoHeartbeat(t *testing.T) {
	nodes := newNetwork(t, 1, 3)
	old, fit, ahead, signerless := nodes[0], nodes[1], nodes[2], nodes[3]
	beginWithAPlan(t, nodes, 1, []types.ListedValidator{fit.listing(1), ahead.listing(1), signerless.listing(1), nobody(10)}, types.Rules{HeartbeatLife: 5 * time.Second})
	stockStart(nodes...)
	require.NoError(t, os.WriteFile(ahead.config.PrivValidatorStateFile(), []byte(`{"height": "5000000", "round": 0, "step": 0}`), 0o600))
	_, stopSigner := signerless.signStrictly()
	old.config.Consensus.TimeoutCommit = 300 * time.Millisecond // a stock node gains on a validator only by waiting less than it does
	start(nodes...)
	// A node that falls behind is rightly not counted for a while, so each step waits for exactly those who should be.
	awaitReady := func(what string, wanted ...*process) {
		old.await(what, func() bool {
			ready := map[string]bool{}
			for _, member := range old.changeoverStatus().Next {
				if member.Ready {
					ready[member.Address] = true
				}
			}
			require.NotContains(t, ready, ahead.consAddress().String())
			return len(ready) == len(wanted) && !slices.ContainsFunc(wanted, func(p *process) bool { return !ready[p.consAddress().String()] })
		})
	}
	awaitReady("count the two that would sign", fit, signerless)
	stopSigner()
	ahead.awaitLog("so the key would not sign")
	awaitReady("count only the one that still would", fit)
}

func TestAStockValidatorThatIsNeededSignsUntilItIsShed(t *testing.T) {
	t.Parallel()
	leave := func(p *process) {
		said, err := p.command("leave")
		require.NoError(p.t, err, said)
		require.Contains(p.t, said, "The chain has its notice")
		p.kill()
	}
	for name, c := range map[string]struct {
		setUp func(*process)
		stop  func(*process)
	}{
		"SIGTERM":                       {func(p *process) { stockStart(p) }, (*process).stop},
		"SIGTERM, with a remote signer": {func(p *process) { stockStart(p); p.signStrictly() }, (*process).stop},
		"leave":                         {func(p *process) { stockStart(p) }, leave},
		"leave, on our own node":        {func(*process) {}, leave},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 3, 0)
			witness, leaver := nodes[0], nodes[2]
			beginWithAPlan(t, nodes, 3, []types.ListedValidator{nobody(1)}, types.Rules{})
			stockStart(nodes[:2]...)
			c.setUp(leaver)
			start(nodes...)
			witness.awaitHeight(15)

			c.stop(leaver)
			witness.awaitHeight(witness.height() + 4)
			require.True(t, witness.seesShed(leaver))
			start(leaver)
			witness.await("seat it again", func() bool { return !witness.seesShed(leaver) })
			witness.awaitHeight(witness.height() + 4) // which needs all three
		})
	}
}

// The heir is frozen before the swap, while the chain still counts its heartbeat. So L is on the old validator's disk alone.
func TestAnOutgoingStockValidatorStaysUntilTheNewSetHasItsLastBlock(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	old, heir := nodes[0], nodes[1]
	beginWithAPlan(t, nodes, 1, []types.ListedValidator{heir.listing(10)}, types.Rules{})
	stockStart(nodes...)
	old.kind, old.config.Consensus.TimeoutCommit = pausingStockDaemon, time.Second
	start(nodes...)
	handoff := old.duringTheSwap(func() { heir.signal(syscall.SIGSTOP) })
	old.awaitHeight(handoff)
	old.signal(syscall.SIGTERM)
	old.awaitLog("Staying until the new set has committed a block")
	require.Equal(t, handoff, old.height())

	heir.signal(syscall.SIGCONT)
	heir.awaitHeight(handoff + 3)
	old.awaitCleanExit()
}

// Our nodes gossip transactions to a peer that has no state yet, and any client can send it one.
func TestAStockNodeThatIsSentATransactionDuringStateSyncJoins(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	stockStart(nodes...)
	validator.config.Consensus.TimeoutCommit, validator.snapshotEvery = 300*time.Millisecond, 20
	start(validator)
	validator.awaitHeight(23)
	joiner.trust(validator)
	joiner.config.StateSync.DiscoveryTime = 5 * time.Second
	start(joiner)
	joiner.await("refuse a payment", func() bool {
		res, err := joiner.BroadcastTxSync(t.Context(), payment(t, 1))
		return err == nil && res.Code != 0
	})
	joiner.awaitHeight(validator.height())
	joiner.await("catch up", func() bool {
		status, err := joiner.Status(t.Context())
		return err == nil && !status.SyncInfo.CatchingUp
	})
	joiner.save(payment(t, 1))
}

// A block takes two payments, so the backlog is many times a heartbeat's life, and clients fill each place as it comes free.
func TestHeartbeatsGetThroughStockMempoolsThatAreFull(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	old, sentry, heir := nodes[0], nodes[1], nodes[2]
	beginWithAPlan(t, nodes, 1, []types.ListedValidator{heir.listing(10)}, types.Rules{HeartbeatLife: 3 * time.Second})
	limitBlocksTo(t, nodes, 2)
	stockStart(nodes...)
	for _, p := range nodes {
		p.config.Mempool.Size, p.config.Consensus.TimeoutCommit = 80, 300*time.Millisecond
	}
	old.config.P2P.PersistentPeers = ""
	heir.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", sentry.id, sentry.config.P2P.ListenAddress)
	start(old, sentry)
	sentry.awaitHeight(2)

	flooding, stop := context.WithCancel(t.Context())
	full := make(chan struct{})
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	flood.Go(func() {
		isFull := sync.OnceFunc(func() { close(full) })
		for n := uint64(0); flooding.Err() == nil; {
			switch res, err := sentry.BroadcastTxSync(flooding, nthPayment(t, n)); {
			case err == nil && res.Code == 0:
				n++
			case err == nil && strings.Contains(res.Log, "mempool is full"), err != nil && strings.Contains(err.Error(), "mempool is full"):
				isFull()
				time.Sleep(2 * time.Millisecond)
			}
		}
	})
	<-full
	start(heir)
	handoff := old.awaitSwitch()
	for height := handoff - 5; height <= handoff; height++ {
		block, err := old.Block(t.Context(), &height)
		require.NoError(t, err)
		require.NotEmpty(t, block.Block.Txs, "the flood had ended")
	}
}

// nthPayment goes round the accounts.
func nthPayment(t *testing.T, n uint64) cmttypes.Tx {
	const accounts = 90
	from := 1 + n%accounts
	return larkspurtest.Tx(t, people, from, n/accounts, &records.MsgPay{
		Sender: people.Address(from).String(), Recipient: people.Address(0).String(), Amount: ulark(1)[0],
	})
}

func limitBlocksTo(t *testing.T, nodes []*process, payments int64) {
	var tx txtypes.Tx
	require.NoError(t, tx.Unmarshal(nthPayment(t, 0)))
	genesis, err := genutiltypes.AppGenesisFromFile(nodes[0].config.GenesisFile())
	require.NoError(t, err)
	genesis.Consensus.Params.Block.MaxGas = payments * int64(tx.AuthInfo.Fee.GasLimit)
	for _, p := range nodes {
		require.NoError(t, genesis.SaveAs(p.config.GenesisFile()))
	}
}

// The heir has pruned the handoff, and the old validator has gone.
func TestALateClientCrossesAHandoffThatEveryStockNodeHasPruned(t *testing.T) {
	crossAPrunedHandoff(t, true)
}

func TestALateClientCrossesAPrunedHandoffAtWhichNoCourierRan(t *testing.T) {
	if !knownbug.Open(t, "B115", "without one that is pruned") {
		crossAPrunedHandoff(t, false)
	}
}

func crossAPrunedHandoff(t *testing.T, courier bool) {
	nodes := newNetwork(t, 1, 1)
	old, heir := nodes[0], nodes[1]
	beginWithAPlan(t, nodes, 1, []types.ListedValidator{heir.listing(10)}, types.Rules{})
	stockStart(nodes...)
	heir.keepBlocks, heir.snapshotEvery = 50, 50
	old.config.Consensus.TimeoutCommit = 500 * time.Millisecond // or on a busy host it outruns the heir, and the gate rightly stays shut
	start(nodes...)
	handoff := heir.awaitSwitch()
	first, err := old.Header(t.Context(), new(int64(1)))
	require.NoError(t, err)
	last, err := old.Commit(t.Context(), &handoff)
	require.NoError(t, err)
	old.stop()
	if courier {
		heir.save(larkspurtest.Tx(t, people, 1, 0, must(types.NewMsgKeepHandoff(people.Address(1).String(), &last.SignedHeader))))
	}
	heir.await("prune the handoff", func() bool {
		_, err := heir.Validators(t.Context(), new(handoff+1), nil, nil)
		return err != nil && strings.Contains(err.Error(), "is not available")
	})

	chain, err := ibcclient.Dial(larkspurtest.ChainID, "http://"+heir.rpc)
	require.NoError(t, err)
	trust := ibcclient.Trust{Height: 1, Level: cmtmath.Fraction{Numerator: 2, Denominator: 3}}
	trust.Next, err = chain.Validators(t.Context(), 2, first.Header.NextValidatorsHash)
	require.NoError(t, err)
	tip, err := chain.Tip(t.Context())
	require.NoError(t, err)
	require.False(t, trust.Reaches(tip))
	path, err := ibcclient.FindPath(t.Context(), chain, trust, tip, ibcclient.Bisect)
	require.NoError(t, err)
	require.Len(t, path, 2)
	require.Equal(t, trust.Next.Hash(), must(chain.RecordedValidators(t.Context(), 2)).Hash())

	kept, err := chain.LightBlock(t.Context(), handoff)
	require.NoError(t, err)
	require.Equal(t, last.Hash(), kept.Hash())
	require.True(t, trust.Reaches(kept))
	trust.Height = handoff
	trust.Next, err = chain.Validators(t.Context(), handoff+1, kept.NextValidatorsHash)
	require.NoError(t, err)
	require.True(t, trust.Reaches(tip))
}

// The SDK checks a transaction against the empty state, and its inter-block cache keeps what it read there across the restore.
func TestAnUnmodifiedNodeJoinsByStateSyncWhileOurNodeHasTransactions(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	joiner.kind = stockDaemon
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte("[changeover]\nstore = 'iavl'\nswarm-port = 0\n"), 0o600))
	validator.config.Consensus.TimeoutCommit, validator.snapshotEvery = 300*time.Millisecond, 20
	start(validator)
	validator.awaitReady(23)
	joiner.trust(validator)
	joiner.config.StateSync.DiscoveryTime = 5 * time.Second
	start(joiner)
	next := uint64(1)
	joiner.await("catch up", func() bool {
		if next < 60 {
			validator.submit(payment(t, next))
			next++
		}
		status, err := joiner.Status(t.Context())
		return err == nil && !status.SyncInfo.CatchingUp
	})
	joiner.awaitHeight(validator.status().Height + 2)
}
