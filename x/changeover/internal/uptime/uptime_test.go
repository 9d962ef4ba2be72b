package uptime

import (
	"math/rand/v2"
	"testing"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/testutil"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

func newStores() (sdk.Context, Records, *Infos) {
	key, cdc := storetypes.NewKVStoreKey("store"), codec.NewProtoCodec(codectypes.NewInterfaceRegistry())
	store := runtime.NewKVStoreService(key)
	return testutil.DefaultContext(key, storetypes.NewTransientStoreKey("transient")), New(cdc, store), NewInfos(cdc, store, slashingkeeper.Keeper{}, nil)
}

func TestARunCountsAsItsCommitsWouldAcrossPagesAroundTheWindowAndThroughAnExport(t *testing.T) {
	random, address := rand.New(rand.NewPCG(1, 2)), handoff.Address{1}
	for _, window := range []int64{1, 10, types.PageHeights, 2500, 10_000} {
		ctx, _, infos := newStores()
		info := types.SigningInfo{Validator: address[:], Address: address[:]}
		ring, offset, counter := make([]int64, window), int64(0), int64(0)
		for range 200 {
			commits, missed := random.Int64N([]int64{5, window, 3 * window}[random.IntN(3)]), random.Int64N(2)
			for range commits {
				counter += missed - ring[offset%window]
				ring[offset%window], offset = missed, offset+1
			}
			require.NoError(t, infos.countRun(ctx, &info, offset, missed == 1, window))
			require.Equal(t, [2]int64{offset, counter}, [2]int64{info.IndexOffset, info.MissedBlocksCounter}, "window %d", window)

			exported, err := infos.Export(ctx, nil)
			require.NoError(t, err)
			require.NoError(t, types.GenesisState{SigningInfos: exported}.Validate())
			ctx, _, infos = newStores()
			require.NoError(t, infos.Import(ctx, exported, false))
		}
	}
}

func TestTheMissesOfVersion3AreReadAcrossPagesAndAroundTheRing(t *testing.T) {
	const lap = ringPages * types.PageHeights
	address := handoff.Address{1}
	pageOf := func(height int64) types.MissedPage {
		page := types.MissedPage{Address: address[:], Number: height / types.PageHeights, Bits: make([]byte, types.PageHeights/8)}
		page.Bits[height%types.PageHeights/8] = 1 << (height % 8)
		return page
	}
	ctx, records, _ := newStores()
	require.NoError(t, records.Import(ctx, types.GenesisState{
		Signers:     []types.SignerRecord{{Address: address[:], Missed: 4, Latest: pageOf(lap + 5000)}},
		MissedPages: []types.MissedPage{pageOf(2100), pageOf(lap - 1), pageOf(lap + 3)},
	}, false))
	heights, err := records.missedHeights(ctx, address, lap-1, lap+6000)
	require.NoError(t, err)
	require.Equal(t, []int64{lap - 1, lap + 3, lap + 5000}, heights)

	require.NoError(t, records.DropPages(ctx))
	record, err := records.Of(ctx, address)
	require.NoError(t, err)
	require.Equal(t, types.SignerRecord{Address: address[:], Missed: 4}, record)
}
