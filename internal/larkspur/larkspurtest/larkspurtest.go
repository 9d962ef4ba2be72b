// Package larkspurtest makes small Larkspur chains, and transactions for them, for tests.
package larkspurtest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"cosmossdk.io/math"
	"github.com/cometbft/cometbft/crypto"
	cmttypes "github.com/cometbft/cometbft/types"
	clienttx "github.com/cosmos/cosmos-sdk/client/tx"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/population"
	records "example.org/changeover/internal/larkspur/x/records/types"
	providertypes "example.org/changeover/x/changeover/provider/types"
	changeovertypes "example.org/changeover/x/changeover/types"
)

// ChainID is that of every test chain.
const ChainID = "larkspur-1"

// Genesis returns a chain with these users, and validators of equal power that are never jailed for absence.
func Genesis(t testing.TB, people population.Population, validators ...crypto.PubKey) *genutiltypes.AppGenesis {
	t.Helper()
	genesis, err := NewGenesis(people, nil, validators...)
	require.NoError(t, err)
	return genesis
}

// NewGenesis is Genesis for a benchmark, which may add balances. Only its time differs from one call to the next.
func NewGenesis(people population.Population, balances []banktypes.Balance, validators ...crypto.PubKey) (*genutiltypes.AppGenesis, error) {
	cdc, stake := larkspur.Encoding().Codec, sdk.NewInt64Coin(larkspur.Denom, 100_000_000)
	var accounts authtypes.GenesisAccounts
	var gentxs genutiltypes.GenesisState
	bank := banktypes.DefaultGenesisState()
	bank.Balances = append(bank.Balances, balances...)
	for i, validator := range validators {
		key := secp256k1.GenPrivKeyFromSecret(fmt.Appendf(nil, "operator %d", i))
		address := sdk.AccAddress(key.PubKey().Address())
		accounts = append(accounts, authtypes.NewBaseAccount(address, nil, uint64(i), 0))
		bank.Balances = append(bank.Balances, banktypes.Balance{Address: address.String(), Coins: sdk.Coins{stake}})
		tx, err := gentx(key, validator, stake)
		if err != nil {
			return nil, err
		}
		gentxs.GenTxs = append(gentxs.GenTxs, tx)
	}
	slashing := slashingtypes.DefaultGenesisState()
	slashing.Params.MinSignedPerWindow = math.LegacyZeroDec()

	state := larkspur.DefaultGenesis()
	state[authtypes.ModuleName] = cdc.MustMarshalJSON(authtypes.NewGenesisState(authtypes.DefaultParams(), accounts))
	state[banktypes.ModuleName] = cdc.MustMarshalJSON(bank)
	state[slashingtypes.ModuleName] = cdc.MustMarshalJSON(slashing)
	state[genutiltypes.ModuleName] = cdc.MustMarshalJSON(&gentxs)
	for _, module := range []string{changeovertypes.ModuleName, providertypes.ModuleName} {
		state[module] = json.RawMessage("{}") // with no field that an earlier release would refuse
	}
	state[population.GenesisKey] = toJSON(people)

	genesis := genutiltypes.NewAppGenesisWithVersion(ChainID, toJSON(state))
	genesis.GenesisTime, genesis.InitialHeight = time.Now().UTC(), 1
	genesis.Consensus.Params = cmttypes.DefaultConsensusParams()
	return genesis, nil
}

// Tx returns a transaction of account i of the population.
func Tx(t testing.TB, people population.Population, i, sequence uint64, messages ...sdk.Msg) []byte {
	t.Helper()
	return SignedTx(t, people.Key(i), population.AccountNumber(i), sequence, nil, messages...)
}

// Payment returns a payment of 1 between two accounts of the population, for a fee of 10.
func Payment(t testing.TB, people population.Population, from, to, sequence uint64) []byte {
	t.Helper()
	return SignedTx(t, people.Key(from), population.AccountNumber(from), sequence, sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, 10)}, &records.MsgPay{
		Sender: people.Address(from).String(), Recipient: people.Address(to).String(), Amount: sdk.NewInt64Coin(larkspur.Denom, 1),
	})
}

// SignedTx returns a transaction signed with any key, right or wrong.
func SignedTx(t testing.TB, key *secp256k1.PrivKey, account, sequence uint64, fee sdk.Coins, messages ...sdk.Msg) []byte {
	t.Helper()
	signed, err := sign(key, account, sequence, fee, messages...)
	require.NoError(t, err)
	tx, err := larkspur.Encoding().TxConfig.TxEncoder()(signed)
	require.NoError(t, err)
	return tx
}

// Edited returns a transaction of account i that has been changed, and signed again.
func Edited(t testing.TB, people population.Population, i uint64, tx []byte, edit func(*txtypes.TxBody, *txtypes.AuthInfo)) []byte {
	t.Helper()
	cdc, whole := larkspur.Encoding().Codec, txtypes.Tx{}
	require.NoError(t, whole.Unmarshal(tx))
	edit(whole.Body, whole.AuthInfo)
	body, auth := cdc.MustMarshal(whole.Body), cdc.MustMarshal(whole.AuthInfo)
	signature, err := people.Key(i).Sign(cdc.MustMarshal(&txtypes.SignDoc{
		BodyBytes: body, AuthInfoBytes: auth, ChainId: ChainID, AccountNumber: population.AccountNumber(i),
	}))
	require.NoError(t, err)
	return cdc.MustMarshal(&txtypes.TxRaw{BodyBytes: body, AuthInfoBytes: auth, Signatures: [][]byte{signature}})
}

func gentx(operator *secp256k1.PrivKey, validator crypto.PubKey, stake sdk.Coin) (json.RawMessage, error) {
	key, err := cryptocodec.FromCmtPubKeyInterface(validator)
	if err != nil {
		return nil, err
	}
	zero := math.LegacyZeroDec()
	create, err := stakingtypes.NewMsgCreateValidator(sdk.ValAddress(operator.PubKey().Address()).String(), key, stake,
		stakingtypes.Description{Moniker: "validator"}, stakingtypes.NewCommissionRates(zero, zero, zero), math.OneInt())
	if err != nil {
		return nil, err
	}
	signed, err := sign(operator, 0, 0, nil, create)
	if err != nil {
		return nil, err
	}
	return larkspur.Encoding().TxConfig.TxJSONEncoder()(signed)
}

func sign(key *secp256k1.PrivKey, account, sequence uint64, fee sdk.Coins, messages ...sdk.Msg) (sdk.Tx, error) {
	const mode = signing.SignMode_SIGN_MODE_DIRECT
	config := larkspur.Encoding().TxConfig
	builder := config.NewTxBuilder()
	builder.SetGasLimit(1_000_000)
	builder.SetFeeAmount(fee)
	unsigned := signing.SignatureV2{PubKey: key.PubKey(), Sequence: sequence, Data: &signing.SingleSignatureData{SignMode: mode}}
	if err := errors.Join(builder.SetMsgs(messages...), builder.SetSignatures(unsigned)); err != nil {
		return nil, err
	}
	signer := authsigning.SignerData{ChainID: ChainID, AccountNumber: account, Sequence: sequence, PubKey: key.PubKey()}
	signature, err := clienttx.SignWithPrivKey(context.Background(), mode, signer, builder, key, config, sequence)
	if err != nil {
		return nil, err
	}
	err = builder.SetSignatures(signature)
	return builder.GetTx(), err
}

func toJSON(value any) json.RawMessage {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // both callers pass plain data
	}
	return text
}
