package node_test

import (
	"regexp"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

// transfer is the first of an account, and pays no fee.
func transfer(t *testing.T, from, to uint64, amount int64) []byte {
	return larkspurtest.Tx(t, people, from, 0, banktypes.NewMsgSend(people.Address(from), people.Address(to), sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, amount)}))
}

// awaitLoneVote returns once a validator has no peer, and is past the step in which it might propose.
func (p *process) awaitLoneVote() {
	p.t.Helper()
	voting := regexp.MustCompile(`"height/round/step": ?"\d+/\d+/[46]"`) // prevote or precommit, with no timeout running
	p.await("vote alone", func() bool {
		if info, err := p.NetInfo(p.t.Context()); err != nil || info.NPeers > 0 {
			return false
		}
		state, err := p.ConsensusState(p.t.Context())
		return err == nil && voting.Match(state.RoundState)
	})
}

func TestAPeerCannotReviveWhatFailedBeforeANodeStarted(t *testing.T) {
	onEveryKind(t, 2, 0, func(t *testing.T, nodes []*process) {
		validator, absent, unfunded := nodes[0], nodes[1], larkspurtest.Payment(t, people, 1, 0, 1)
		// The two must share a block, or a recheck drops the second. So only one node can propose them, and it has both by then.
		validator.config.Mempool.Broadcast = false
		start(nodes...)
		validator.submit(payment(t, 4))
		validator.awaitReady(3)
		absent.kill()
		validator.awaitLoneVote()
		validator.leave(transfer(t, 1, 2, people.Balance))
		validator.leave(unfunded)
		start(absent)
		require.NotZero(t, validator.awaitResult(unfunded).TxResult.Code)
		validator.submit(transfer(t, 2, 1, 1000))
		height := validator.awaitSaved(transfer(t, 2, 1, 1000))

		validator.stop()
		validator.config.Mempool.Broadcast = true
		start(validator)
		validator.awaitReady(height + 5)
		validator.sendAsStranger(unfunded)
		validator.sendAsStranger(payment(t, 3))
		validator.awaitReady(validator.awaitSaved(payment(t, 3)) + 5)
		require.NotZero(t, validator.awaitResult(unfunded).TxResult.Code, "its wallet was told that it had failed")
		require.Empty(t, validator.logLines("left to BaseApp"), "the daemon has lost the shortcut of fastexec.Ordinary")
	})
}
