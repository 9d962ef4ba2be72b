package stranger

import (
	"math"
	"slices"
	"sync/atomic"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/cosmos/gogoproto/proto"
)

// A wallet signs for one of the stranger's accounts.
type wallet struct {
	Config
	key              *secp256k1.PrivKey
	publicKey        *codectypes.Any
	address          string
	number, sequence atomic.Uint64 // as the chain last said
}

func newWallet(config Config, secret []byte) *wallet {
	key := &secp256k1.PrivKey{Key: secret}
	public := key.PubKey()
	return &wallet{Config: config, key: key, publicKey: pack(public), address: sdk.AccAddress(public.Address()).String()}
}

func (w *wallet) refresh(query func(path string, request []byte, answer proto.Message) bool) {
	var account authtypes.QueryAccountInfoResponse
	if query("/cosmos.auth.v1beta1.Query/AccountInfo", encode(&authtypes.QueryAccountInfoRequest{Address: w.address}), &account) && account.Info != nil {
		w.number.Store(account.Info.AccountNumber)
		w.sequence.Store(account.Info.Sequence)
	}
}

// payment signs a transaction of so many payments to the account itself, with a sequence so far ahead
// of its next, and a good fee. Each payment takes some 130 bytes.
func (w *wallet) payment(ahead uint64, payments int, memo string) []byte {
	send := pack(&banktypes.MsgSend{FromAddress: w.address, ToAddress: w.address, Amount: sdk.NewCoins(sdk.NewInt64Coin(w.Denom, 1))})
	gas := 200_000 + 20_000*uint64(payments)
	direct := &txtypes.ModeInfo{Sum: &txtypes.ModeInfo_Single_{Single: &txtypes.ModeInfo_Single{Mode: signing.SignMode_SIGN_MODE_DIRECT}}}
	doc := &txtypes.SignDoc{
		BodyBytes: encode(&txtypes.TxBody{Messages: slices.Repeat([]*codectypes.Any{send}, payments), Memo: memo}),
		AuthInfoBytes: encode(&txtypes.AuthInfo{
			SignerInfos: []*txtypes.SignerInfo{{PublicKey: w.publicKey, ModeInfo: direct, Sequence: w.sequence.Load() + ahead}},
			Fee:         &txtypes.Fee{Amount: sdk.NewCoins(sdk.NewInt64Coin(w.Denom, int64(math.Ceil(float64(gas)*w.GasPrice)))), GasLimit: gas},
		}),
		ChainId: w.ChainID, AccountNumber: w.number.Load(),
	}
	signature, _ := w.key.Sign(encode(doc)) // it fails for no input
	return encode(&txtypes.TxRaw{BodyBytes: doc.BodyBytes, AuthInfoBytes: doc.AuthInfoBytes, Signatures: [][]byte{signature}})
}

// forgeries are copies of a transaction, each with another signature that takes the whole check to refuse.
func forgeries(tx []byte, count int) (txs [][]byte) {
	for range count {
		forged := slices.Concat(tx[:len(tx)-64], noise(64))
		forged[len(forged)-32] &= 0x3f // a high S is refused at a glance
		txs = append(txs, forged)
	}
	return txs
}

func pack(message proto.Message) *codectypes.Any {
	return &codectypes.Any{TypeUrl: "/" + proto.MessageName(message), Value: encode(message)}
}
