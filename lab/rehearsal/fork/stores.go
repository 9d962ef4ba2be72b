package fork

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"cosmossdk.io/log"
	"cosmossdk.io/store/metrics"
	"cosmossdk.io/store/prefix"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/x/changeover/types"
)

// Keys that their modules do not export.
var (
	consensusKey   = []byte("Consensus")
	changeoversKey = []byte{1}
	activeSetKey   = []byte{2}
)

// stores is a copied state, opened without its application: a database names its own stores.
type stores struct {
	storetypes.CommitMultiStore
	io.Closer
	keys map[string]*storetypes.KVStoreKey
}

func isChunked(dir string) bool { return isDir(filepath.Join(dir, chunkedFolder)) }

func backend(dir string) dbm.BackendType {
	if pebbles, _ := filepath.Glob(filepath.Join(dir, stockFolder, "OPTIONS-*")); len(pebbles) > 0 {
		return dbm.PebbleDBBackend
	}
	return dbm.GoLevelDBBackend
}

// Settings are those of app.toml that open the state at dir, or stock IAVL if it has none.
func Settings(dir string) map[string]any {
	store := "iavl"
	if isChunked(dir) {
		store = "chunked"
	}
	return map[string]any{"app-db-backend": string(backend(dir)), "changeover": map[string]any{"store": store}}
}

func open(dir string) (*stores, error) {
	s, openStore := &stores{keys: map[string]*storetypes.KVStoreKey{}}, openStock
	if isChunked(dir) {
		openStore = openChunked
	}
	names, err := openStore(s, dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		s.keys[name] = storetypes.NewKVStoreKey(name)
		s.MountStoreWithDB(s.keys[name], storetypes.StoreTypeIAVL, nil)
	}
	if len(names) == 0 {
		return nil, errors.Join(errors.New("it holds no state"), s.Close())
	}
	if err := s.LoadLatestVersion(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func openStock(s *stores, dir string) (names []string, _ error) {
	db, err := dbm.NewDB("application", backend(dir), filepath.Join(dir, "data"))
	if err != nil {
		return nil, err
	}
	root := rootmulti.NewStore(db, log.NewNopLogger(), metrics.NewNoOpMetrics())
	root.SetIAVLDisableFastNode(true)
	s.CommitMultiStore, s.Closer = root, db
	if height := rootmulti.GetLatestVersion(db); height > 0 {
		info, err := root.GetCommitInfo(height)
		if err != nil {
			return nil, errors.Join(err, db.Close())
		}
		for _, store := range info.StoreInfos {
			names = append(names, store.Name)
		}
	}
	return names, nil
}

func openChunked(s *stores, dir string) (names []string, _ error) {
	chunked, err := multistore.Open(filepath.Join(dir, chunkedFolder), tree.Options{})
	if err != nil {
		return nil, err
	}
	s.CommitMultiStore, s.Closer = chunked, chunked
	for _, root := range chunked.DB().Working().Roots {
		names = append(names, root.Name)
	}
	return names, nil
}

func (s *stores) kv(name string) storetypes.KVStore { return s.GetKVStore(s.keys[name]) }

func (s *stores) read(store string, key []byte, into proto.Message) error {
	if s.keys[store] == nil || !s.kv(store).Has(key) {
		return fmt.Errorf("it has no %s in a store called %q", proto.MessageName(into), store)
	}
	return proto.Unmarshal(s.kv(store).Get(key), into)
}

// entries are none if there is no such store.
func (s *stores) entries(store string, under []byte) map[string][]byte {
	found := map[string][]byte{}
	if s.keys[store] == nil {
		return found
	}
	all := prefix.NewStore(s.kv(store), under).Iterator(nil, nil)
	defer all.Close()
	for ; all.Valid(); all.Next() {
		found[string(all.Key())] = slices.Clone(all.Value())
	}
	return found
}

// State is what a copy holds.
type State struct {
	Height       int64
	AppHash      []byte
	Chunked      bool
	Stores       []string
	Modules      map[string]uint64 // their consensus versions, if the chain has x/upgrade
	BondDenom    string
	Operator     string // the address of any one validator
	NextAccount  uint64 // the number of the rehearsal's first account
	Consensus    cmttypes.ConsensusParams
	Changeovers  int    // that have been planned
	Upgrade      string // the name of one that is scheduled
	PastUpgrades []string
	Inherited    []record.Inherited
}

// Inspect reads the copy at dir.
func Inspect(dir string) (state State, err error) {
	defer func() {
		if cause := recover(); cause != nil { // which is how the SDK's stores fail
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			err = fmt.Errorf("the data is damaged, or is not that of a chain on Cosmos SDK 0.50 to 0.55: %w", err)
		}
	}()
	s, err := open(dir)
	if err != nil {
		return state, err
	}
	defer s.Close()
	var staking stakingtypes.Params
	var consensus cmtproto.ConsensusParams
	if err := errors.Join(s.read(stakingtypes.StoreKey, stakingtypes.ParamsKey, &staking), s.read(consensustypes.StoreKey, consensusKey, &consensus)); err != nil {
		return state, err
	}
	var upgrade upgradetypes.Plan
	_ = s.read(upgradetypes.StoreKey, upgradetypes.PlanKey(), &upgrade) // there is usually none
	last := s.LastCommitID()
	state = State{
		Height: last.Version, AppHash: last.Hash, Chunked: isChunked(dir), Stores: slices.Sorted(maps.Keys(s.keys)), Modules: map[string]uint64{},
		BondDenom: staking.BondDenom, NextAccount: s.nextAccount(),
		Consensus: consensusParams(consensus), Changeovers: len(s.entries(types.StoreKey, changeoversKey)), Upgrade: upgrade.Name, Inherited: s.inherited(),
	}
	for _, stored := range s.entries(stakingtypes.StoreKey, stakingtypes.ValidatorsKey) {
		var validator stakingtypes.Validator
		if err := validator.Unmarshal(stored); err != nil {
			return state, err
		}
		state.Operator = validator.OperatorAddress
	}
	for module, version := range s.entries(upgradetypes.StoreKey, []byte{upgradetypes.VersionMapByte}) {
		state.Modules[module] = sdk.BigEndianToUint64(version)
	}
	const heightBytes = 8 // which come before the name
	for key := range s.entries(upgradetypes.StoreKey, []byte{upgradetypes.DoneByte}) {
		state.PastUpgrades = append(state.PastUpgrades, key[min(heightBytes, len(key)):])
	}
	return state, nil
}

// consensusParams allows for a chain that is older than some of them.
func consensusParams(stored cmtproto.ConsensusParams) cmttypes.ConsensusParams {
	return cmttypes.DefaultConsensusParams().Update(&stored)
}

// nextAccount follows the numbers that were given in order. From SDK 0.54 on nothing counts those, and a new number is a hash with its top bit set.
func (s *stores) nextAccount() uint64 {
	auth, index := s.kv(authtypes.StoreKey), authtypes.AccountNumberStoreKeyPrefix.Bytes()
	next := sdk.BigEndianToUint64(auth.Get(authtypes.GlobalAccountNumberKey))
	last := auth.ReverseIterator(index, slices.Concat(index, []byte{0x80}))
	defer last.Close()
	if last.Valid() {
		next = max(next, sdk.BigEndianToUint64(last.Key()[len(index):])+1)
	}
	return next
}
