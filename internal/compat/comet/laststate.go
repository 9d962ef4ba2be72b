package comet

import (
	"bytes"
	"sync/atomic"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/types"
)

const stateKey = "stateKey"

// DecodeOnce returns a store that decodes the state only when its record in db has changed. The record has three validator sets.
func DecodeOnce(states StateStore, db dbm.DB) StateStore {
	return &decodingOnce{StateStore: states, db: db}
}

type decodingOnce struct {
	StateStore
	db   dbm.DB
	last atomic.Pointer[decodedState]
	set  atomic.Pointer[decodedSet]
}

type decodedSet struct {
	height     int64
	validators *types.ValidatorSet
}

type decodedState struct {
	record []byte
	state  State
}

func (d *decodingOnce) Load() (State, error) {
	record, err := d.db.Get([]byte(stateKey))
	if err != nil || len(record) == 0 {
		return d.StateStore.Load()
	}
	last := d.last.Load()
	if last == nil || !bytes.Equal(last.record, record) {
		state, err := NewStateStore(oneRecord{d.db, record}, StateStoreOptions{}).Load()
		if err != nil {
			return state, err
		}
		last = &decodedState{record, state}
		d.last.Store(last)
	}
	return last.state.Copy(), nil
}

// LoadValidators keeps the last that it read. Each /status asks, and CometBFT then works out the priorities of every height since the set changed.
func (d *decodingOnce) LoadValidators(height int64) (*types.ValidatorSet, error) {
	last := d.set.Load()
	if last == nil || last.height != height {
		validators, err := d.StateStore.LoadValidators(height)
		if err != nil {
			return nil, err
		}
		last = &decodedSet{height, validators}
		d.set.Store(last)
	}
	return last.validators.Copy(), nil
}

// oneRecord gives CometBFT the very record that was read, though a later one may have been saved since.
type oneRecord struct {
	dbm.DB
	record []byte
}

func (o oneRecord) Get([]byte) ([]byte, error) { return o.record, nil }
