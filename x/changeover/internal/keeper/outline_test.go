package keeper

import (
	"math"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/testutil"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func emptyKeeper() (*Keeper, sdk.Context) {
	registry, key := codectypes.NewInterfaceRegistry(), storetypes.NewKVStoreKey(types.ModuleName)
	types.RegisterInterfaces(registry)
	return New(Config{Codec: codec.NewProtoCodec(registry), Store: runtime.NewKVStoreService(key)}), testutil.DefaultContext(key, storetypes.NewTransientStoreKey("transient"))
}

func storeChangeoverOf180(t testing.TB, k *Keeper, ctx sdk.Context, outline types.Changeover) {
	terms, whole := new(types.ListTerms), outline
	for range 180 {
		terms.Validators = append(terms.Validators, types.ListedValidator{PubKey: types.PublicKey{Ed25519: make([]byte, 32)}, Power: 1, Name: "name", Payee: string(make([]byte, 45))})
		whole.PeakReady = append(whole.PeakReady, make([]byte, 20))
	}
	source, err := codectypes.NewAnyWithValue(terms)
	require.NoError(t, err)
	whole.Plan.Source, whole.HandoffHeight, whole.PassedOver = source, 99, whole.PeakReady[:1]
	require.NoError(t, k.changeovers.Set(ctx, whole.Id, whole))
}

func TestTheOutlineIsOfTheLatestChangeoverWhicheverAHeartbeatNames(t *testing.T) {
	k, ctx := emptyKeeper()
	for _, latest := range []types.Changeover{
		{},
		{Id: 1, Phase: types.PhaseSwitched, ArmedHeight: 7, Plan: types.Plan{Rules: types.Rules{HeartbeatLife: time.Minute}}},
		{Id: 2, Phase: types.PhaseArmed, ArmedHeight: 300, Plan: types.Plan{Rules: types.Rules{HeartbeatLife: time.Second, ArmingBlocks: 9}}},
	} {
		if latest.Id > 0 {
			storeChangeoverOf180(t, k, ctx, latest)
		}
		for _, named := range []uint64{0, 1, 2, 3, math.MaxUint64} {
			outline, err := k.latestOutline(ctx, named)
			require.NoError(t, err)
			require.Equal(t, latest, outline, "plan %d is named", named)
		}
	}
}

func BenchmarkLatest(b *testing.B) {
	k, ctx := emptyKeeper()
	storeChangeoverOf180(b, k, ctx, types.Changeover{Id: 1})
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			_, _ = k.latest(ctx)
		}
	})
	b.Run("outline", func(b *testing.B) {
		for b.Loop() {
			_, _ = k.latestOutline(ctx, 1)
		}
	})
}
