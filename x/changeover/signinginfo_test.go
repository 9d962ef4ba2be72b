package changeover_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/internal/uptime"
	"example.org/changeover/x/changeover/types"
)

// twins are two chains whose validators have the same history. On one they are staked throughout, so x/slashing counts their votes.
// The other hands over to a list of them. The validator "user" joins and leaves, and on the list it may have another key.
type twins struct {
	*testing.T

	staked, listed *chain
	key            string
}

func newTwins(t *testing.T) *twins {
	w := &twins{T: t, staked: newChain(t, oldSet), listed: newChain(t, oldSet), key: "user"}
	w.setWindow(downtimeWindow)
	w.bond(false)
	w.staked.do(createValidator(t, "user", 10))
	return w
}

// setWindow also keeps x/slashing from jailing, which a list never does.
func (w *twins) setWindow(window int64) {
	for _, c := range []*chain{w.staked, w.listed} {
		params := must(c.app.SlashingKeeper.GetParams(c.state()))
		params.SignedBlocksWindow, params.MinSignedPerWindow = window, math.LegacyZeroDec()
		c.do(&slashingtypes.MsgUpdateParams{Authority: governance, Params: params})
	}
}

// bond decides whether the staked chain has room for "user".
func (w *twins) bond(bonded bool) {
	params := must(w.staked.app.StakingKeeper.GetParams(w.staked.state()))
	params.HistoricalEntries = 0 // whose keeper panics if the limit falls between two blocks
	if params.MaxValidators = uint32(len(oldSet)); bonded {
		params.MaxValidators++
	}
	require.NoError(w, w.staked.app.StakingKeeper.SetParams(w.staked.state(), params))
}

func (w *twins) setDown(name string, down bool) {
	for _, c := range []*chain{w.staked, w.listed} {
		for _, key := range []string{name, name + "'"} {
			if delete(c.down, key); down {
				c.down[key] = true
			}
		}
	}
}

// blocks makes them on both chains, and requires the same answers after each.
func (w *twins) blocks(count int) {
	w.Helper()
	for range count {
		w.listed.block()
		if w.listed.isActive("user'") {
			w.key = "user'"
		}
		w.bond(w.listed.isActive(w.key))
		w.staked.block()

		want, got := w.staked.allSigningInfos(), w.listed.allSigningInfos()
		for i := range want {
			if want[i].Address == consAddress("user").String() {
				want[i].Address = consAddress(w.key).String()
				require.Equal(w, want[i], w.listed.askSigningInfo(w.key), "at height %d", w.listed.height)
			}
		}
		require.ElementsMatch(w, want, got, "at height %d", w.listed.height)
	}
}

func (c *chain) allSigningInfos() []slashingtypes.ValidatorSigningInfo {
	var answer slashingtypes.QuerySigningInfosResponse
	c.query("/cosmos.slashing.v1beta1.Query/SigningInfos", &slashingtypes.QuerySigningInfosRequest{}, &answer)
	return answer.Info
}

func (w *twins) miss(name string, blocks int) {
	w.Helper()
	w.setDown(name, true)
	w.blocks(blocks)
	w.setDown(name, false)
}

func (w *twins) amend(withUser bool) {
	w.Helper()
	set := maps.Clone(oldSet)
	if withUser {
		set["user"] = 10
	}
	w.listed.do(plan(w, paidList(set), types.Rules{}))
	w.listed.startBeating(set.and(w.key))
	for w.blocks(1); w.listed.phase() != types.PhaseSwitched; {
		w.blocks(1)
	}
	w.blocks(2)
}

func (w *twins) rotate() {
	w.Helper()
	w.listed.do(listRotation("user", "user", "user'"))
	w.listed.beating["user'"] = true
	w.blocks(6)
	require.Equal(w, "user'", w.key)
}

func (w *twins) export() {
	down := w.listed.down
	w.staked, w.listed = w.staked.reborn(w.staked.height+1), w.listed.reborn(w.listed.height+1)
	w.staked.down, w.listed.down = maps.Clone(down), maps.Clone(down)
	w.blocks(3)
}

func TestSigningInfosAreThoseOfStakedValidatorsWithTheSameHistory(t *testing.T) {
	w := newTwins(t)
	w.miss("old4", 7) // under staking
	w.blocks(2)
	w.setDown("old4", true)
	w.amend(true)
	w.setDown("old4", false)

	w.miss("user", 20)
	w.blocks(3)
	w.amend(true)
	require.EqualValues(t, 20, w.listed.askSigningInfo("user").MissedBlocksCounter)
	w.miss("user", 2*downtimeWindow)
	w.blocks(downtimeWindow / 2)

	w.setDown("user", true)
	w.amend(false)
	w.setDown("user", false)
	w.blocks(downtimeWindow)
	require.Positive(t, w.listed.askSigningInfo("user").MissedBlocksCounter, "the window counts only its own blocks")
	w.amend(true)
	w.blocks(downtimeWindow)

	w.miss("user", 5)
	w.setWindow(downtimeWindow + 17)
	w.miss("user", 4)
	w.blocks(9)
	w.setWindow(downtimeWindow - 11)
	w.blocks(downtimeWindow)

	w.setDown("user", true)
	w.rotate()
	w.export()
	w.setDown("user", false)
	w.blocks(5)
	gone := must(w.listed.app.Query(t.Context(), &abci.RequestQuery{
		Path: "/cosmos.slashing.v1beta1.Query/SigningInfo", Data: must((&slashingtypes.QuerySigningInfoRequest{ConsAddress: consAddress("user").String()}).Marshal()),
	}))
	require.Contains(t, gone.Log, "not found", "its info has moved to the new key")

	w.setDown("user", true)
	w.blocks(2)
	w.staked.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "user", 10, w.staked.height, w.staked.now)
	w.listed.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, w.key, 10, w.listed.height, w.listed.now)
	w.blocks(5)
	require.True(t, w.listed.askSigningInfo(w.key).Tombstoned)
	require.Equal(t, 2, w.listed.countEvents(slashingtypes.EventTypeSlash))
	require.Equal(t, 2, w.staked.countEvents(slashingtypes.EventTypeSlash))
	w.amend(true)
	w.export()
}

func TestSigningInfosAreThoseOfStakedValidatorsInRandomHistories(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := newTwins(t), rand.New(rand.NewPCG(seed, 0))
			w.amend(true)
			for range 60 {
				switch event := random.IntN(20); {
				case event < 3:
					w.amend(event > 0)
				case event < 5: // x/slashing would jail for more misses than the window has
					misses := max(w.staked.askSigningInfo("user").MissedBlocksCounter, w.staked.askSigningInfo("old4").MissedBlocksCounter)
					if window := 30 + random.Int64N(30); misses < 5 || window > must(w.staked.app.SlashingKeeper.SignedBlocksWindow(w.staked.state())) {
						w.setWindow(window)
					}
				case event < 6:
					w.export()
				default:
					w.setDown([]string{"user", "old4"}[event%2], random.IntN(3) == 0)
				}
				w.blocks(random.IntN(4))
			}
		})
	}
}

func TestSigningInfosTombstoneTheNewestKeyForWhatAnEarlierOneSigned(t *testing.T) {
	c := onAList(t, listedSet)
	offence := c.height
	c.rotateListed("listed1", "listed1", "fresh")
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "listed1", 1, offence, c.now)
	c.blocks(3)
	require.True(t, c.askSigningInfo("fresh").Tombstoned)
	c.handOver(&types.StakingTerms{}, oldSet)
	require.True(t, c.askSigningInfo("fresh").Tombstoned, "under the next source too")
}

func TestSigningInfosNeverHaveMoreMissesThanTheWindow(t *testing.T) {
	c := onAList(t, listedSet)
	c.miss("listed1", downtimeWindow)
	params := must(c.app.SlashingKeeper.GetParams(c.state()))
	params.SignedBlocksWindow = 10
	c.do(&slashingtypes.MsgUpdateParams{Authority: governance, Params: params})
	for left := range int64(10) {
		c.block()
		require.Equal(t, 9-left, c.askSigningInfo("listed1").MissedBlocksCounter)
	}
}

func TestSigningInfosInheritALongWindowFromStaking(t *testing.T) {
	const window, offset = 5000, 5000 + 3000
	c := newChain(t, oldSet)
	params := must(c.app.SlashingKeeper.GetParams(c.state()))
	params.SignedBlocksWindow = window
	c.do(&slashingtypes.MsgUpdateParams{Authority: governance, Params: params})
	info := must(c.app.SlashingKeeper.GetValidatorSigningInfo(c.state(), consAddress("old4")))
	info.IndexOffset, info.MissedBlocksCounter = offset, 3
	require.NoError(t, c.app.SlashingKeeper.SetValidatorSigningInfo(c.state(), consAddress("old4"), info))
	places := []int64{3050, 3080, 4500}
	for _, place := range places {
		require.NoError(t, c.app.SlashingKeeper.SetMissedBlockBitmapValue(c.state(), consAddress("old4"), place, true))
	}
	c.handOver(paidList(oldSet), oldSet)
	for range 100 {
		c.block()
		info = c.askSigningInfo("old4")
		ahead := slices.DeleteFunc(slices.Clone(places), func(place int64) bool { return place < info.IndexOffset%window })
		require.Len(t, ahead, int(info.MissedBlocksCounter))
	}
	require.EqualValues(t, 1, info.MissedBlocksCounter)
}

func TestSigningInfosCostNoWriteWhileNothingChanges(t *testing.T) {
	c := onAList(t, listedSet)
	c.down["listed1"] = true
	c.blocks(2)
	stored := func() (values [][]byte) {
		all := c.moduleStore().Iterator([]byte{50}, []byte{53})
		for ; all.Valid(); all.Next() {
			values = append(values, all.Value())
		}
		require.NoError(t, all.Close())
		return values
	}
	before := stored()
	c.blocks(2 * downtimeWindow)
	require.NotEmpty(t, before)
	require.Equal(t, before, stored())
}

// asOfVersion3 leaves the signers' records as 0.3.0 would have, if one key had missed these heights.
func (c *chain) asOfVersion3(key string, missed []int64) {
	c.dropPrefixes(50, 52)
	record := types.SignerRecord{Address: consAddress(key), Missed: int64(len(missed))}
	record.Latest = types.MissedPage{Address: record.Address, Bits: make([]byte, types.PageHeights/8)}
	for _, height := range missed {
		record.Latest.Bits[height/8] |= 1 << (height % 8)
	}
	c.moduleStore().Set(append([]byte{44}, record.Address...), must(record.Marshal()))
	c.moduleStore().Set(versionKey, sdk.Uint64ToBigEndian(3))
	require.NoError(c, c.app.UpgradeKeeper.SetModuleVersionMap(c.state(), module.VersionMap{types.ModuleName: 3}))
}

func TestSigningInfosAreRebuiltFromTheRecordsOfVersion3(t *testing.T) {
	for name, upgrade := range map[string]func(*chain) *chain{
		"an upgrade": func(c *chain) *chain { c.upgrade(); return c },
		"an export":  func(c *chain) *chain { return c.reborn(c.height + 1) },
	} {
		t.Run(name, func(t *testing.T) {
			set := listedSet.and("listed5").and("listed6").and("listed7").and("cheat")
			c := onAList(t, set)
			c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "cheat", 1, c.height, c.now)
			c.blocks(3)
			missed := []int64{c.height, c.height + 1, c.height + 2}
			c.miss("listed1", len(missed))
			c.now = c.now.Add(time.Minute)
			delete(set, "cheat")
			c.handOver(paidList(set), set)
			c.miss("listed2", 4)
			c.asOfVersion3("listed1", missed)

			var before slashingtypes.QuerySigningInfoResponse
			request := &abci.RequestQuery{Data: must((&slashingtypes.QuerySigningInfoRequest{ConsAddress: consAddress("listed1").String()}).Marshal())}
			asked := must(c.app.GRPCQueryRouter().Route("/cosmos.slashing.v1beta1.Query/SigningInfo")(c.state().WithIsCheckTx(true), request))
			require.NoError(t, before.Unmarshal(asked.Value))
			require.EqualValues(t, 3, before.ValSigningInfo.MissedBlocksCounter, "in a query of a height of version 3")

			c = upgrade(c)
			for key, misses := range map[string]int64{"listed1": 3, "listed2": 4, "listed3": 0} {
				info := c.askSigningInfo(key)
				require.Equal(t, misses, info.MissedBlocksCounter, key)
				require.GreaterOrEqual(t, info.IndexOffset, misses, key)
			}
			require.True(t, c.askSigningInfo("cheat").Tombstoned)
			require.EqualValues(t, 3, c.signer("listed1").MissedBlocks)

			c.blocks(int(missed[0] + downtimeWindow - c.height))
			require.EqualValues(t, 3, c.askSigningInfo("listed1").MissedBlocksCounter)
			c.blocks(4)
			require.Zero(t, c.askSigningInfo("listed1").MissedBlocksCounter, "they have left the window")
		})
	}
}

func TestALongWindowsMissesAreTakenOverPageByPage(t *testing.T) {
	const window = 100_000
	c, key := newChain(t, oldSet), consAddress("gone")
	slashing, places := c.app.SlashingKeeper, []int64{window - 1}
	for place := int64(3 * types.PageHeights); place < 5*types.PageHeights; place += 1 + place/types.PageHeights%2 {
		places = append(places, place)
	}
	params := must(slashing.GetParams(c.state()))
	params.SignedBlocksWindow = window
	require.NoError(t, slashing.SetParams(c.state(), params))
	require.NoError(t, slashing.SetMissedBlockBitmapValue(c.state(), key, 0, false)) // a chunk with no miss
	for _, place := range places {
		require.NoError(t, slashing.SetMissedBlockBitmapValue(c.state(), key, place, true))
	}
	require.NoError(t, slashing.SetValidatorSigningInfo(c.state(), key, slashingtypes.NewValidatorSigningInfo(key, 0, 2*window, c.now, false, int64(len(places)))))

	counter, ctx := uptime.NewCounter(c.app.Codec, c.app.Store(types.StoreKey), slashing), c.state()
	require.NoError(t, counter.Adopt(ctx, types.AddressOf(key)))
	require.Less(t, ctx.GasMeter().GasConsumed(), uint64(500_000))
	var adopted []int64
	for _, page := range must(counter.Export(ctx)).Bitmaps {
		for place := range int64(types.PageHeights) {
			if page.Bits[place/8]>>(place%8)&1 == 1 {
				adopted = append(adopted, page.Number*types.PageHeights+place)
			}
		}
	}
	slices.Sort(places)
	require.Equal(t, places, adopted)
}
