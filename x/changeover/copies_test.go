package changeover_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

func field(number protowire.Number, value ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(value...))
}

// inTwoPieces encodes a field of type Any twice. The SDK checks the value as a payment's, whose first two
// fields may hold anything, and then decodes it as the type that the second piece names.
func inTwoPieces(number protowire.Number, url string, value ...[]byte) []byte {
	return slices.Concat(
		field(number, field(1, []byte(sdk.MsgTypeURL(&banktypes.MsgSend{}))), field(2, value...)),
		field(number, field(1, []byte(url))))
}

// The SDK reads a transaction with three decoders, and each takes something that another does not.
func TestPaddingThatDecodersDisagreeOnCostsNoGas(t *testing.T) {
	padding := slices.Repeat([]byte{0xff}, 50_000)
	for name, edit := range map[string]func(*txtypes.TxRaw){
		"a repeated address that is not UTF-8": func(raw *txtypes.TxRaw) {
			editBody(t, raw, func(body *txtypes.TxBody) {
				body.Messages[0].Value = slices.Concat(field(1, padding), body.Messages[0].Value)
			})
		},
		"an unknown field in a public key": func(raw *txtypes.TxRaw) {
			var auth txtypes.AuthInfo
			require.NoError(t, auth.Unmarshal(raw.AuthInfoBytes))
			signer, key := auth.SignerInfos[0], auth.SignerInfos[0].PublicKey
			signer.PublicKey, auth.SignerInfos = nil, nil
			raw.AuthInfoBytes = slices.Concat(
				field(1, inTwoPieces(1, key.TypeUrl, key.Value, field(2, padding)), must(signer.Marshal())), must(auth.Marshal()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, oldSet)
			w := c.wallet(amino, 1)
			result := c.block(larkspurtest.Copied(t, w.Tx(t, paymentBy(w)), edit))[0]
			require.Zero(t, result.Code, result.Log)
		})
	}
}

func TestDeeplyNestedMessagesTakeLittleMemory(t *testing.T) {
	c := newChain(t, oldSet)
	w := c.wallet(amino, 1)
	// Nothing unpacks a plan's client state, so the SDK's limit on depth does not apply.
	const plan, clientState = 2, 5
	url := sdk.MsgTypeURL(&upgradetypes.MsgSoftwareUpgrade{})
	nested := field(1, make([]byte, 200_000))
	for range 2000 {
		nested = field(plan, field(clientState, field(1, []byte(url)), field(2, nested)))
	}
	tx := larkspurtest.Copied(t, w.Tx(t, paymentBy(w)), func(raw *txtypes.TxRaw) {
		editBody(t, raw, func(body *txtypes.TxBody) {
			body.Messages[0] = &codectypes.Any{TypeUrl: url, Value: field(plan, inTwoPieces(clientState, url, nested))}
		})
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result := c.block(tx)[0]
	runtime.ReadMemStats(&after)
	require.NotZero(t, result.Code)
	require.NotEqual(t, sdkerrors.ErrTxDecode.ABCICode(), result.Code, "it must reach the ante handler")
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(300*len(tx)))
}

// BaseApp puts an error of its own in place of the ante handler's if the transaction's gas overruns the block's.
func TestAResultSaysSoWheneverItsSequenceIsUsed(t *testing.T) {
	c := newChain(t, oldSet)
	cosmos.MeterBlocks(c.app.BaseApp)
	w := c.wallet(direct, 1)
	w.Gas, w.Fee = 10_000, sdk.NewCoins(stake(101))
	params, used := c.app.GetConsensusParams(c.state()), map[bool]int{}
	for params.Block.MaxGas = 10_000; params.Block.MaxGas < 50_000; params.Block.MaxGas += 2000 {
		require.NoError(t, c.app.StoreConsensusParams(c.state(), params)) // for one block, since the module then raises it
		result := c.block(w.Tx(t, paymentBy(w)))[0]
		require.Equal(t, c.sequenceOf(w) > w.Sequence, types.UsedSequence(result), result.Log)
		used[types.UsedSequence(result)]++
		w.Sequence = c.sequenceOf(w)
	}
	require.Len(t, used, 2)
}

// Amino JSON names a message's type by what follows the last slash of its URL, and nothing unpacks a plan's client state.
func TestACopyWithALongerTypeURLCostsNoMoreGas(t *testing.T) {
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

// The types from which amino JSON is made keep only the last member of a oneof. A decoder that goes by descriptors merges them.
func TestACopyThatRepeatsAMemberOfAOneofCostsNoMoreGas(t *testing.T) {
	const allowList = 2
	c := newChain(t, oldSet)
	w := c.wallet(amino, 1)
	allowed := field(allowList, field(1, []byte("validator")))
	holding := func(lists ...[]byte) *upgradetypes.MsgSoftwareUpgrade {
		state := &codectypes.Any{TypeUrl: "/cosmos.staking.v1beta1.StakeAuthorization", Value: slices.Concat(lists...)}
		return &upgradetypes.MsgSoftwareUpgrade{Authority: w.Address().String(), Plan: upgradetypes.Plan{UpgradedClientState: state}} //nolint:staticcheck // it is still decoded
	}
	original := c.block(w.Tx(t, holding(allowed)))[0]
	w.Sequence++
	require.Equal(t, w.Sequence, c.sequenceOf(w))
	copied := c.block(larkspurtest.Copied(t, w.Tx(t, holding(allowed)), func(raw *txtypes.TxRaw) {
		editBody(t, raw, func(body *txtypes.TxBody) {
			body.Messages[0].Value = must(holding(field(allowList, field(1, slices.Repeat([]byte("x"), 50_000))), allowed).Marshal())
		})
	}))[0]
	require.Equal(t, original.Code, copied.Code, copied.Log)
}

func TestTheSDKIsNotLeftToReadADeeplyNestedSignature(t *testing.T) {
	const levels = 2000
	c := newChain(t, oldSet)
	w := c.wallet(direct, 1)
	tx := larkspurtest.Copied(t, w.Tx(t, paymentBy(w)), func(raw *txtypes.TxRaw) {
		var auth txtypes.AuthInfo
		require.NoError(t, auth.Unmarshal(raw.AuthInfoBytes))
		for signer, i := auth.SignerInfos[0], 0; i < levels; i++ {
			signer.ModeInfo = &txtypes.ModeInfo{Sum: &txtypes.ModeInfo_Multi_{Multi: &txtypes.ModeInfo_Multi{ModeInfos: []*txtypes.ModeInfo{signer.ModeInfo}}}}
		}
		auth.Fee.GasLimit = 5_000_000
		raw.AuthInfoBytes, raw.Signatures[0] = must(auth.Marshal()), larkspurtest.Nested(make([]byte, 200_000), levels, 1)
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	checked := must(c.app.CheckTx(&abci.RequestCheckTx{Tx: tx}))
	result := c.block(tx)[0]
	runtime.ReadMemStats(&after)
	require.NotZero(t, checked.Code*result.Code)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(500*len(tx)))
}

// An amino signature does not cover the public key, and the SDK reads the account once more if one is offered.
func TestACopyThatAddsTheKeyCostsNoMoreGas(t *testing.T) {
	if cosmos.Family == "sdk54" {
		t.Skip("SDK 0.54 takes no transaction that leaves its key out")
	}
	if knownbug.Open(t, "F23", "the copy costs more") {
		return
	}
	c := newChain(t, oldSet)
	w := c.wallet(amino, 1)
	gasOf := func(edit func(*txtypes.AuthInfo)) int64 {
		result := c.block(larkspurtest.Copied(t, w.Tx(t, paymentBy(w)), func(raw *txtypes.TxRaw) {
			var auth txtypes.AuthInfo
			require.NoError(t, auth.Unmarshal(raw.AuthInfoBytes))
			edit(&auth)
			raw.AuthInfoBytes = must(auth.Marshal())
		}))[0]
		require.Zero(t, result.Code, result.Log)
		w.Sequence++
		return result.GasUsed
	}
	withKey := func(*txtypes.AuthInfo) {}
	gasOf(withKey) // which records it
	original := gasOf(func(auth *txtypes.AuthInfo) { auth.SignerInfos[0].PublicKey = nil })
	require.LessOrEqual(t, gasOf(withKey), original, "the copy costs more")
}
