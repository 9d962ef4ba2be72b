package mempool

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/x/changeover/types"
)

// savedBytes bounds the file, and so the time that it adds to a stop.
const savedBytes = 64 << 20

// Save writes what waits to the disk, for the next start to offer once. No answer rests on that: it spares the clients of a node
// with no peer from sending again.
func (f *Front) Save(waiting Listing) {
	var saved mempoolproto.Txs
	size := 0
	for _, tx := range slices.Concat(*f.saved.Load(), waiting.ReapMaxTxs(-1)) {
		if size += len(tx); size <= savedBytes && !types.IsHeartbeatTx(tx) {
			saved.Txs = append(saved.Txs, tx)
		}
	}
	if len(saved.Txs) == 0 {
		return
	}
	text, err := saved.Marshal()
	if err == nil {
		err = durable.WriteFile(f.savedPath(), text)
	}
	if err != nil {
		f.Log.Error("Cannot save the mempool, so its transactions must be sent again unless a peer has them", "err", err)
	}
}

func (f *Front) savedPath() string { return filepath.Join(f.Dir, datadir.SavedMempool) }

// readSaved carries on without what cannot be read.
func (f *Front) readSaved() cmttypes.Txs {
	var saved mempoolproto.Txs
	text, err := os.ReadFile(f.savedPath())
	if err = errors.Join(err, saved.Unmarshal(text)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.Log.Error("Cannot read all of the mempool that the last stop saved", "err", err)
	}
	return cmttypes.ToTxs(saved.Txs)
}

// offerSaved keeps only those for which the backend has no room or no state yet.
func (f *Front) offerSaved(ctx context.Context) {
	saved := slices.Clone(*f.saved.Load())
	if len(saved) == 0 {
		return
	}
	saved = slices.DeleteFunc(saved, func(tx cmttypes.Tx) bool {
		return ctx.Err() == nil && !isPutOff(f.Backend.Admit(ctx, Offer{Tx: tx, Since: time.Now(), Leftover: true}))
	})
	if f.saved.Store(&saved); len(saved) == 0 {
		_ = os.Remove(f.savedPath()) // to read it again would do no harm
	}
}
