package doctor

import (
	"context"
	"testing"

	distributiontypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"example.org/changeover/internal/knownbug"
)

// emptyCoin gives a community pool whose one coin has no fields.
type emptyCoin struct{ grpc.ClientConnInterface }

func (emptyCoin) Invoke(_ context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	if pool, asked := reply.(*distributiontypes.QueryCommunityPoolResponse); asked {
		return pool.Unmarshal([]byte{0x0a, 0})
	}
	return nil
}

func TestAnAnswerThatLacksAnAmountCausesNoPanic(t *testing.T) {
	if knownbug.Open(t, "K4-27", "should not panic") {
		return
	}
	require.NotPanics(t, func() { _, _ = communityPool(t.Context(), emptyCoin{}) })
}
