package changeover_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"cosmossdk.io/log"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

// The README says of several known issues that an unmodified chain has them too. These tests show that on the SDK's own modules.
// If one fails, the SDK has been mended, and the row must change: see journal/what-no-node-can-do.md.

func newUnmodifiedChain(t *testing.T, validators powers) *chain {
	c := startChainWith(t, func(c *chain) (err error) {
		if c.app, _, err = larkspur.Ordinary(log.NewNopLogger(), c.db, "", baseapp.SetChainID(chainID)); err != nil {
			return err
		}
		return c.app.LoadLatestVersion()
	}, genesisOf(t, validators), cmttypes.DefaultConsensusParams().ToProto(), 1, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	c.blocks(2)
	return c
}

// N5. A stop costs the seat only after the chain's window for downtime, where a notice takes ten minutes.
func TestOnAnUnmodifiedChainDeparturesLeaveLessStakeAbleToFork(t *testing.T) {
	for name, leave := range map[string]func(c *chain, name string){
		"an operator withdraws its own stake": func(c *chain, name string) {
			c.do(stakingtypes.NewMsgUndelegate(account(name).String(), operator(name).String(), stake(1)))
			c.block()
		},
		"a validator stops": func(c *chain, name string) {
			c.down[name] = true
			c.blocks(downtimeWindow + 5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newUnmodifiedChain(t, powers{"gone": 1, "dishonest": 23, "a": 1, "b": 22})
			c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("gone").String(), stake(32)))
			c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("a").String(), stake(21)))
			c.blocks(3)
			c.requireActive(powers{"gone": 33, "dishonest": 23, "a": 22, "b": 22})
			leave(c, "gone")
			c.requireActive(powers{"dishonest": 23, "a": 22, "b": 22})
			leave(c, "a") // which no shed_cap allows
			c.requireActive(powers{"dishonest": 23, "b": 22})
		})
	}
}

// withoutTheRules runs a test on an unmodified chain, and on one that has adopted the module and not its rules for transactions.
func withoutTheRules(t *testing.T, test func(*testing.T, *chain)) {
	t.Run("unmodified", func(t *testing.T) { test(t, newUnmodifiedChain(t, oldSet)) })
	t.Run("adopted", func(t *testing.T) {
		c := newChain(t, oldSet)
		c.restartChoosing(new(false))
		test(t, c)
	})
}

// V26. A failure for the fee needs no faulty proposer: an earlier transaction of the block may have spent it.
func TestWithoutTheRulesBytesThatABlockHasFailedRunLater(t *testing.T) {
	withoutTheRules(t, func(t *testing.T, c *chain) {
		w := c.wallet(direct, 1)
		spendAll := w.Tx(t, banktypes.NewMsgSend(w.Address(), account("user"), sdk.NewCoins(stake(99))))
		w.Sequence++
		second := w.Tx(t, paymentBy(w))
		require.Equal(t, sdkerrors.ErrWrongSequence.ABCICode(), c.block(second)[0].Code)
		require.Equal(t, sdkerrors.ErrInsufficientFunds.ABCICode(), c.block(spendAll, second)[1].Code)
		c.send(banktypes.NewMsgSend(account("user"), w.Address(), sdk.NewCoins(stake(2))))
		require.Zero(t, c.block(second)[0].Code)
	})
}

// A copying is a form in which a wallet sends an amino payment, and a dearer one that a stranger can make of it.
type copying struct{ original, copy func(*txtypes.TxRaw) }

// failsInItsPlace gives the payment a little more gas than it needs, and reports whether the copy then costs the wallet its fee and sequence.
func (c *chain) failsInItsPlace(forms copying) bool {
	w := c.wallet(amino, 1)
	signedAs := func(form func(*txtypes.TxRaw)) []byte { return larkspurtest.Copied(c, w.Tx(c, paymentBy(w)), form) }
	for _, form := range []func(*txtypes.TxRaw){asSigned, forms.original, forms.original} { // the first records its key
		result := c.block(signedAs(form))[0]
		require.Zero(c, result.Code, result.Log)
		w.Sequence, w.Gas = w.Sequence+1, uint64(result.GasUsed)+500
	}
	results := c.block(signedAs(forms.copy), signedAs(forms.original))
	require.Equal(c, sdkerrors.ErrWrongSequence.ABCICode(), results[1].Code, results[0].Log)
	return results[0].Code == sdkerrors.ErrOutOfGas.ABCICode()
}

func asSigned(*txtypes.TxRaw) {}

// F23
func TestWithoutTheRulesACopyOfAnAminoPaymentFailsInItsPlace(t *testing.T) {
	cases := map[string]copying{
		"padding": {asSigned, func(raw *txtypes.TxRaw) {
			const memo = 2
			raw.BodyBytes = slices.Concat(raw.BodyBytes, field(memo, bytes.Repeat([]byte("x"), 300)), field(memo))
		}},
	}
	if cosmos.Family != "sdk54" { // which takes no transaction that leaves its key out
		cases["an added key"] = copying{func(raw *txtypes.TxRaw) {
			editAuth(t, raw, func(auth *txtypes.AuthInfo) { auth.SignerInfos[0].PublicKey = nil })
		}, asSigned}
	}
	withoutTheRules(t, func(t *testing.T, c *chain) {
		for name, forms := range cases {
			require.True(t, c.failsInItsPlace(forms), name)
		}
	})
}
