// Package keyfile reads priv_validator_key.json and node_key.json. CometBFT's own loaders exit or panic at a bad one.
package keyfile

import (
	"bytes"
	stded25519 "crypto/ed25519"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"

	"example.org/changeover/internal/textfile"
)

// File is what is needed of either.
type File struct {
	Key crypto.PrivKey `json:"priv_key"`
}

// Read takes either file. It never writes.
func Read(path string) (crypto.PrivKey, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse is [Read] for a file's text.
func Parse(path string, text []byte) (crypto.PrivKey, error) {
	var file File
	err := cmtjson.Unmarshal(text, &file)
	switch {
	case len(bytes.TrimSpace(text)) == 0:
		err = errors.New("it is empty")
	case err != nil:
	case file.Key == nil:
		err = errors.New("it has no priv_key")
	case file.Key.Type() == ed25519.KeyType:
		err = checkEd25519(file.Key.Bytes())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file.Key, nil
}

func checkEd25519(key []byte) error {
	if len(key) != stded25519.PrivateKeySize {
		return fmt.Errorf("its priv_key has %d bytes, and must have 64: the seed, and then the public key", len(key))
	}
	if !bytes.Equal(key, stded25519.NewKeyFromSeed(key[:stded25519.SeedSize])) {
		return errors.New("its priv_key is damaged: the second half is not the public key of the first")
	}
	return nil
}
