package pool

import (
	"strings"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	sdk "github.com/cosmos/cosmos-sdk/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

// The limits of a home that `init` has made, and of one from before the upgrade, which has CometBFT 0.38's defaults.
var (
	newHome      = Limits{Txs: 100_000, Bytes: 128 << 20, TxBytes: 4 << 20, BlockBytes: 3_000_000}
	existingHome = Limits{Txs: cmtconfig.DefaultMempoolConfig().Size, Bytes: 1 << 30, TxBytes: 1 << 20, BlockBytes: 3_000_000}
)

func largeVote(t *testing.T, from uint64, size int) []byte {
	padded := govtypes.NewMsgVote(people.Address(from), 1, govtypes.OptionYes, strings.Repeat("x", size))
	large, err := ibcclient.Tx{ChainID: larkspurtest.ChainID, AccountNumber: population.AccountNumber(from), Gas: 30_000_000, Msgs: []sdk.Msg{padded}}.Sign(people.Key(from))
	require.NoError(t, err)
	return large
}

// No old validator takes these votes, or so what follows them. None of it pays before the handoff.
func TestWhatWaitsBehindLargeTransactionsCannotFillANewHomesPool(t *testing.T) {
	limits := newHome
	limits.Txs = 40
	c := newChain(t, limits)
	for from := uint64(10); from < 14; from++ {
		c.submit(largeVote(t, from, existingHome.TxBytes))
		for sequence := range uint64(10) {
			_ = c.hear(pay(t, from, 1+sequence), inFull)
		}
	}
	c.submit(pay(t, 1, 0))
}

func TestAStrangersLargeTransactionDoesNotPartTwoFastNodes(t *testing.T) {
	for name, limits := range map[string]Limits{"control: both homes are new": newHome, "one home is from before the upgrade": existingHome} {
		t.Run(name, func(t *testing.T) {
			ours, theirs := newMemberWith(t, newHome), newMemberWith(t, limits)
			connect(ours.Switch, theirs.Switch)
			ours.submit(largeVote(t, 2, 2<<20))
			time.Sleep(200 * time.Millisecond)
			ours.submit(pay(t, 1, 0))
			require.Eventually(t, func() bool { return theirs.holds(IDOf(pay(t, 1, 0))) || theirs.Switch.Peers().Size() == 0 }, patience, time.Millisecond)
			require.Equal(t, 1, theirs.Switch.Peers().Size(), "the peer hung up, and votes and blocks go by the same connection")
		})
	}
}

// A public node lists a validator or its sentry, which need not list it in turn.
func TestAnOfferThatWasDroppedUnreadIsMadeAgain(t *testing.T) {
	for name, listedInTurn := range map[string]bool{"control: each lists the other": true, "the validator does not list the entry": false} {
		t.Run(name, func(t *testing.T) {
			entry, validator := newMemberWith(t, newHome), newMemberWith(t, existingHome)
			if !listedInTurn {
				validator.unlisted.Store(entry.Switch.NodeInfo().ID(), true)
			}
			validator.behind.Store(true)
			connect(entry.Switch, validator.Switch)

			// This stands for a backlog or a burst, which has used up what a stranger may say. The validator does not hear of the payment.
			validator.mu.Lock()
			allowance := validator.peers[0].allowance
			validator.mu.Unlock()
			require.True(t, allowance.ReserveN(time.Now(), allowance.Burst()).OK())
			require.True(t, allowance.ReserveN(time.Now(), strangerRate).OK())
			validator.behind.Store(false)
			dropped, later := pay(t, 1, 0), pay(t, 2, 0)
			entry.submit(dropped)

			time.Sleep(2 * time.Second)
			entry.submit(later)
			require.Eventually(t, func() bool { return validator.holds(IDOf(later)) }, patience, time.Millisecond)
			require.Eventually(t, func() bool {
				entry.commit()
				return validator.holds(IDOf(dropped))
			}, patience, 10*time.Millisecond)
		})
	}
}
