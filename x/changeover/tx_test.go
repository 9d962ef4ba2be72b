package changeover_test

import (
	"testing"

	clienttx "github.com/cosmos/cosmos-sdk/client/tx"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
)

func signed(t testing.TB, name string, number, sequence uint64, msgs ...sdk.Msg) sdk.Tx {
	config, key, mode := larkspur.Encoding().TxConfig, accountKey(name), signing.SignMode_SIGN_MODE_DIRECT
	builder := config.NewTxBuilder()
	require.NoError(t, builder.SetMsgs(msgs...))
	builder.SetGasLimit(1_000_000)
	builder.SetFeeAmount(sdk.NewCoins(stake(1)))
	require.NoError(t, builder.SetSignatures(signing.SignatureV2{
		PubKey: key.PubKey(), Sequence: sequence, Data: &signing.SingleSignatureData{SignMode: mode},
	}))
	signer := authsigning.SignerData{ChainID: chainID, AccountNumber: number, Sequence: sequence}
	signature, err := clienttx.SignWithPrivKey(t.Context(), mode, signer, builder, key, config, sequence)
	require.NoError(t, err)
	require.NoError(t, builder.SetSignatures(signature))
	return builder.GetTx()
}

// tx is signed by the user, who is no validator.
func (c *chain) tx(msgs ...sdk.Msg) []byte {
	user := c.app.AccountKeeper.GetAccount(c.state(), account("user"))
	tx, err := c.app.TxConfig.TxEncoder()(signed(c, "user", user.GetAccountNumber(), user.GetSequence(), msgs...))
	require.NoError(c, err)
	return tx
}

// send makes a block in which the user's transaction succeeds.
func (c *chain) send(msgs ...sdk.Msg) {
	c.Helper()
	result := c.block(c.tx(msgs...))[0]
	require.Zero(c, result.Code, result.Log)
}

func payment(to sdk.AccAddress) sdk.Msg {
	return banktypes.NewMsgSend(account("user"), to, sdk.NewCoins(stake(1)))
}
