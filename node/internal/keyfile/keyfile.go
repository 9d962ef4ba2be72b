// Package keyfile reads priv_validator_key.json and node_key.json. CometBFT's own loaders exit or panic at a bad one.
package keyfile

import (
	"bytes"
	stded25519 "crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/textfile"
	"example.org/changeover/node/internal/subprocess"
)

// Read takes either file. It never writes. A key whose file is removed or replaced while the node runs outlasts the node's own restarts.
func Read(path string) (crypto.PrivKey, error) {
	text, err := textfile.Read(path)
	if held := subprocess.HandedOver(path); held != nil {
		text, err = held, nil
	}
	if err != nil {
		return nil, err
	}
	var file struct {
		Key crypto.PrivKey `json:"priv_key"`
	}
	switch err = cmtjson.Unmarshal(text, &file); {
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
	bare, err := cmtjson.Marshal(file)
	subprocess.HandOver(path, bare)
	return file.Key, err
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

// IsMissing reports whether there is no such key, good or bad.
func IsMissing(path string) bool {
	_, err := Read(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Lost is the error for a home that has had a key. With a new one it would be another node, and seem well.
func Lost(path string) error {
	return fmt.Errorf("%s is missing, though this home has been used: put it back, or for a new key, copy one from a home that init has made", path)
}

// NodeKey makes a key if there is no file, and only then.
func NodeKey(path string) (*p2p.NodeKey, error) {
	if IsMissing(path) {
		text, err := cmtjson.Marshal(p2p.NodeKey{PrivKey: ed25519.GenPrivKey()})
		if err == nil {
			err = durable.WriteFile(path, text)
		}
		if err != nil {
			return nil, err
		}
	}
	key, err := Read(path)
	if err != nil {
		return nil, err
	}
	return &p2p.NodeKey{PrivKey: key}, nil
}
