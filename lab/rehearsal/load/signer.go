package load

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/audit/record"
)

// gasLimit is ample for any one message of the load, which saves simulating each.
const gasLimit = 400_000

// intent is a payment that has yet to be signed.
type intent struct {
	kind    record.TxKind
	due     time.Time
	message func(sender string) (sdk.Msg, error)
	memo    string
	failed  func() // if set, is called when the payment is saved but did not succeed

	fixed bool   // a fixed wallet sends it
	saved func() // tells that wallet
}

// signer signs one account's transactions with consecutive sequence numbers.
type signer struct {
	chain            Chain
	key              cryptotypes.PrivKey
	address          string
	number, sequence uint64
}

func newSigner(chain Chain, secret *secp256k1.PrivKey, number uint64) *signer {
	key := ibcclient.KeepPublicKey(secret)
	return &signer{chain: chain, key: key, address: sdk.AccAddress(key.PubKey().Address()).String(), number: number}
}

// lookUpSigner asks the chain for the account's number and sequence.
func lookUpSigner(ctx context.Context, c *chain, key *secp256k1.PrivKey) (*signer, error) {
	s := newSigner(c.Chain, key, 0)
	var account authtypes.QueryAccountInfoResponse
	if err := c.endpoint.query(ctx, "/cosmos.auth.v1beta1.Query/AccountInfo", &authtypes.QueryAccountInfoRequest{Address: s.address}, &account); err != nil {
		return nil, err
	}
	if account.Info == nil {
		return nil, errors.New("no such account: " + s.address)
	}
	s.number, s.sequence = account.Info.AccountNumber, account.Info.Sequence
	return s, nil
}

// next signs an intent with the account's next sequence number.
func (s *signer) next(i intent) (*signing, error) {
	tx, err := (&payment{intent: i, signer: s, sequence: s.sequence}).sign()
	if err == nil {
		s.sequence++
	}
	return tx, err
}

func (s *signer) sign(i intent, sequence uint64, memo string) ([]byte, error) {
	message, err := i.message(s.address)
	if err != nil {
		return nil, err
	}
	fee := sdk.NewInt64Coin(s.chain.Denom, int64(math.Ceil(gasLimit*s.chain.GasPrice)))
	return ibcclient.Tx{
		ChainID: s.chain.ID, AccountNumber: s.number, Sequence: sequence,
		Msgs: []sdk.Msg{message}, Memo: memo, Gas: gasLimit, Fee: sdk.NewCoins(fee),
	}.Sign(s.key)
}
