package load

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/layout"
)

// GasLimit is ample for any one message of the load, which saves simulating each.
const GasLimit = 400_000

// intent is a payment that has yet to be signed.
type intent struct {
	kind    record.TxKind
	due     time.Time
	message func(sender string) (sdk.Msg, error)
	gas     uint64 // zero means GasLimit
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

func (c Chain) spell(address []byte) string { return sdk.MustBech32ifyAddressBytes(c.Prefix, address) }

func newSigner(chain Chain, secret *secp256k1.PrivKey, number uint64) *signer {
	key := ibcclient.KeepPublicKey(secret)
	return &signer{chain: chain, key: key, address: chain.spell(key.PubKey().Address()), number: number}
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
	gas := cmp.Or(i.gas, GasLimit)
	return ibcclient.Tx{
		ChainID: s.chain.ID, AccountNumber: s.number, Sequence: sequence,
		Msgs: []sdk.Msg{message}, Memo: memo, Gas: gas, Fee: sdk.NewCoins(layout.Fee(gas, s.chain.GasPrice, s.chain.FeeDenom)),
	}.Sign(s.key)
}
