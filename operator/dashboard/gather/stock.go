package gather

import (
	"context"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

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
	node := overview.Node{Name: n.Name, Stock: true, Stage: overview.NodeReady, Height: status.SyncInfo.LatestBlockHeight}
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
