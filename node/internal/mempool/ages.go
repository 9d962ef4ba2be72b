package mempool

import (
	"context"
	"path/filepath"
	"time"

	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/mempool/door"
	"example.org/changeover/node/internal/mux"
)

const agesEvery = time.Second

var agesProtocol = mux.Protocol[*gogotypes.BytesValue]{
	ID: mux.Ages, Lane: mux.Bulk, MaxBytes: door.MaxAgesBytes + 16, New: func() *gogotypes.BytesValue { return new(gogotypes.BytesValue) },
}

func (f *Front) agesPath() string { return filepath.Join(f.Dir, datadir.Ages) }

// ShareAges saves how long refused accounts have waited, and tells the configured peers, until ctx ends. It is silent while nobody is refused.
func (f *Front) ShareAges(ctx context.Context, peers func() []p2p.Peer, listed func(p2p.ID) bool) {
	for told := time.Now(); wait.Sleep(ctx, agesEvery); {
		now := time.Now()
		if list := f.door.Ages(now.Sub(told), now); list != nil {
			envelope := agesProtocol.Envelope(&gogotypes.BytesValue{Value: list})
			for _, peer := range peers() {
				if listed(peer.ID()) && mux.Speaks(peer) {
					peer.TrySend(envelope)
				}
			}
		}
		told = now
		f.door.Save(f.agesPath(), now)
	}
}

// AgesHandler believes only configured peers. Any other could put its own transactions first. front is called only once the node runs.
func AgesHandler(front func() *Front, listed func(p2p.ID) bool) mux.Handler {
	return agesProtocol.Handler(func(from p2p.Peer, list *gogotypes.BytesValue) error {
		if listed(from.ID()) {
			return front().door.Learn(list.Value, time.Now())
		}
		return nil
	})
}
