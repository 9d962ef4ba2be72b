package changeover_test

import (
	"strings"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/x/changeover/internal/txrules"
	"example.org/changeover/x/changeover/types"
)

// Amino JSON names a message's type by what follows the last slash of its URL, and nothing unpacks a plan's client state.
func TestACopyWithALongerTypeURLCostsNoMoreGas(t *testing.T) {
	if knownbug.Open(t, "F23", "the copy ran out of gas in its place") {
		return
	}
	const plan, clientState = 2, 5
	c := newChain(t, oldSet)
	w := c.wallet(amino, 1)
	holding := func(state *codectypes.Any) *upgradetypes.MsgSoftwareUpgrade {
		return &upgradetypes.MsgSoftwareUpgrade{Authority: w.Address().String(), Plan: upgradetypes.Plan{UpgradedClientState: state}} //nolint:staticcheck // it is still decoded
	}
	innermost := must(codectypes.NewAnyWithValue(paymentBy(w)))
	msg := holding(must(codectypes.NewAnyWithValue(holding(innermost))))
	require.Less(t, c.block(w.Tx(t, msg))[0].GasUsed, int64(w.Gas))

	w.Sequence++
	innermost.TypeUrl = strings.Repeat("x", 50_000) + innermost.TypeUrl
	longer := field(plan, inTwoPieces(clientState, sdk.MsgTypeURL(msg), must(holding(innermost).Marshal())))
	copied := c.block(larkspurtest.Copied(t, w.Tx(t, msg), func(raw *txtypes.TxRaw) {
		editBody(t, raw, func(body *txtypes.TxBody) { body.Messages[0].Value = append(must(holding(nil).Marshal()), longer...) })
	}))[0]
	require.False(t, copied.Code == sdkerrors.ErrOutOfGas.ABCICode() && c.sequenceOf(w) > w.Sequence, "the copy ran out of gas in its place")
}

func TestAKeyThatTheAnteHandlerHasRevokedUsesUpNoSequence(t *testing.T) {
	if knownbug.Open(t, "K4-15", "the revoked key used it up") {
		return
	}
	c := newChain(t, oldSet)
	w := c.wallet(direct, 1)
	require.Zero(t, c.block(w.Tx(t, paymentBy(w)))[0].Code) // which records its key
	w.Sequence++
	ante := must(txrules.Around(func(ctx sdk.Context, _ sdk.Tx, _ bool) (sdk.Context, error) {
		return ctx, sdkerrors.ErrUnauthorized.Wrap("the account has revoked this key")
	}, c.app.Codec, c.app.AccountKeeper))
	tx := w.Tx(t, paymentBy(w))
	ctx, _ := c.state().WithChainID(chainID).WithExecMode(sdk.ExecModeFinalize).WithBlockGasMeter(storetypes.NewInfiniteGasMeter()).WithTxBytes(tx).CacheContext()
	_, err := ante(ctx, must(c.app.TxDecode(tx)), false)
	require.ErrorIs(t, err, sdkerrors.ErrUnauthorized)
	require.Equal(t, w.Sequence, c.app.AccountKeeper.GetAccount(ctx, w.Address()).GetSequence(), "the revoked key used it up")
}

func TestAListedKeyIsNotRotatedByAWarrantOfLongAgo(t *testing.T) {
	if knownbug.Open(t, "K4-14", "a year-old warrant still consents") {
		return
	}
	c := onAList(t, listedSet)
	msg := listRotation("listed1", "retired node", "fresh")
	msg.Grant = &types.HeartbeatKeyGrant{Key: consensusKey("retired node").PubKey().Bytes(), Height: 1, Time: c.now}
	msg.Grant.Signature = must(consensusKey("listed1").Sign(cmttypes.ProposalSignBytes(chainID, msg.Grant.Proposal())))
	c.now = c.now.Add(365 * 24 * time.Hour)
	c.blocks(3)
	require.ErrorIs(t, c.try(msg), types.ErrRotation, "a year-old warrant still consents")
}
