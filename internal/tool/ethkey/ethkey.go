// Package ethkey signs Cosmos transactions with Ethereum-style keys: secp256k1 over Keccak-256, with Ethereum's addresses.
// Each family of chains has its own name for the same key.
package ethkey

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	curve "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"golang.org/x/crypto/sha3"
)

// Path is where Ethereum's wallets derive a mnemonic's first key.
const Path = "m/44'/60'/0'/0/0"

var messageNames = map[string]string{
	"cosmos-evm": "cosmos.evm.crypto.v1.ethsecp256k1.PubKey",
	"ethermint":  "ethermint.crypto.v1.ethsecp256k1.PubKey",
	"injective":  "injective.crypto.v1beta1.ethsecp256k1.PubKey",
}

// Families are those that [New] knows.
func Families() []string { return slices.Sorted(maps.Keys(messageNames)) }

// New takes one of [Families], and 32 secret bytes.
func New(family string, secret []byte) cryptotypes.PrivKey {
	key := curve.PrivKeyFromBytes(secret)
	point := key.PubKey()
	public := &publicKey{&secp256k1.PubKey{Key: point.SerializeCompressed()}, messageNames[family], keccak(point.SerializeUncompressed()[1:])[12:]}
	return privateKey{&secp256k1.PrivKey{Key: secret}, key, public}
}

type privateKey struct {
	*secp256k1.PrivKey
	key    *curve.PrivateKey
	public *publicKey
}

func (k privateKey) PubKey() cryptotypes.PubKey { return k.public }

// recoveryOffset is what a compact signature adds to the recovery id, which it has first. Ethereum's has the bare id last.
const recoveryOffset = 27

func (k privateKey) Sign(message []byte) ([]byte, error) {
	compact := ecdsa.SignCompact(k.key, keccak(message), false)
	return append(compact[1:], compact[0]-recoveryOffset), nil
}

// publicKey is encoded as the SDK's is.
type publicKey struct {
	*secp256k1.PubKey
	name    string
	address []byte
}

// XXX_MessageName gives an Any its type URL.
func (k *publicKey) XXX_MessageName() string { return k.name } //nolint:revive // gogoproto's name

func (k *publicKey) Address() cryptotypes.Address { return k.address }

func (k *publicKey) VerifySignature(message, signature []byte) bool {
	if len(signature) != 65 {
		return false
	}
	signer, _, err := ecdsa.RecoverCompact(append([]byte{signature[64] + recoveryOffset}, signature[:64]...), keccak(message))
	return err == nil && bytes.Equal(signer.SerializeCompressed(), k.Key)
}

func keccak(data []byte) []byte {
	hash := sha3.NewLegacyKeccak256()
	hash.Write(data)
	return hash.Sum(nil)
}
