package extension

import (
	"bytes"
	"fmt"

	storetypes "cosmossdk.io/store/types"
)

// CheckNamed fails unless the verified store has the SHA-256 of each payload somewhere in a key or a value.
func (l Listing) CheckNamed(store storetypes.KVStore) error {
	unnamed := map[Hash]bool{}
	for _, payload := range l.Payloads {
		unnamed[payload.Hash] = true
	}
	entries := store.Iterator(nil, nil)
	defer entries.Close()
	for ; entries.Valid() && len(unnamed) > 0; entries.Next() {
		for hash := range unnamed {
			if bytes.Contains(entries.Key(), hash[:]) || bytes.Contains(entries.Value(), hash[:]) {
				delete(unnamed, hash)
			}
		}
	}
	if len(unnamed) > 0 {
		return fmt.Errorf("the state does not name %d payloads of %q", len(unnamed), l.Name)
	}
	return nil
}
