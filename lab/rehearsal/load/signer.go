package load

import (
	"context"
	"errors"
	"math"
	"time"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	signingtypes "github.com/cosmos/cosmos-sdk/types/tx/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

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
	key              *secp256k1.PrivKey
	publicKey        *codectypes.Any
	address          string
	number, sequence uint64
}

func newSigner(chain Chain, key *secp256k1.PrivKey, number uint64) (*signer, error) {
	public := key.PubKey()
	packed, err := codectypes.NewAnyWithValue(public)
	return &signer{chain: chain, key: key, publicKey: packed, address: sdk.AccAddress(public.Address()).String(), number: number}, err
}

// lookUpSigner asks the chain for the account's number and sequence.
func lookUpSigner(ctx context.Context, c *chain, key *secp256k1.PrivKey) (*signer, error) {
	s, err := newSigner(c.Chain, key, 0)
	if err != nil {
		return nil, err
	}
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
	doc, err := s.signDoc(i, sequence, memo)
	if err != nil {
		return nil, err
	}
	signBytes, err := doc.Marshal()
	if err != nil {
		return nil, err
	}
	signature, err := s.key.Sign(signBytes)
	if err != nil {
		return nil, err
	}
	return (&txtypes.TxRaw{BodyBytes: doc.BodyBytes, AuthInfoBytes: doc.AuthInfoBytes, Signatures: [][]byte{signature}}).Marshal()
}

func (s *signer) signDoc(i intent, sequence uint64, memo string) (*txtypes.SignDoc, error) {
	message, err := i.message(s.address)
	if err != nil {
		return nil, err
	}
	packed, err := codectypes.NewAnyWithValue(message)
	if err != nil {
		return nil, err
	}
	body, err := (&txtypes.TxBody{Messages: []*codectypes.Any{packed}, Memo: memo}).Marshal()
	if err != nil {
		return nil, err
	}
	direct := &txtypes.ModeInfo{Sum: &txtypes.ModeInfo_Single_{Single: &txtypes.ModeInfo_Single{Mode: signingtypes.SignMode_SIGN_MODE_DIRECT}}}
	fee := sdk.NewInt64Coin(s.chain.Denom, int64(math.Ceil(gasLimit*s.chain.GasPrice)))
	authInfo, err := (&txtypes.AuthInfo{
		SignerInfos: []*txtypes.SignerInfo{{PublicKey: s.publicKey, ModeInfo: direct, Sequence: sequence}},
		Fee:         &txtypes.Fee{Amount: sdk.NewCoins(fee), GasLimit: gasLimit},
	}).Marshal()
	return &txtypes.SignDoc{BodyBytes: body, AuthInfoBytes: authInfo, ChainId: s.chain.ID, AccountNumber: s.number}, err
}
