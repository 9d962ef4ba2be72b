package changeovertest

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

	"cosmossdk.io/store/cachekv"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
)

// lookups watches the stores, to see staking being asked for a listed validator. That finds code which swallows the error.
// It is the multistore's cache between blocks, since that is the one place that the SDK has for a wrapper of a store.
type lookups struct {
	stores map[storetypes.StoreKey]storetypes.CommitKVStore
	keys   atomic.Pointer[[][]byte]
	found  atomic.Bool
}

// watch loads the stores again, which are still empty.
func (l *lookups) watch(stores storetypes.CommitMultiStore) error {
	l.Reset()
	stores.SetInterBlockCache(l)
	return stores.LoadLatestVersion()
}

func (l *lookups) GetStoreCache(key storetypes.StoreKey, store storetypes.CommitKVStore) storetypes.CommitKVStore {
	l.stores[key] = store
	return watchedStore{store, l}
}

func (l *lookups) Unwrap(key storetypes.StoreKey) storetypes.CommitKVStore { return l.stores[key] }
func (l *lookups) Reset()                                                  { l.stores = map[storetypes.StoreKey]storetypes.CommitKVStore{} }

type watchedStore struct {
	storetypes.CommitKVStore
	lookups *lookups
}

func (w watchedStore) CacheWrap() storetypes.CacheWrap { return cachekv.NewStore(w) }

func (w watchedStore) Get(key []byte) []byte {
	if keys := w.lookups.keys.Load(); keys != nil && slices.ContainsFunc(*keys, func(listed []byte) bool { return bytes.Equal(listed, key) }) {
		w.lookups.found.Store(true)
	}
	return w.CommitKVStore.Get(key)
}

func (l *lookups) watchFor(listed []validator) {
	var keys [][]byte
	for _, v := range listed {
		keys = append(keys, stakingtypes.GetValidatorByConsAddrKey(sdk.ConsAddress(v.address())))
	}
	l.keys.Store(&keys)
}

func (l *lookups) check() error {
	if l.found.Load() {
		return errors.New("the application asked x/staking for a listed validator, and went on without an answer: " + votersAdvice +
			". If it does all its work without that answer, pass the option CopesWithoutStake")
	}
	return nil
}

// checkExtensions comes after several blocks with vote extensions. To ask for a ValidatorStore satisfies the wiring, even if it is then discarded.
func (c *chain) checkExtensions() error {
	extends := slices.ContainsFunc(c.lastCommit.Votes, func(vote abci.ExtendedVoteInfo) bool { return len(vote.VoteExtension) > 0 })
	if extends && !c.unchecked && !c.parts.VoterKeys.Used.Load() {
		return errors.New("the application extends votes, and has looked no voter up in Changeover.ValidatorStore(): give that to baseapp.ValidateVoteExtensions, " +
			"in place of the staking keeper. If the extensions need no voter's key, pass the option UncheckedExtensions")
	}
	c.parts.VoterKeys.Needless.Store(!extends) // it is the test that has turned them on
	return nil
}
