package node

import (
	"context"
	"strings"
	"time"

	rpcclient "github.com/cometbft/cometbft/rpc/jsonrpc/client"

	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/signer"
)

// StatusRoute is the RPC route that returns a Status.
const StatusRoute = "changeover_node"

// Stage is how far a node is from being of use.
type Stage string

// The stages, in the order in which a new node goes through them.
const (
	Joining        Stage = "joining"         // it has no state yet
	CatchingUp     Stage = "catching_up"     // it is not at the tip, or cannot tell
	FillingArchive Stage = "filling_archive" // it is at the tip, but lacks old headers
	Uncounted      Stage = "uncounted"       // it is fit to validate, but the chain wants its heartbeat and has none
	Ready          Stage = "ready"
)

// Status is what a node says of itself. As everywhere in the RPC, integers travel as strings.
type Status struct {
	Stage  Stage `json:"stage"`
	Height int64 `json:"height"`
	// The bytes of state that this process has fetched, has to fetch in all, and has served.
	StateBytesFetched int64 `json:"state_bytes_fetched"`
	StateBytesTotal   int64 `json:"state_bytes_total"`
	StateBytesServed  int64 `json:"state_bytes_served"`
	// MayLeave is set once the chain needs nothing more of this validator.
	MayLeave bool `json:"may_leave"`
	// Uncounted says why the chain does not count this node's key as ready, while it is counting.
	Uncounted string `json:"uncounted"`
	// Signing says whether the signing guard is withholding signatures, and why.
	Signing signer.Status `json:"signing"`
}

// FetchStatus asks the node whose RPC is at address, a URL or host:port.
func FetchStatus(ctx context.Context, address string) (Status, error) {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	var status Status
	httpClient, err := rpcclient.DefaultHTTPClient(address)
	if err != nil {
		return status, err
	}
	defer httpClient.CloseIdleConnections()
	client, err := rpcclient.NewWithHTTPClient(address, httpClient)
	if err != nil {
		return status, err
	}
	_, err = client.Call(ctx, StatusRoute, map[string]any{}, &status)
	return status, err
}

func (n *node) status() Status {
	fetched := n.fetched.Read()
	status := Status{Stage: Joining, StateBytesFetched: fetched.Held, StateBytesTotal: fetched.Total, StateBytesServed: n.swarm.Served()}
	if f := n.following.Load(); f != nil {
		status.Stage = f.stage()
		status.Height = f.app.progress().Height
		status.StateBytesServed += f.app.bytesServed.Load()
		status.MayLeave = f.mayLeave.Load()
		status.Signing = f.guard.Status()
		count := f.app.heartbeats.Verdict()
		if status.Uncounted = count.Why; count.Missing && status.Stage == Ready {
			status.Stage = Uncounted
		}
	}
	return status
}

// stage is how far the node is by its own account.
func (f *follower) stage() Stage {
	// Before the first block, no quorum has signed for any state.
	if !f.caughtUp() || f.app.progress().Height == 0 {
		return CatchingUp
	}
	if f.archive != nil && !f.archive.Complete() {
		return FillingArchive
	}
	return Ready
}

// caughtUp is judged afresh for each caller, so that the first request after a
// pause is not answered on what was true before it.
func (f *follower) caughtUp() bool {
	return f.judge.CaughtUp(f.view())
}

func (f *follower) view() catchup.View {
	last := f.app.progress()
	return f.peers.Complete(catchup.View{
		Now:           time.Now(),
		Height:        last.Height,
		Reached:       f.reached,
		BlockTime:     last.Time,
		BlockInterval: f.comet.Consensus.TimeoutCommit,
		BlockSyncing:  f.cmt.ConsensusReactor().WaitSync(),
		Executing:     f.cmt.BlockStore().Height() > last.Height,
	})
}
