package stranger

import (
	"slices"
	"sync/atomic"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/layout"
)

// A wallet signs for one of the stranger's accounts.
type wallet struct {
	Config
	key              cryptotypes.PrivKey
	address          string
	number, sequence atomic.Uint64 // as the chain last said
}

func newWallet(config Config, secret []byte) *wallet {
	key := ibcclient.KeepPublicKey(&secp256k1.PrivKey{Key: secret})
	return &wallet{Config: config, key: key, address: config.spell(key.PubKey().Address())}
}

func (c Config) spell(address []byte) string { return sdk.MustBech32ifyAddressBytes(c.Prefix, address) }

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
	send := &banktypes.MsgSend{FromAddress: w.address, ToAddress: w.address, Amount: sdk.NewCoins(sdk.NewInt64Coin(w.Denom, 1))}
	gas := 200_000 + 20_000*uint64(payments)
	tx, _ := ibcclient.Tx{
		ChainID: w.ChainID, AccountNumber: w.number.Load(), Sequence: w.sequence.Load() + ahead,
		Msgs: slices.Repeat([]sdk.Msg{send}, payments), Memo: memo,
		Gas: gas, Fee: sdk.NewCoins(layout.Fee(gas, w.GasPrice, w.FeeDenom)),
	}.Sign(w.key) // it fails for no input
	return tx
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
