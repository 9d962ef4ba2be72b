package main

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"math"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/cosmos/gogoproto/proto"
)

const (
	accountQuery = "/cosmos.auth.v1beta1.Query/AccountInfo"
	balanceQuery = "/cosmos.bank.v1beta1.Query/Balance"
)

type account struct {
	key              *secp256k1.PrivKey
	address          string
	number, sequence uint64
	timeout          uint64 // the last height at which what it signs may run, or 0
}

func (c chain) accountOf(key *secp256k1.PrivKey) account {
	return account{key: key, address: sdk.MustBech32ifyAddressBytes(c.Prefix, key.PubKey().Address())}
}

func (c chain) coins(amount int64) sdk.Coins { return sdk.NewCoins(sdk.NewInt64Coin(c.Denom, amount)) }

func (c chain) fee(gas uint64) int64 { return int64(math.Ceil(float64(gas) * c.GasPrice)) }

// sign gives each transaction a memo of its own, so that no two are alike.
func (c chain) sign(a account, msg sdk.Msg, gas uint64) cmttypes.Tx {
	body := must(proto.Marshal(&tx.TxBody{Messages: []*codectypes.Any{must(codectypes.NewAnyWithValue(msg))}, Memo: rand.Text(), TimeoutHeight: a.timeout}))
	auth := must(proto.Marshal(&tx.AuthInfo{
		Fee: &tx.Fee{Amount: c.coins(c.fee(gas)), GasLimit: gas},
		SignerInfos: []*tx.SignerInfo{{
			PublicKey: must(codectypes.NewAnyWithValue(a.key.PubKey())),
			ModeInfo:  &tx.ModeInfo{Sum: &tx.ModeInfo_Single_{Single: &tx.ModeInfo_Single{Mode: signing.SignMode_SIGN_MODE_DIRECT}}},
			Sequence:  a.sequence,
		}},
	}))
	document := must(proto.Marshal(&tx.SignDoc{BodyBytes: body, AuthInfoBytes: auth, ChainId: c.ID, AccountNumber: a.number}))
	return must(proto.Marshal(&tx.TxRaw{BodyBytes: body, AuthInfoBytes: auth, Signatures: [][]byte{must(a.key.Sign(document))}}))
}

// must is for encoding and signing what we built ourselves.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func hashOf(signed cmttypes.Tx) string { return fmt.Sprintf("%X", signed.Hash()) }

func (l line) query(ctx context.Context, path string, request proto.Message) exchange {
	return l.call(ctx, "abci_query", params{"path": path, "data": hex.EncodeToString(must(proto.Marshal(request)))})
}

// refresh asks for an account's number and sequence, and reports whether it got them.
func (l line) refresh(ctx context.Context, a *account) bool {
	var result coretypes.ResultABCIQuery
	var answer authtypes.QueryAccountInfoResponse
	if !l.query(ctx, accountQuery, &authtypes.QueryAccountInfoRequest{Address: a.address}).into(&result) ||
		result.Response.IsErr() || answer.Unmarshal(result.Response.Value) != nil || answer.Info == nil {
		return false
	}
	a.number, a.sequence = answer.Info.AccountNumber, answer.Info.Sequence
	return true
}

func (l line) search(ctx context.Context, hash string) exchange {
	return l.call(ctx, "tx_search", params{"query": "tx.hash='" + hash + "'"})
}
