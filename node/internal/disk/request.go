package disk

import (
	"runtime"
	"slices"
)

// CometBFT reads its blocks and results through the same stores, whoever has asked, and panics at an error. So only the
// stack tells a read that may fail. These functions each serve a client or a peer, and outlive a panic in what they call.
var requestServers = []string{
	"net/http.(*conn).serve",
	"github.com/cometbft/cometbft/rpc/jsonrpc/server.(*wsConnection).readRoutine",
	"google.golang.org/grpc.(*Server).handleStream",
	"github.com/cometbft/cometbft/p2p/conn.(*MConnection).recvRoutine",
}

func servesRequest() bool {
	const deeperThanAny = 256
	callers := make([]uintptr, deeperThanAny)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for more := true; more; {
		var frame runtime.Frame
		if frame, more = frames.Next(); slices.Contains(requestServers, frame.Function) {
			return true
		}
	}
	return false
}

// checkRead lets damage to a block or its results fail just the request that met it, as on a stock node. The node may have nobody to mend it.
func (db *database) checkRead(err error) error {
	entry := db.name + ".db"
	if !isDamage(err) || entry != Blocks && entry != Results || !servesRequest() {
		return db.check(err)
	}
	select {
	case db.data.met <- Damage{entry, err}:
	default:
	}
	return err
}

// Met gives such damage, for [Data.Report] once the node can be mended.
func (d *Data) Met() <-chan Damage { return d.met }
