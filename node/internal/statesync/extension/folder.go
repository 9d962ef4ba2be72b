package extension

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"

	"example.org/changeover/internal/volume"
)

// Folder holds payloads on their way in or out, each under its hash. Nothing in it is synced or believed.
type Folder string

func (f Folder) path(hash Hash) string { return filepath.Join(string(f), hash.String()) }

// Read returns a payload, if the folder has it whole.
func (f Folder) Read(hash Hash) ([]byte, error) {
	content, err := os.ReadFile(f.path(hash))
	if err == nil && sha256.Sum256(content) != hash {
		return nil, fmt.Errorf("%s is damaged", f.path(hash))
	}
	return content, err
}

func (f Folder) has(payload Payload) bool {
	_, err := f.Read(payload.Hash)
	return err == nil
}

// Add puts a payload in.
func (f Folder) Add(content []byte) (Payload, error) {
	payload := describe(content)
	if f.has(payload) {
		return payload, nil
	}
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return Payload{}, err
	}
	return payload, os.WriteFile(f.path(payload.Hash), content, 0o600)
}

// Prepare leaves in the folder only what is in an inventory, and returns the rest of that, if there is room for it twice: here, and in the application.
func (f Folder) Prepare(inventory Inventory) (lacking []Payload, err error) {
	if err := errors.Join(os.MkdirAll(string(f), 0o700), f.keepOnly(inventory)); err != nil {
		return nil, err
	}
	lacking = slices.DeleteFunc(inventory.Payloads(), f.has)
	var need int64
	for _, payload := range lacking {
		need += 2 * payload.Bytes
	}
	free, err := volume.Free(string(f))
	if err == nil && free < need {
		err = fmt.Errorf("they need %s, and %s has %s", humanize.Bytes(uint64(need)), f, humanize.Bytes(uint64(free)))
	}
	return lacking, err
}

// keepOnly deletes whatever is in none of the inventories.
func (f Folder) keepOnly(inventories ...Inventory) error {
	wanted := map[string]bool{}
	for _, inventory := range inventories {
		for _, payload := range inventory.Payloads() {
			wanted[payload.Hash.String()] = true
		}
	}
	files, err := os.ReadDir(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if !wanted[file.Name()] {
			err = errors.Join(err, os.Remove(filepath.Join(string(f), file.Name())))
		}
	}
	return err
}
