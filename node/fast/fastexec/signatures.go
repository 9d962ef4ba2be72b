package fastexec

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	signingapi "cosmossdk.io/api/cosmos/tx/signing/v1beta1"
	storetypes "cosmossdk.io/store/types"
	txsigning "cosmossdk.io/x/tx/signing"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	ethcrypto "github.com/ethereum/go-ethereum/crypto"
	"google.golang.org/protobuf/types/known/anypb"

	"example.org/changeover/internal/recent"
	"example.org/changeover/node/fast/internal/precheck"
)

// signaturesKept outlasts a full pool of waiting transactions.
const signaturesKept = 150_000

// statelessModes are those in which what is signed depends on nothing but the transaction and its signer.
var statelessModes = map[signing.SignMode]signingapi.SignMode{
	signing.SignMode_SIGN_MODE_DIRECT:            signingapi.SignMode_SIGN_MODE_DIRECT,
	signing.SignMode_SIGN_MODE_LEGACY_AMINO_JSON: signingapi.SignMode_SIGN_MODE_LEGACY_AMINO_JSON,
}

// signatures checks plain secp256k1 signatures, and remembers the good ones.
type signatures struct {
	accounts Accounts
	modes    *txsigning.HandlerMap
	good     *recent.Set[[sha256.Size]byte]
}

func newSignatures(accounts Accounts, modes *txsigning.HandlerMap) *signatures {
	return &signatures{accounts, modes, recent.New[[sha256.Size]byte](signaturesKept)}
}

// signer is all that a signature's validity takes from the state.
type signer struct {
	address sdk.AccAddress
	number  uint64
	key     *secp256k1.PubKey
}

// spare tells an ante handler not to check signatures that are known to be good. It charges for them all the same.
func (s *signatures) spare(ante sdk.AnteHandler) sdk.AnteHandler {
	return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		// At height 0 the SDK takes every account's number to be 0.
		if simulate || ctx.IsReCheckTx() || !ctx.IsSigverifyTx() || ctx.BlockHeight() == 0 || !s.vouch(ctx, tx) {
			return ante(ctx, tx, simulate)
		}
		if ctx.IsCheckTx() && precheck.IsSignaturesOnly(ctx) {
			return ctx, nil
		}
		ctx, err := ante(ctx.WithIsSigverifyTx(false), tx, simulate)
		return ctx.WithIsSigverifyTx(true), err
	}
}

// vouch reports whether tx is certainly signed by its signers, as the state in ctx has them.
func (s *signatures) vouch(ctx sdk.Context, tx sdk.Tx) (good bool) {
	defer func() { _ = recover() }() // the SDK meets the same panic, and says what it comes to
	signed, ok := tx.(authsigning.Tx)
	if !ok {
		return false
	}
	signers := s.signers(ctx.WithGasMeter(storetypes.NewInfiniteGasMeter()), signed)
	if len(signers) == 0 {
		return false
	}
	claim := claimOf(ctx, signers)
	if s.good.Has(claim) {
		return true
	}
	if good = s.verify(ctx, signed, signers); good {
		s.good.Add(claim)
	}
	return good
}

// signers returns nil unless each has an account and a secp256k1 key.
func (s *signatures) signers(ctx sdk.Context, tx authsigning.Tx) (signers []signer) {
	addresses, err := tx.GetSigners()
	if err != nil {
		return nil
	}
	offered, err := tx.GetPubKeys()
	if err != nil || len(offered) != len(addresses) {
		return nil
	}
	for i, address := range addresses {
		account := s.accounts.GetAccount(ctx, address)
		if account == nil {
			return nil
		}
		key := account.GetPubKey()
		if key == nil {
			key = offered[i]
		}
		plain, ok := key.(*secp256k1.PubKey)
		if !ok || len(plain.Key) != secp256k1.PubKeySize {
			return nil
		}
		signers = append(signers, signer{address, account.GetAccountNumber(), plain})
	}
	return signers
}

// claimOf names a transaction together with everything else on which its signatures depend.
func claimOf(ctx sdk.Context, signers []signer) [sha256.Size]byte {
	txHash := sha256.Sum256(ctx.TxBytes())
	claim := append(make([]byte, 0, 128), txHash[:]...)
	for _, signer := range signers {
		claim = append(binary.BigEndian.AppendUint64(claim, signer.number), signer.key.Key...)
	}
	return sha256.Sum256(append(claim, ctx.ChainID()...))
}

// verify does both things that the SDK leaves out when told that signatures are good: it matches
// each offered key to its address, and checks each signature.
func (s *signatures) verify(ctx sdk.Context, tx authsigning.Tx, signers []signer) bool {
	all, err := tx.GetSignaturesV2()
	adaptable, ok := tx.(authsigning.V2AdaptableTx)
	if err != nil || !ok || len(all) != len(signers) {
		return false
	}
	data := adaptable.GetSigningTxData()
	for i, signature := range all {
		signer := signers[i]
		single, ok := signature.Data.(*signing.SingleSignatureData)
		if !ok || signature.PubKey != nil && !bytes.Equal(signature.PubKey.Address(), signer.address) {
			return false
		}
		mode, ok := statelessModes[single.SignMode]
		key, err := codectypes.NewAnyWithValue(signer.key)
		if !ok || err != nil {
			return false
		}
		message, err := s.modes.GetSignBytes(ctx, mode, txsigning.SignerData{
			Address: signer.address.String(), ChainID: ctx.ChainID(), AccountNumber: signer.number,
			Sequence: signature.Sequence, PubKey: &anypb.Any{TypeUrl: key.TypeUrl, Value: key.Value},
		}, data)
		// This is libsecp256k1, which the SDK also offers, at a quarter of the cost of its default.
		if digest := sha256.Sum256(message); err != nil || !ethcrypto.VerifySignature(signer.key.Key, digest[:], single.Signature) {
			return false
		}
	}
	return true
}
