package doctor

import (
	"context"
	"testing"

	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// withWasm is a chain that also answers for x/wasm.
type withWasm struct{ *ibcclienttest.Chain }

func (c withWasm) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	if method == "/cosmwasm.wasm.v1.Query/Params" {
		method, request = "/cosmos.bank.v1beta1.Query/Params", &gogotypes.Empty{}
	}
	return c.Chain.Invoke(ctx, method, request, reply)
}

func TestOnlyAChainThatRunsContractsMayHaveLinksThatCannotBeSeen(t *testing.T) {
	chain := ibcclienttest.Start(t, "larkspur-1")
	var facts Facts
	facts.readContracts(t.Context(), chain)
	require.False(t, facts.RunsContracts)
	facts.readContracts(t.Context(), withWasm{chain})
	require.True(t, facts.RunsContracts)
}
