// Package keyfile is a running node's use of priv_validator_key.json and node_key.json.
package keyfile

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/module/keyfile"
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
	key, err := keyfile.Parse(path, text)
	if err != nil {
		return nil, err
	}
	bare, err := cmtjson.Marshal(keyfile.File{Key: key})
	subprocess.HandOver(path, bare)
	return key, err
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
