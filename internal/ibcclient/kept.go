package ibcclient

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"sort"
	"strings"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/admit"
	"example.org/changeover/x/changeover/types"
)

// A stock node has no header or set from before it joined, or that it has pruned. But x/changeover keeps past sets, and each [Landmark]'s header.
// They are checked as any others are.

// RecordedSource also serves sets without their headers. [Chain] is one.
type RecordedSource interface {
	Source
	RecordedValidators(ctx context.Context, height int64) (*cmttypes.ValidatorSet, error)
}

// RecordedValidators is the set that signs at height, on an endpoint's word, for a caller that has no header to give its hash.
func (c *Chain) RecordedValidators(ctx context.Context, height int64) (*cmttypes.ValidatorSet, error) {
	reply, err := types.NewQueryClient(c).PastValidators(ctx, &types.QueryPastValidatorsRequest{Height: height})
	if err != nil {
		return nil, err
	}
	return SetOf(reply)
}

// LacksHeight reports whether an endpoint has pruned a height, or joined after it. It goes by CometBFT's words.
func LacksHeight(err error) bool {
	return err != nil && (strings.Contains(err.Error(), " is not available") || strings.Contains(err.Error(), "could not find validator set for height"))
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
	if !askModule(ctx, rpc, "PastValidators", request, &reply) {
		return nil
	}
	set, err := SetOf(&reply)
	if err != nil || !bytes.Equal(set.Hash(), hash) {
		return nil
	}
	return set
}

// SetOf reads an untrusted answer of the module's.
func SetOf(reply *types.QueryPastValidatorsResponse) (_ *cmttypes.ValidatorSet, err error) {
	defer admit.Recover(&err)
	if len(reply.Validators) > cmttypes.MaxVotesCount {
		return nil, errors.New("too many validators")
	}
	members := make([]*cmttypes.Validator, len(reply.Validators))
	for i, v := range reply.Validators {
		key, err := v.PubKey.Parse()
		if err != nil {
			return nil, err
		}
		members[i] = cmttypes.NewValidator(key, v.Power)
	}
	sort.Sort(cmttypes.ValidatorsByVotingPower(members))
	return admittedSet(members)
}
