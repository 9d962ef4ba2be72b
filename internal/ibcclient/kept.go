package ibcclient

import (
	"context"
	"encoding/hex"
	"sort"
	"strings"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/admit"
	"example.org/changeover/x/changeover/types"
)

// A stock node has no header or set from before it joined, or that it has pruned. But x/changeover keeps past sets, and each handoff's header.
// They are checked as any others are.

// lacksHeight goes by CometBFT's words.
func lacksHeight(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "is not available, lowest height") || strings.Contains(err.Error(), "could not find validator set for height"))
}

func askModule(ctx context.Context, rpc *rpchttp.HTTP, method string, request, reply proto.Message) bool {
	data, err := proto.Marshal(request)
	if err != nil {
		return false
	}
	answer, err := rpc.ABCIQuery(ctx, "/changeover.v1.Query/"+method, data)
	return err == nil && answer.Response.IsOK() && proto.Unmarshal(answer.Response.Value, reply) == nil
}

// keptHeader returns nil if the module has none.
func keptHeader(ctx context.Context, rpc *rpchttp.HTTP, height int64) *cmttypes.SignedHeader {
	var reply types.QueryHandoffHeaderResponse
	if !askModule(ctx, rpc, "HandoffHeader", &types.QueryHandoffHeaderRequest{Height: height}, &reply) {
		return nil
	}
	signed, err := types.ParseSignedHeader(reply.SignedHeader)
	if err != nil || admit.SignedHeader(signed) != nil {
		return nil
	}
	return signed
}

// keptSet returns nil if the module has none.
func keptSet(ctx context.Context, rpc *rpchttp.HTTP, height int64, hash []byte) *cmttypes.ValidatorSet {
	var reply types.QueryPastValidatorsResponse
	request := &types.QueryPastValidatorsRequest{Height: height, ValidatorsHash: hex.EncodeToString(hash)}
	if !askModule(ctx, rpc, "PastValidators", request, &reply) || len(reply.Validators) > cmttypes.MaxVotesCount {
		return nil
	}
	members := make([]*cmttypes.Validator, len(reply.Validators))
	for i, v := range reply.Validators {
		key, err := v.PubKey.Parse()
		if err != nil {
			return nil
		}
		members[i] = cmttypes.NewValidator(key, v.Power)
	}
	sort.Sort(cmttypes.ValidatorsByVotingPower(members))
	set, _ := checkedSet(members, hash)
	return set
}
