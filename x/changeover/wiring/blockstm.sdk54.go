//go:build ignore

package wiring

import (
	"errors"
	"sync/atomic"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp/txnrunner"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/internal/module/wired"
)

// blockSTM keeps a runner that lacks the module's stores from committing a block. It would take them for the first store that it has.
type blockSTM struct{ hasStores, ran atomic.Bool }

// BlockSTM takes the place of txnrunner.NewSTMRunner, after Load. The runner has the module's stores beside
// those that are given, can estimate a block that has heartbeats, and gets the same results as BaseApp's own.
func (c *Changeover) BlockSTM(stores []storetypes.StoreKey, workers int, estimate bool, coinDenom func(storetypes.MultiStore) string) (sdk.TxRunner, error) {
	if !c.wired {
		return nil, wrong(errors.New("the stores are not all mounted yet: call BlockSTM after Load"))
	}
	c.blockSTM.hasStores.Store(true)
	decode := c.cfg.App.TxDecode
	parallel := txnrunner.NewSTMRunner(family.Estimable(decode), family.WithStores(stores, c.storeKeys()), workers, estimate, coinDenom)
	return family.DecodingFirst{Parallel: parallel, Decode: decode}, nil
}

func (c *Changeover) storeKeys() (keys []storetypes.StoreKey) {
	for _, name := range c.Stores() {
		keys = append(keys, c.cfg.Keys[name])
	}
	return keys
}

// showStoresToBlockSTM is for a program that links our node. It begins each block, since an application may set its runner at any time.
func (c *Changeover) showStoresToBlockSTM() error {
	if wired.Insides == nil {
		return nil
	}
	c.blockSTM.hasStores.Store(true)
	return wired.Insides.MendBlockSTM(c.cfg.App, c.storeKeys()...)
}

// noteTx knows BlockSTM by its cache, which BaseApp's own runner does not make.
func (b *blockSTM) noteTx(ctx sdk.Context) {
	if !b.hasStores.Load() && ctx.IncarnationCache() != nil {
		b.ran.Store(true)
	}
}

func (b *blockSTM) check() error {
	if b.ran.Load() {
		return errors.New("BlockSTM may lack the module's stores, and would then write to another: make the runner with Changeover.BlockSTM")
	}
	return nil
}
