package courier

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/cosmos/cosmos-sdk/crypto/hd"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/go-bip39"

	"example.org/changeover/internal/textfile"
	"example.org/changeover/internal/tool/ethkey"
)

const cosmosKeys = "cosmos"

func (c *ChainConfig) hasEthereumKeys() bool { return slices.Contains(ethkey.Families(), c.KeyType) }

func (c *ChainConfig) checkKeyType() error {
	if c.KeyType != "" && c.KeyType != cosmosKeys && !c.hasEthereumKeys() {
		return fmt.Errorf("key_type must be %s, or for Ethereum-style keys one of %s", cosmosKeys, strings.Join(ethkey.Families(), ", "))
	}
	return nil
}

func (c *ChainConfig) readKey() (cryptotypes.PrivKey, error) {
	if !c.hasEthereumKeys() {
		secret, err := readSecret(c.KeyFile, sdk.FullFundraiserPath)
		return &secp256k1.PrivKey{Key: secret}, err
	}
	secret, err := readSecret(c.KeyFile, ethkey.Path)
	if err != nil {
		return nil, err
	}
	return ethkey.New(c.KeyType, secret), nil
}

// readSecret derives a mnemonic's key at hdPath, so that the account is the one that the chain's wallets show.
func readSecret(file, hdPath string) ([]byte, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return nil, fmt.Errorf("key_file: %w: put a mnemonic, or a secp256k1 key in hex, in that file", err)
	}
	secret := strings.Join(strings.Fields(string(text)), " ")
	if raw, err := hex.DecodeString(strings.TrimPrefix(secret, "0x")); err == nil && len(raw) == secp256k1.PrivKeySize {
		return raw, nil
	}
	if !bip39.IsMnemonicValid(secret) {
		return nil, fmt.Errorf("key_file: %s holds neither a mnemonic nor 32 bytes in hex: put one of them in it, and nothing else", file)
	}
	derived, err := hd.Secp256k1.Derive()(secret, "", hdPath)
	if err != nil {
		return nil, fmt.Errorf("mnemonic: %w", err)
	}
	return derived, nil
}
