package datadir

import (
	"runtime"
	"slices"
	"strings"
)

// CometBFT reads its blocks and results through the same stores, whoever has asked, and panics at an error. So only the
// stack tells a read that may fail. These functions each serve a client or a peer, and outlive a panic in what they call.
var requestServers = []string{
	"net/http.(*conn).serve",
	"google.golang.org/grpc.(*Server).handleStream",
	"github.com/cometbft/cometbft/p2p/conn.(*MConnection).recvRoutine",
}

// These are in the names of the functions through which a query reaches the application, by ABCI and by gRPC; and of those that
// judge a transaction, which may be below them. A transaction must not be refused for what the node cannot read.
var (
	queryEntries = []string{"application.(*Observed).Query", "baseapp.(*BaseApp).RegisterGRPCServer"}
	txEntries    = []string{"BroadcastTx", "Simulate", "runTx", "RunTx"}
)

// callers names the functions on the stack. It names none if there are too many.
func callers() (names []string) {
	const deeperThanAny = 1024
	stack := make([]uintptr, deeperThanAny)
	depth := runtime.Callers(0, stack)
	frames := runtime.CallersFrames(stack[:depth])
	for more := depth < deeperThanAny; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		names = append(names, frame.Function)
	}
	return names
}

func calledBy(parts []string) bool {
	return slices.ContainsFunc(callers(), func(name string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(name, part) })
	})
}

// checkRead lets damage to a block or its results fail just the request that met it, as on a stock node. The node may have nobody to mend it.
func (db *database) checkRead(err error) error {
	entry := db.name + ".db"
	if !isDamage(err) || entry != Blocks && entry != Results || !calledBy(requestServers) {
		return db.check(err)
	}
	db.data.meet(Damage{entry, err})
	return err
}

// FailsOnlyAQuery does the same for damage to the state. If it is true, the caller must see that the query fails.
func (d *Data) FailsOnlyAQuery(damage Damage) bool {
	if !calledBy(requestServers) || !calledBy(queryEntries) || calledBy(txEntries) {
		return false
	}
	d.meet(damage)
	return true
}

func (d *Data) meet(damage Damage) {
	select {
	case d.met <- damage:
	default:
	}
}

// Met gives such damage, for [Data.Report] once the node can be mended.
func (d *Data) Met() <-chan Damage { return d.met }
