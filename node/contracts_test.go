package node_test

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/client/flags"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cast"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/node"
	"example.org/changeover/node/fast"
)

// withContracts is the kind of daemon whose application treats its files as wasmd does. Each transaction is also a
// contract: the state has its hash, and a file has its bytes. The first is pinned, so the application cannot be built without it.
const withContracts = "pseudowasm"

// Files in a node's home that change how it behaves.
const (
	lieFile  = "lie"  // says how it falsifies what it gives its peers
	bareFile = "bare" // has it start without registering the extension
	// uncheckedFile has it keep each payload as the contract that the state has in that place, whatever it holds.
	uncheckedFile = "unchecked"
	slowFile      = "slow" // has it dawdle over each block
)

// syncedFolder, in a node's home, has an empty file in the name of each contract that has been made durable.
const syncedFolder = "synced"

func init() {
	chain := &larkspur.Variant{Stores: []string{withContracts}, Add: addContracts}
	programs[withContracts] = func(root *cobra.Command) {
		node.AddCommands(root, "", daemon.Creator(chain), nil, node.Options{ChunkedStore: true, Replace: fast.Parts})
	}
}

type contracts struct {
	app  *larkspur.App
	home string
}

func addContracts(app *larkspur.App, options servertypes.AppOptions) (larkspur.Additions, error) {
	c := contracts{app, cast.ToString(options.Get(flags.FlagHome))}
	if err := errors.Join(os.MkdirAll(c.path(nil), 0o700), os.MkdirAll(filepath.Join(c.home, syncedFolder), 0o700)); err != nil {
		return larkspur.Additions{}, err
	}
	node.OnSync(func(path string) error {
		return os.WriteFile(filepath.Join(c.home, syncedFolder, filepath.Base(path)), nil, 0o600)
	})
	lock, err := syscall.Open(c.path(nil), syscall.O_RDONLY|syscall.O_CLOEXEC, 0) // and never closed
	if err != nil || syscall.Flock(lock, syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		panic("the application was built twice")
	}
	app.SetPostHandler(c.upload)
	app.SetPrecommiter(func(sdk.Context) {
		if _, err := os.Stat(filepath.Join(c.home, slowFile)); err == nil {
			time.Sleep(time.Second / 2)
		}
	})
	if _, err := os.Stat(filepath.Join(c.home, bareFile)); err == nil {
		return larkspur.Additions{}, nil
	}
	return larkspur.Additions{Loaded: c.pin}, app.SnapshotManager().RegisterExtensions(c)
}

func (c contracts) path(hash []byte) string {
	return filepath.Join(c.home, withContracts, hex.EncodeToString(hash))
}

func (c contracts) store(state storetypes.MultiStore) storetypes.KVStore {
	keys := c.app.CommitMultiStore().(interface {
		StoreKeysByName() map[string]storetypes.StoreKey
	})
	return state.GetKVStore(keys.StoreKeysByName()[withContracts])
}

func (c contracts) save(code []byte) ([]byte, error) {
	hash := sha256.Sum256(code)
	return hash[:], os.WriteFile(c.path(hash[:]), code, 0o600)
}

func (c contracts) readAll(state storetypes.MultiStore) (codes [][]byte, _ error) {
	hashes := c.store(state).Iterator(nil, nil)
	defer hashes.Close()
	for ; hashes.Valid(); hashes.Next() {
		code, err := os.ReadFile(c.path(hashes.Value()))
		if err != nil {
			return nil, err
		}
		codes = append(codes, code)
	}
	return codes, nil
}

// upload reads every earlier contract, so a node that lacks one fails a transaction that others do not.
func (c contracts) upload(ctx sdk.Context, _ sdk.Tx, _, _ bool) (sdk.Context, error) {
	if ctx.ExecMode() != sdk.ExecModeFinalize {
		return ctx, nil
	}
	earlier, err := c.readAll(ctx.MultiStore())
	hash, failure := c.save(ctx.TxBytes())
	c.store(ctx.MultiStore()).Set(sdk.Uint64ToBigEndian(uint64(len(earlier))), hash)
	return ctx, errors.Join(err, failure)
}

func (c contracts) pin() (err error) {
	if first := c.store(c.app.CommitMultiStore()).Get(sdk.Uint64ToBigEndian(0)); first != nil {
		_, err = os.Stat(c.path(first))
	}
	return err
}

func (contracts) SnapshotName() string       { return withContracts }
func (contracts) SnapshotFormat() uint32     { return 1 }
func (contracts) SupportedFormats() []uint32 { return []uint32{1} }

func (c contracts) ChecksPayloads() bool {
	_, err := os.Stat(filepath.Join(c.home, uncheckedFile))
	return err != nil
}

func (c contracts) SnapshotExtension(height uint64, write snapshottypes.ExtensionPayloadWriter) error {
	state, err := c.app.CommitMultiStore().CacheMultiStoreWithVersion(int64(height))
	if err != nil {
		return err
	}
	codes, err := c.readAll(state)
	if lie, _ := os.ReadFile(filepath.Join(c.home, lieFile)); len(codes) > 0 {
		switch string(lie) {
		case "omit":
			codes = codes[:len(codes)-1]
		case "swap":
			codes[len(codes)-1] = []byte("other code")
		}
	}
	for _, code := range codes {
		err = errors.Join(err, write(code))
	}
	return err
}

func (c contracts) RestoreExtension(height uint64, _ uint32, read snapshottypes.ExtensionPayloadReader) error {
	if c.app.CommitMultiStore().LastCommitID().Version != int64(height) {
		return errors.New("the state is not at the height that is being restored")
	}
	state, err := c.app.CommitMultiStore().CacheMultiStoreWithVersion(int64(height))
	if err != nil {
		return err
	}
	for place := uint64(0); ; place++ {
		code, err := read()
		switch {
		case errors.Is(err, io.EOF):
			return c.pin()
		case err == nil && c.ChecksPayloads():
			_, err = c.save(code)
		case err == nil:
			err = os.WriteFile(c.path(c.store(state).Get(sdk.Uint64ToBigEndian(place))), code, 0o600)
		}
		if err != nil {
			return err
		}
	}
}
