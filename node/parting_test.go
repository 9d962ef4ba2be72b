package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// payAndStop stops a node while a wallet waits there for its block, and returns what the wallet was told.
func (p *process) payAndStop(account uint64) error {
	told := make(chan error, 1)
	tx := payment(p.t, account)
	go func() {
		res, err := p.BroadcastTxSync(p.t.Context(), tx)
		if err == nil && res.Code != 0 {
			err = fmt.Errorf("code %d: %s", res.Code, res.Log)
		}
		told <- err
	}()
	p.await("hold the payment", func() bool {
		held, err := p.NumUnconfirmedTxs(p.t.Context())
		return len(told) > 0 || err == nil && held.Total > 0
	})
	p.stop()
	return <-told
}

func TestANodeThatIsStoppedAnswersTheWalletsThatAreWaiting(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, follower := nodes[0], nodes[1]
	validator.config.Consensus.TimeoutCommit, follower.config.Consensus.TimeoutCommit = 1500*time.Millisecond, 1500*time.Millisecond
	start(validator)
	for account := range uint64(5) {
		start(follower)
		follower.submit(payment(t, 2*account))
		err := follower.payAndStop(2*account + 1)
		if err == nil {
			return
		}
		require.ErrorContains(t, err, "catching up", "if its block is late, the wallet is told so")
	}
	t.Fatal("the node never waited for a block")
}

func TestANodeTellsLoadBalancersOfItsStopBeforeItRefusesAWallet(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.config.Consensus.TimeoutCommit = 1500 * time.Millisecond
	start(p)
	p.awaitReady(2)
	var wallets sync.WaitGroup
	defer wallets.Wait()
	for account := range uint64(10) {
		wallets.Go(func() {
			time.Sleep(time.Duration(account) * 400 * time.Millisecond) // so that some come at each step of the stop
			if _, err := p.BroadcastTxSync(t.Context(), payment(t, account)); err != nil && strings.Contains(err.Error(), "is stopping") {
				status, err := p.Status(t.Context())
				assert.True(t, err != nil || status.SyncInfo.CatchingUp, "a load balancer would go on sending wallets here")
			}
		})
	}
	p.stop()
	require.NotEmpty(t, p.logLines("let clients move"))
}
