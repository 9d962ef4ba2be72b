package pool

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/multisig"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/mempool"
)

// restuffed is a payment with a second auth_info_bytes before the true one. The SDK's decoder takes the last, so the signature stays good.
// That only makes the search below cheaper: a memo would do as well, at a signature for each try.
func restuffed(t *testing.T, tx []byte, nonce uint64) []byte {
	field := func(number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
	}
	var raw txtypes.TxRaw
	require.NoError(t, raw.Unmarshal(tx))
	stuffing := binary.BigEndian.AppendUint64(make([]byte, 47), nonce)
	return slices.Concat(field(1, raw.BodyBytes), field(2, stuffing), field(2, raw.AuthInfoBytes), field(3, raw.Signatures[0]))
}

// namesakes are good first payments of accounts 1 and 2, whose hashes begin with the same eight bytes.
// A birthday search found them in 20 minutes of one core.
func namesakes(t *testing.T) (first, second []byte) {
	first, second = restuffed(t, pay(t, 1, 0), 0x7c3cd04885cb59f2), restuffed(t, pay(t, 2, 0), 0xf65054d9c96fde08)
	a, b := sha256.Sum256(first), sha256.Sum256(second)
	require.Equal(t, a[:8], b[:8], "the payments that the search began from have changed")
	require.NotEqual(t, a, b)
	return first, second
}

func TestABlockWithANamesakeDoesNotLeaveAnAccountsLineStuck(t *testing.T) {
	first, namesake := namesakes(t)
	for name, other := range map[string][]byte{"control: the block has another payment": pay(t, 2, 0), "the block has the namesake": namesake} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, Limits{Txs: 100, Bytes: 1 << 20, TxBytes: 10_000, BlockBytes: 1 << 20})
			require.NoError(t, c.hear(first, inFull))
			c.submit(pay(t, 1, 1))
			require.Zero(t, c.commit(other)) // from a proposer that was sent this one, and not the first
			for sequence := uint64(2); sequence < 91; sequence++ {
				_ = c.Submit(pay(t, 1, sequence))
			}
			failed := 0
			for range 60 {
				failed += c.commit(c.proposal()...)
			}
			spent := people.Balance - c.app.BankKeeper.GetBalance(c.app.NewContext(true), people.Address(1), larkspur.Denom).Amount.Int64()
			require.NoError(t, c.Submit(pay(t, 3, 0)), "60 blocks later, which had %d failures, for which their sender paid %d", failed, spent)
			require.Zero(t, failed)
		})
	}
}

func TestAPaymentIsNotTakenForItsNamesakeInABlock(t *testing.T) {
	first, namesake := namesakes(t)
	m := newMembers(t, 1)[0]
	require.Zero(t, m.commit(namesake))
	require.NotErrorIs(t, m.Submit(first), mempool.ErrSeen, "no block has it")
}

func TestAStrangerCannotPutAPaddedCopyInAPaymentsPlace(t *testing.T) {
	limits, payment := testLimits, pay(t, 1, 0)
	limits.NoPadding = true
	c := newChain(t, limits)
	for _, padded := range [][]byte{restuffed(t, payment, 0), slices.Concat([]byte{0x8a, 0x00}, payment[1:])} { // the second has a longer tag
		require.ErrorIs(t, c.Submit(padded), copies.ErrPadded)
		require.ErrorIs(t, c.hear(padded, inFull), copies.ErrPadded)
		require.ErrorIs(t, c.hear(padded, signatures), copies.ErrPadded)
	}
	c.submit(payment)
}

// BaseApp cannot tell a proposer's padded copy from the original.
func TestAProposerCannotVoidAYesByPaddingThePayment(t *testing.T) {
	payment := pay(t, 1, 0)
	padded := func(size int) []byte {
		return slices.Concat(protowire.AppendBytes([]byte{0x0a}, make([]byte, size)), payment)
	}
	for name, block := range map[string]struct {
		txs    [][]byte
		failed int
	}{
		"the copy is mostly padding":      {[][]byte{padded(93_000)}, 0},
		"the copy takes effect":           {[][]byte{padded(1)}, 0},
		"the original follows, and fails": {[][]byte{padded(1), payment}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c, other := newChain(t, testLimits), newChain(t, testLimits)
			c.submit(payment)
			require.Equal(t, block.failed, c.commit(block.txs...))
			require.False(t, c.Knows(IDOf(payment)), "it neither waits nor has run")

			other.commit(block.txs...)
			for _, node := range []*chain{c, other} {
				require.ErrorIs(t, node.Submit(payment), copies.ErrCopied, "on a code its wallet would pay again")
				require.ErrorIs(t, node.Submit(vote(t, 1, 0)), sdkerrors.ErrWrongSequence)
			}
		})
	}
}

func TestAPaymentGetsNoCodeWhileItsCopyWaits(t *testing.T) {
	c, payment := newChain(t, testLimits), pay(t, 1, 0)
	require.NoError(t, c.hear(restuffed(t, payment, 0), inFull))
	require.ErrorIs(t, c.Submit(payment), copies.ErrCopied)
}

// This chain takes no unordered transactions, so the copy is put in by hand.
func TestAnUnorderedPaymentGetsNoCodeWhileItsCopyWaits(t *testing.T) {
	c := newChain(t, testLimits)
	payment := larkspurtest.Edited(t, people, 1, pay(t, 1, 0), func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.Unordered = true })
	copied, err := c.prepare(incomingOf(restuffed(t, payment, 0)), fromPeer, inFull)
	require.NoError(t, err)
	copied.vouched = true
	require.NoError(t, c.admit(copied))
	require.ErrorIs(t, c.Submit(payment), copies.ErrCopied)
	c.Flush()
	require.ErrorAs(t, c.Submit(payment), &Invalid{})
}

// No signature covers the list in which a multisig's signatures stand, so a stranger can spell it otherwise.
func TestAMultisigsPaymentGetsNoCodeBecauseOfItsCopy(t *testing.T) {
	c, keys := newChain(t, testLimits), []cryptotypes.PrivKey{secp256k1.GenPrivKey(), secp256k1.GenPrivKey()}
	joint := multisig.NewLegacyAminoPubKey(2, []cryptotypes.PubKey{keys[0].PubKey(), keys[1].PubKey()})
	address := sdk.AccAddress(joint.Address())
	require.Zero(t, c.commit(larkspurtest.Tx(t, people, 1, 0, banktypes.NewMsgSend(people.Address(1), address, coins(people.Balance/2)))))

	var raw txtypes.TxRaw // of a payment by someone else, for its fee
	require.NoError(t, raw.Unmarshal(pay(t, 2, 0)))
	var auth txtypes.AuthInfo
	require.NoError(t, auth.Unmarshal(raw.AuthInfoBytes))
	direct, both := auth.SignerInfos[0].ModeInfo, &cryptotypes.CompactBitArray{ExtraBitsStored: 2, Elems: []byte{0xc0}}
	auth.SignerInfos[0] = &txtypes.SignerInfo{
		PublicKey: codectypes.UnsafePackAny(joint),
		ModeInfo:  &txtypes.ModeInfo{Sum: &txtypes.ModeInfo_Multi_{Multi: &txtypes.ModeInfo_Multi{Bitarray: both, ModeInfos: []*txtypes.ModeInfo{direct, direct}}}},
	}
	encode := c.app.Codec.MustMarshal
	raw.AuthInfoBytes = encode(&auth)
	raw.BodyBytes = encode(&txtypes.TxBody{Messages: []*codectypes.Any{codectypes.UnsafePackAny(banktypes.NewMsgSend(address, people.Address(2), coins(1)))}})
	signed := encode(&txtypes.SignDoc{
		BodyBytes: raw.BodyBytes, AuthInfoBytes: raw.AuthInfoBytes, ChainId: c.app.ChainID(),
		AccountNumber: c.app.AccountKeeper.GetAccount(c.app.NewContext(true), address).GetAccountNumber(),
	})
	var list cryptotypes.MultiSignature
	for _, key := range keys {
		signature, err := key.Sign(signed)
		require.NoError(t, err)
		list.Signatures = append(list.Signatures, signature)
	}
	raw.Signatures = [][]byte{encode(&list)}
	payment := encode(&raw)
	raw.Signatures[0] = slices.Concat([]byte{0x0a, 0xc0, 0x00}, raw.Signatures[0][2:]) // a length in two bytes
	copied := encode(&raw)

	c.submit(copied)
	require.ErrorIs(t, c.Submit(payment), copies.ErrCopied, "while the copy waits")
	require.Zero(t, c.commit(copied))
	require.ErrorIs(t, c.Submit(payment), copies.ErrCopied, "once it has paid")
}
