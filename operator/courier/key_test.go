package courier

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"
)

func TestReadKey(t *testing.T) {
	addressOf := func(text string) (string, error) {
		path := filepath.Join(t.TempDir(), "key")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		key, err := (&ChainConfig{KeyFile: path}).readKey()
		if err != nil {
			return "", err
		}
		return sdk.AccAddress(key.PubKey().Address()).String(), nil
	}
	// BIP 39's first test vector.
	fromWords, err := addressOf(strings.Repeat("abandon\n", 11) + "about\n")
	require.NoError(t, err)
	require.Equal(t, "cosmos19rl4cm2hmr8afy4kldpxz3fka4jguq0auqdal4", fromWords)

	_, err = addressOf(strings.Repeat("ab", 32) + "\n")
	require.NoError(t, err)

	_, err = addressOf("almost a secret")
	require.ErrorContains(t, err, "neither a mnemonic nor")
	require.NotContains(t, err.Error(), "almost")
}

func TestAnEthereumStyleKeyHasTheAddressThatWalletsShow(t *testing.T) {
	config := ChainConfig{KeyFile: filepath.Join(t.TempDir(), "key"), KeyType: "injective"}
	for _, secret := range []string{strings.Repeat("abandon ", 11) + "about", "0x1ab42cc412b618bdea3a599e3c9bae199ebf030895b039e9db1e30dafb12b727"} {
		require.NoError(t, os.WriteFile(config.KeyFile, []byte(secret), 0o600))
		key, err := config.readKey()
		require.NoError(t, err)
		require.Equal(t, "9858EFFD232B4033E47D90003D41EC34ECAEDA94", key.PubKey().Address().String())
	}
	require.NoError(t, config.checkKeyType())
	config.KeyType = "ethsecp256k1"
	require.ErrorContains(t, config.checkKeyType(), "cosmos-evm, ethermint, injective")
}

func TestTheSequenceOfAnEthAccountCanBeProven(t *testing.T) {
	// This has the same layout: an account, and then bytes.
	stored, err := (&authtypes.ModuleAccount{BaseAccount: &authtypes.BaseAccount{Sequence: 7}, Name: "the hash of its code"}).Marshal()
	require.NoError(t, err)
	for _, url := range []string{"/ethermint.types.v1.EthAccount", "/injective.types.v1beta1.EthAccount"} {
		var account authtypes.BaseAccount
		require.True(t, readAccount(&codectypes.Any{TypeUrl: url, Value: stored}, &account))
		require.EqualValues(t, 7, account.Sequence)
	}
	require.False(t, readAccount(&codectypes.Any{TypeUrl: "/another.Account", Value: stored}, &authtypes.BaseAccount{}))
}
