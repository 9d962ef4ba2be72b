package main

import (
	"encoding/json"
	"math/big"
	"testing"

	"cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/cosmos/evm/encoding"
	"github.com/ethereum/go-ethereum/common"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/changeovertest"
)

const conformCommand = "conform"

// conform runs the conformance test, with an Ethereum transfer in every block.
func conform(home string) error {
	key, config := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("sender"))), encoding.MakeConfig(evmChainID).TxConfig
	fund := changeovertest.Genesis(func(cdc codec.Codec, state map[string]json.RawMessage) {
		auth, bank := authtypes.DefaultGenesisState(), banktypes.GetGenesisStateFromAppState(cdc, state)
		sender := sdk.AccAddress(crypto.PubkeyToAddress(key.PublicKey).Bytes())
		auth.Accounts = []*codectypes.Any{codectypes.UnsafePackAny(authtypes.NewBaseAccountWithAddress(sender))}
		bank.Balances = []banktypes.Balance{{Address: sender.String(), Coins: sdk.NewCoins(sdk.NewCoin(denom, math.NewIntWithDecimal(1, decimals)))}}
		state[authtypes.ModuleName], state[banktypes.ModuleName] = cdc.MustMarshalJSON(auth), cdc.MustMarshalJSON(bank)
	})
	transfers := changeovertest.Transactions(func(turn uint64) ([][]byte, error) {
		transfer := &ethtypes.LegacyTx{Nonce: turn, To: &common.Address{1}, Value: big.NewInt(1), Gas: 21_000, GasPrice: big.NewInt(1e10)}
		wrapped, err := wrap(config, ethtypes.MustSignNewTx(key, ethtypes.LatestSignerForChainID(new(big.Int).SetUint64(evmChainID)), transfer))
		return [][]byte{wrapped}, err
	})
	return changeovertest.Check(home, newApp, changeovertest.Flags(addEVMFlags), fund, transfers)
}

func TestConformance(t *testing.T) {
	output, err := daemon(sound, conformCommand, t.TempDir()).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestTheConformanceTestCatchesAnEVMThatAsksStaking(t *testing.T) {
	output, err := daemon(hiddenStaking, conformCommand, t.TempDir()).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, "handing over to a list.*Transactions failed in the block.*coinbase", string(output))
}

func TestAnEVMThatAsksStakingDoesNotStart(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, daemon(sound, "init", "validator", "--home", home).Run())
	output, err := daemon(sound, "start", "--check", "--home", home).CombinedOutput()
	require.NoError(t, err, "%s", output)

	for _, args := range [][]string{{"start", "--check", "--home", home}, {conformCommand, home}} {
		output, err = daemon(stockStaking, args...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "give its keeper a wiring.Proposers")
	}
}
