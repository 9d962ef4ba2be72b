package pool

import (
	"bytes"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distributiontypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/node/internal/mempool/typed"
)

// kinds are account 1's messages, by whether the ante handler must see them.
func kinds() map[bool][][]sdk.Msg {
	from, to := people.Address(1), people.Address(2)
	send := banktypes.NewMsgSend(from, to, coins(1))
	return map[bool][][]sdk.Msg{
		false: {
			{send}, {send, send}, {distributiontypes.NewMsgSetWithdrawAddress(from, to)},
			{banktypes.NewMsgMultiSend(banktypes.NewInput(from, coins(1)), []banktypes.Output{banktypes.NewOutput(to, coins(1))})},
		},
		true: {{govtypes.NewMsgVote(from, 1, govtypes.OptionYes, "")}},
	}
}

func paying(t *testing.T, sequence uint64, fee int64, messages ...sdk.Msg) []byte {
	return larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(1), sequence, coins(fee), messages...)
}

func TestNoFeeAndNoMessageSendsAnAccountsLaterOnesToTheAnteHandler(t *testing.T) {
	c, sequence := newChain(t, testLimits), uint64(0)
	for range 2 {
		for needsAnte, all := range kinds() {
			for _, messages := range all {
				next, err := c.prepare(incomingOf(paying(t, sequence, 10+int64(sequence), messages...)), fromClient, inFull)
				require.NoError(t, err)
				require.Equal(t, !needsAnte, next.vouched, messages)
				require.NoError(t, c.admit(next))
				sequence++
			}
		}
	}
	c.commit(c.proposal()...)
	require.Equal(t, sequence, c.view.Load().sequence(string(people.Address(1))))
	require.Empty(t, c.queue.owed)
}

func TestFeesAddUpWhicheverWayEachIsCheckedAndAcrossBlocks(t *testing.T) {
	both := [][]sdk.Msg{kinds()[false][0], kinds()[true][0]}
	for _, first := range both {
		for _, second := range both {
			c, most := newChain(t, testLimits), people.Balance*2/3
			c.submit(paying(t, 0, most, first...))
			require.ErrorIs(t, c.Submit(paying(t, 1, people.Balance-most+1, second...)), sdkerrors.ErrInsufficientFunds)
			c.commit()
			require.ErrorIs(t, c.hear(paying(t, 1, people.Balance-most+1, second...), signatures), sdkerrors.ErrInsufficientFunds)
			c.submit(paying(t, 1, people.Balance-most, second...))
			c.Flush()
			require.Empty(t, c.queue.owed)
		}
	}
}

func TestATransactionMayRelyOnTheKeyThatAWaitingPaymentBrings(t *testing.T) {
	c := newChain(t, testLimits)
	keyless := unusual(t, 1, pay(t, 1, 1))
	c.submit(pay(t, 1, 0), keyless)
	require.Zero(t, c.commit(c.proposal()...))
}

// A proposer can put any of these in a block. The first overflows the stack of a decoder that has no limit, which ends the process.
func TestNoJunkIsReadThatTheSDKWouldRefuseUnread(t *testing.T) {
	c := newChain(t, testLimits)
	for name, tx := range map[string][]byte{
		"nested modes":   larkspurtest.DeeplySigned(t, pay(t, 1, 0), 2_000_000, 64),
		"fewer of them":  larkspurtest.DeeplySigned(t, pay(t, 1, 0), 50_000, 64),
		"empty messages": larkspurtest.Copied(t, pay(t, 1, 0), func(raw *txtypes.TxRaw) { raw.BodyBytes = bytes.Repeat([]byte{0x0a, 0}, 1_000_000) }),
	} {
		require.Less(t, testing.AllocsPerRun(1, func() { c.verify(tx) }), 10_000.0, name)
		_, ordinary := typed.Read(tx)
		require.False(t, ordinary, name)
	}
}
