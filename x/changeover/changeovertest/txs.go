package changeovertest

import (
	"context"
	"fmt"

	"github.com/cosmos/cosmos-sdk/client/tx"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/x/changeover/types"
)

const userGas = 2_000_000

type user struct{ key *secp256k1.PrivKey }

func (u user) address() sdk.AccAddress { return sdk.AccAddress(u.key.PubKey().Address()) }

// waiting is a transaction that the next block must have, and what to call it if that fails.
type waiting struct {
	what string
	tx   []byte
}

// sent returns the heartbeats that the chain asks for, any raw transactions, and the user's next transaction.
func (c *chain) sent() (txs []waiting, _ error) {
	if c.height == 0 {
		return nil, nil // there is no state to ask or to check against
	}
	for _, v := range c.validators {
		heartbeat, err := c.heartbeatOf(v)
		if err != nil {
			return nil, err
		}
		if heartbeat != nil {
			txs = append(txs, waiting{"a heartbeat", heartbeat})
		}
	}
	if c.raw != nil {
		raw, err := c.raw(uint64(c.height - 1))
		if err != nil {
			return nil, fmt.Errorf("the option Transactions failed: %w", err)
		}
		for i, tx := range raw {
			txs = append(txs, waiting{fmt.Sprintf("transaction %d of the option Transactions", i+1), tx})
		}
	}
	signed, err := c.userTx()
	return append(txs, waiting{"the user's transaction (which the options Fee and Messages can change)", signed}), err
}

// heartbeatOf returns nil if none is due.
func (c *chain) heartbeatOf(v validator) ([]byte, error) {
	var asked types.QueryValidatorStatusResponse
	err := c.query("/changeover.v1.Query/ValidatorStatus", &types.QueryValidatorStatusRequest{Address: v.address().String()}, &asked)
	if err != nil || asked.HeartbeatHeight == 0 {
		return nil, err
	}
	heartbeat, err := types.NewHeartbeat(v, c.chainID, asked.PlanId, asked.HeartbeatHeight, c.appHashes[asked.HeartbeatHeight])
	if err != nil {
		return nil, err
	}
	return types.HeartbeatTx(heartbeat)
}

func (c *chain) userTx() ([]byte, error) {
	var account authtypes.QueryAccountInfoResponse
	request := &authtypes.QueryAccountInfoRequest{Address: c.user.address().String()}
	if err := c.query("/cosmos.auth.v1beta1.Query/AccountInfo", request, &account); err != nil {
		return nil, err
	}
	const mode = signing.SignMode_SIGN_MODE_DIRECT
	config := authtx.NewTxConfig(c.parts.Codec, []signing.SignMode{mode})
	builder, key, sequence := config.NewTxBuilder(), c.user.key.PubKey(), account.Info.Sequence
	builder.SetGasLimit(userGas)
	builder.SetFeeAmount(c.fee)
	if err := builder.SetMsgs(c.messages(c.user.address())...); err != nil {
		return nil, err
	}
	// What is signed names the signer, so that goes in first.
	if err := builder.SetSignatures(signing.SignatureV2{PubKey: key, Data: &signing.SingleSignatureData{SignMode: mode}, Sequence: sequence}); err != nil {
		return nil, err
	}
	signer := authsigning.SignerData{Address: request.Address, ChainID: c.chainID, AccountNumber: account.Info.AccountNumber, Sequence: sequence, PubKey: key}
	signature, err := tx.SignWithPrivKey(context.Background(), mode, signer, builder, c.user.key, config, sequence)
	if err != nil {
		return nil, err
	}
	if err := builder.SetSignatures(signature); err != nil {
		return nil, err
	}
	return config.TxEncoder()(builder.GetTx())
}
