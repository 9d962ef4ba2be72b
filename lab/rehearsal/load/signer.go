package load

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	libsecp256k1 "github.com/ethereum/go-ethereum/crypto/secp256k1"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/varied"
	"example.org/changeover/lab/rehearsal/layout"
)

// GasLimit is ample for any one message of the load, which saves simulating each.
const GasLimit = 400_000

// intent is a payment that has yet to be signed.
type intent struct {
	kind      record.TxKind
	due       time.Time
	offered   time.Time // when the client came to it
	presigned presigned
	messages  func(sender string) ([]sdk.Msg, error)
	gas       uint64 // zero means GasLimit
	style     varied.Style
	failed    func() // if set, is called when the payment is saved but did not succeed

	fixed bool   // a fixed wallet sends it
	saved func() // tells that wallet
}

// signer signs one account's transactions with consecutive sequence numbers.
type signer struct {
	chain            *Chain
	account          func() *account // derived only if something has to be signed
	number, sequence uint64
}

type account struct {
	key     cryptotypes.PrivKey
	address string
}

// quickKey gives the SDK's signatures in a part of the time, by libsecp256k1.
type quickKey struct{ *secp256k1.PrivKey }

func (k quickKey) Sign(message []byte) ([]byte, error) {
	digest := sha256.Sum256(message)
	signature, err := libsecp256k1.Sign(digest[:], k.Key)
	if err != nil {
		return nil, err
	}
	return signature[:len(signature)-1], nil // without the recovery id
}

func (c Chain) spell(address []byte) string { return sdk.MustBech32ifyAddressBytes(c.Prefix, address) }

func newAccount(on *Chain, secret *secp256k1.PrivKey) *account {
	key := ibcclient.KeepPublicKey(quickKey{secret})
	return &account{key, on.spell(key.PubKey().Address())}
}

// lookUpSigner asks the chain for the account's number and sequence.
func lookUpSigner(ctx context.Context, c *chain, key *secp256k1.PrivKey) (*signer, error) {
	own := newAccount(&c.Chain, key)
	s := &signer{chain: &c.Chain, account: func() *account { return own }}
	var account authtypes.QueryAccountInfoResponse
	if err := c.endpoint.query(ctx, "/cosmos.auth.v1beta1.Query/AccountInfo", &authtypes.QueryAccountInfoRequest{Address: own.address}, &account); err != nil {
		return nil, err
	}
	if account.Info == nil {
		return nil, errors.New("no such account: " + own.address)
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
	messages, err := i.messages(s.account().address)
	if err != nil {
		return nil, err
	}
	gas := i.style.Gas(cmp.Or(i.gas, GasLimit))
	return ibcclient.Tx{
		ChainID: s.chain.ID, AccountNumber: s.number, Sequence: sequence,
		Msgs: messages, Memo: memo, Gas: gas, Fee: sdk.NewCoins(layout.Fee(gas, i.style.Price(s.chain.GasPrice), s.chain.FeeDenom)),
	}.Sign(s.account().key)
}
