package ibcclient

import (
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
)

// Tx is a transaction with one signer, before it is signed.
type Tx struct {
	ChainID       string
	AccountNumber uint64
	Sequence      uint64
	Msgs          []sdk.Msg
	Memo          string
	TimeoutHeight uint64
	Gas           uint64
	Fee           sdk.Coins
}

// Sign returns the bytes to broadcast. It signs in direct mode, so it needs no codec.
func (t Tx) Sign(key cryptotypes.PrivKey) ([]byte, error) {
	msgs, err := txtypes.SetMsgs(t.Msgs)
	if err != nil {
		return nil, err
	}
	body, err := (&txtypes.TxBody{Messages: msgs, Memo: t.Memo, TimeoutHeight: t.TimeoutHeight}).Marshal()
	if err != nil {
		return nil, err
	}
	publicKey, err := codectypes.NewAnyWithValue(key.PubKey())
	if err != nil {
		return nil, err
	}
	direct := &txtypes.ModeInfo_Single_{Single: &txtypes.ModeInfo_Single{Mode: signing.SignMode_SIGN_MODE_DIRECT}}
	auth, err := (&txtypes.AuthInfo{
		SignerInfos: []*txtypes.SignerInfo{{PublicKey: publicKey, ModeInfo: &txtypes.ModeInfo{Sum: direct}, Sequence: t.Sequence}},
		Fee:         &txtypes.Fee{Amount: t.Fee, GasLimit: t.Gas},
	}).Marshal()
	if err != nil {
		return nil, err
	}
	document, err := (&txtypes.SignDoc{BodyBytes: body, AuthInfoBytes: auth, ChainId: t.ChainID, AccountNumber: t.AccountNumber}).Marshal()
	if err != nil {
		return nil, err
	}
	signature, err := key.Sign(document)
	if err != nil {
		return nil, err
	}
	return (&txtypes.TxRaw{BodyBytes: body, AuthInfoBytes: auth, Signatures: [][]byte{signature}}).Marshal()
}

// KeepPublicKey returns a key that derives its public half once, which otherwise adds much to the cost of each signing.
func KeepPublicKey(key cryptotypes.PrivKey) cryptotypes.PrivKey { return keyPair{key, key.PubKey()} }

type keyPair struct {
	cryptotypes.PrivKey
	public cryptotypes.PubKey
}

func (k keyPair) PubKey() cryptotypes.PubKey { return k.public }
