package gather

import (
	"context"
	"time"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

// A stock node is behind if it lacks more than lagBlocks of the chain's, and those took over lagTime.
const lagBlocks, lagTime = 2, 10 * time.Second

// Against corrects what a stock node said after a picture was taken. CometBFT never says again that it is catching up, once it has caught up.
func Against(p *overview.Picture, n overview.Node) overview.Node {
	if n.Stock && n.Stage == overview.NodeReady && p.Height-n.Height > lagBlocks && p.BlockTime.Sub(n.BlockTime) > lagTime {
		n.Stage, n.MayLeave = overview.NodeBehind, false
	}
	return n
}

// askStock makes what it can of a node on the SDK's own start command, which has only CometBFT's routes.
func askStock(ctx context.Context, n Node) overview.Node {
	rpc, err := admit.Dial(n.RPC)
	if err != nil {
		return overview.Node{Name: n.Name, Stage: overview.Unanswered}
	}
	status, err := rpc.Status(ctx)
	if err != nil {
		return overview.Node{Name: n.Name, Stage: overview.Unanswered}
	}
	node := overview.Node{Name: n.Name, Stock: true, Stage: overview.NodeReady, Height: status.SyncInfo.LatestBlockHeight, BlockTime: status.SyncInfo.LatestBlockTime}
	switch {
	case node.Height == 0:
		node.Stage = overview.Joining
	case status.SyncInfo.CatchingUp:
		node.Stage = string(nodestatus.CatchingUp)
	default:
		var own types.QueryValidatorStatusResponse
		request, _ := (&types.QueryValidatorStatusRequest{Address: status.ValidatorInfo.Address.String()}).Marshal() // a string always can be
		reply, err := rpc.ABCIQuery(ctx, "/changeover.v1.Query/ValidatorStatus", request)
		node.MayLeave = err == nil && reply.Response.IsOK() && own.Unmarshal(reply.Response.Value) == nil && own.MayLeave
	}
	return node
}
