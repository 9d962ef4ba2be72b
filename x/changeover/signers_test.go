package changeover_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/payroll"
	"example.org/changeover/x/changeover/types"
)

func (c *chain) signers() (answer types.QuerySignersResponse) {
	c.query("/changeover.v1.Query/Signers", &types.QuerySignersRequest{}, &answer)
	return answer
}

func (c *chain) signer(key string) types.Signer {
	c.Helper()
	signers := c.signers().Signers
	i := slices.IndexFunc(signers, func(s types.Signer) bool { return s.Address == consAddress(key).String() })
	require.GreaterOrEqual(c, i, 0, "%s is no signer", key)
	return signers[i]
}

func earned(s types.Signer) int64 { return s.Paid.Add(s.Owed...).AmountOf(larkspur.Denom).Int64() }

func (c *chain) askSigningInfo(key string) slashingtypes.ValidatorSigningInfo {
	var answer slashingtypes.QuerySigningInfoResponse
	c.query("/cosmos.slashing.v1beta1.Query/SigningInfo", &slashingtypes.QuerySigningInfoRequest{ConsAddress: consAddress(key).String()}, &answer)
	return answer.ValSigningInfo
}

func (c *chain) askSigningInfos(page *query.PageRequest) (addresses []string, _ *query.PageResponse) {
	var answer slashingtypes.QuerySigningInfosResponse
	c.query("/cosmos.slashing.v1beta1.Query/SigningInfos", &slashingtypes.QuerySigningInfosRequest{Pagination: page}, &answer)
	for _, info := range answer.Info {
		addresses = append(addresses, info.Address)
	}
	return addresses, answer.Pagination
}

func (p powers) consAddresses() (addresses []string) {
	for name := range p {
		addresses = append(addresses, consAddress(name).String())
	}
	return addresses
}

func (c *chain) miss(name string, blocks int) {
	c.down[name] = true
	c.blocks(blocks)
	delete(c.down, name)
}

// reborn is a chain that starts from this one's export, and has made a block.
func (c *chain) reborn(height int64) *chain {
	sections := must(c.app.Modules.ExportGenesis(c.state(), c.app.Codec))
	next := startChain(c.TB, must(json.Marshal(sections)), c.state().ConsensusParams(), height, c.now)
	next.block()
	return next
}

func TestSignersUnderStaking(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(distrtypes.NewMsgSetWithdrawAddress(account("old1"), account("treasury")))
	c.miss("old1", 3)
	c.block()
	answer := c.signers()
	require.Equal(t, "/changeover.v1.StakingTerms", answer.Source)
	require.Len(t, answer.Signers, len(oldSet))
	withdrawn := must(c.app.DistrKeeper.WithdrawValidatorCommission(c.state(), operator("old1")))
	require.Positive(t, c.balance(account("treasury")))
	require.Equal(t, types.Signer{
		Name: "old1", Address: consAddress("old1").String(), PubKey: types.PublicKey{Ed25519: consensusKey("old1").PubKey().Bytes()}, Power: 30,
		Payee: account("treasury").String(), Operator: operator("old1").String(), MissedBlocks: 3, Owed: withdrawn,
	}, answer.Signers[0])
	require.EqualValues(t, 3, c.askSigningInfo("old1").MissedBlocksCounter, "x/slashing's own count")
}

func TestSignersUnderAProvider(t *testing.T) {
	h := switched(t, newSet)
	h.miss("new4", 3)
	require.EqualValues(t, 3, h.signer("new4").MissedBlocks)
	require.EqualValues(t, 3, h.askSigningInfo("new4").MissedBlocksCounter)
	addresses, _ := h.askSigningInfos(nil)
	require.ElementsMatch(t, append(oldSet.consAddresses(), newSet.consAddresses()...), addresses)
}

func TestSignersUnderAChainThatIsFollowed(t *testing.T) {
	f := followingFounders(t)
	f.miss("e", 2)
	signer := f.signer("e")
	require.Equal(t, types.Identity{Name: "e", Payee: account("e").String(), Operator: hubOperator("e")}, types.Identity{Name: signer.Name, Payee: signer.Payee, Operator: signer.Operator})
	require.Positive(t, earned(signer))
	require.Equal(t, f.balance(account("e")), earned(signer))
	require.EqualValues(t, 2, signer.MissedBlocks)
	require.EqualValues(t, 2, f.askSigningInfo("e").MissedBlocksCounter)
}

func TestSignersMissesAreCountedInAllAndWithinTheWindow(t *testing.T) {
	c := onAList(t, listedSet)
	var missed []bool
	for i := range 3 * downtimeWindow {
		clear(c.down)
		if i%7 < 2 || i > 30 && i < 35+downtimeWindow {
			c.down["listed1"] = true
		}
		c.block()
		missed = append(missed, c.down["listed1"])
		count := func(last int) int {
			return len(slices.DeleteFunc(slices.Clone(missed[max(0, len(missed)-last):]), func(miss bool) bool { return !miss }))
		}
		require.EqualValues(t, count(len(missed)), c.signer("listed1").MissedBlocks, i)
		require.EqualValues(t, count(downtimeWindow), c.askSigningInfo("listed1").MissedBlocksCounter, i)
		for _, m := range c.status().Active {
			require.Equal(t, consAddress(m.Name).String(), m.Address)
			require.Equal(t, !c.down[m.Name], m.Ready)
		}
	}
	steady := c.signer("listed2")
	require.Zero(t, steady.MissedBlocks)
	require.Equal(t, c.status().Changeover.HandoffHeight+1, steady.SeatedSince)
	require.Equal(t, account("listed2").String(), steady.Payee)
	require.Equal(t, c.balance(account("listed2")), earned(steady))
}

func TestSigningInfosAreOfAllWhoHaveSignedAndStakingsCountIsLeftAlone(t *testing.T) {
	list := powers{"listed1": 1, "listed2": 1, "listed3": 1, "old4": 1}
	c := onAList(t, list)
	c.miss("old4", 5)
	require.EqualValues(t, 5, c.askSigningInfo("old4").MissedBlocksCounter)
	require.Equal(t, consAddress("old1").String(), c.askSigningInfo("old1").Address, "one that was asked for by address")

	all, page := c.askSigningInfos(nil)
	everyone := oldSet.and("listed1").and("listed2").and("listed3").consAddresses()
	require.ElementsMatch(t, everyone, all)
	require.Equal(t, &query.PageResponse{Total: 7}, page)
	for _, reverse := range []bool{false, true} {
		first, page := c.askSigningInfos(&query.PageRequest{Limit: 4, Reverse: reverse})
		byOffset, _ := c.askSigningInfos(&query.PageRequest{Limit: 4, Reverse: reverse, Offset: 4})
		byKey, page := c.askSigningInfos(&query.PageRequest{Limit: 4, Reverse: reverse, Key: page.NextKey})
		require.Equal(t, all, append(first, byKey...))
		require.Equal(t, byKey, byOffset)
		require.Empty(t, page.NextKey)
		slices.Reverse(all)
	}

	request := &abci.RequestQuery{Data: c.app.Codec.MustMarshal(&slashingtypes.QuerySigningInfoRequest{ConsAddress: consAddress("listed1").String()})}
	_, err := c.app.GRPCQueryRouter().Route("/cosmos.slashing.v1beta1.Query/SigningInfo")(c.state(), request)
	require.ErrorContains(t, err, "not found", "a contract in a block is told what x/slashing has stored")

	c.handOver(&types.StakingTerms{}, oldSet)
	require.Zero(t, c.askSigningInfo("old4").MissedBlocksCounter)
	all, _ = c.askSigningInfos(nil)
	require.ElementsMatch(t, everyone, all)
}

func TestSignersThatHaveYetToSignAreNotReady(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(plan(t, paidList(listedSet), types.Rules{Patience: 1}))
	c.startBeating(powers{"listed1": 1, "listed2": 1, "listed3": 1})
	c.down["listed4"] = true
	c.until(types.PhaseArmed)
	for _, m := range c.status().Next {
		require.Equal(t, consAddress(m.Name).String(), m.Address)
	}
	c.until(types.PhaseCommitted)
	for range 5 {
		for _, m := range c.status().Active {
			require.Equal(t, m.Name != "listed4", m.Ready, "%s at %d", m.Name, c.height)
		}
		c.block()
	}
}

func TestSignersOfALongListArePaidInTurnWhatEachBlockEarned(t *testing.T) {
	set := longList(30)
	c := onAList(t, set)
	want := map[string]float64{}
	for name := range set {
		want[name] = float64(earned(c.signer(name)))
	}
	const blocks = 20
	for i := range blocks {
		c.down = map[string]bool{"listed3": true, fmt.Sprint("listed", i): true}
		supply, transfers := c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom), c.countEvents("transfer")
		c.block()
		require.LessOrEqual(t, c.countEvents("transfer")-transfers, payroll.PaidPerBlock+3, "with those of x/mint, to the payroll, and to x/distribution")
		minted := c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom).Sub(supply).Amount.Int64()
		for name, power := range set {
			if !c.down[name] {
				want[name] += float64(minted/2*power) / float64(c.sets[c.height].TotalVotingPower())
			}
		}
	}
	var owed int64
	for name := range set {
		signer := c.signer(name)
		require.InDelta(t, want[name], earned(signer), blocks*payroll.PaidPerBlock/30+2, "each turn rounds down")
		require.Equal(t, c.balance(account(name)), signer.Paid.AmountOf(larkspur.Denom).Int64())
		owed += signer.Owed.AmountOf(larkspur.Denom).Int64()
	}
	require.Positive(t, owed)
	require.GreaterOrEqual(t, c.balance(payroll.Account), owed)

	next := c.reborn(c.height + 1) // whose first block has no commit to pay for
	for name := range set {
		require.Equal(t, earned(c.signer(name)), next.balance(account(name)))
		require.Equal(t, earned(c.signer(name)), earned(next.signer(name)))
	}
	require.Zero(t, next.balance(payroll.Account))

	clear(c.down)
	c.handOver(&types.StakingTerms{}, oldSet)
	require.Zero(t, c.balance(payroll.Account), "nothing stays behind")
}

func TestSignersPayInVastAmountsOrManyTokensFailsNoBlock(t *testing.T) {
	set := longList(12)
	c := onAList(t, set)
	fees := sdk.NewCoins(sdk.NewCoin("vast", math.NewIntWithDecimal(1, 60)))
	for round := range 3 {
		require.NoError(t, c.app.BankKeeper.MintCoins(c.state(), "mint", fees))
		require.NoError(t, c.app.BankKeeper.SendCoinsFromModuleToModule(c.state(), "mint", authtypes.FeeCollectorName, fees))
		c.block()
		fees = nil
		for i := range 40 {
			fees = fees.Add(sdk.NewInt64Coin(fmt.Sprintf("token%dx%d", round, i), 1000))
		}
	}
	c.block()
	for name := range set {
		balances := c.app.BankKeeper.GetAllBalances(c.state(), account(name))
		require.Len(t, balances, 82)
	}
	require.Len(t, c.app.BankKeeper.GetAllBalances(c.state(), payroll.Account), 1)
}

func TestSignersRecordsOutlastAnExport(t *testing.T) {
	c := onAList(t, listedSet)
	c.miss("listed1", 3)
	c.block()
	c.miss("listed1", 2)
	for _, height := range []int64{c.height + 1, 1} {
		next := c.reborn(height)
		require.Equal(t, c.signer("listed1").Paid, next.signer("listed1").Paid)
		next.miss("listed1", 1)
		next.block()
		require.EqualValues(t, 6, next.signer("listed1").MissedBlocks)
		info := next.askSigningInfo("listed1")
		require.EqualValues(t, 6, info.MissedBlocksCounter)
		require.Less(t, info.StartHeight, next.height)
	}
}

func (c *chain) dropPrefixes(first, last byte) {
	var keys [][]byte
	all := c.moduleStore().Iterator([]byte{first}, []byte{last + 1})
	for ; all.Valid(); all.Next() {
		keys = append(keys, all.Key())
	}
	require.NoError(c, all.Close())
	for _, key := range keys {
		c.moduleStore().Delete(key)
	}
}

func TestSignersOfAListThatAnEarlierReleaseSeated(t *testing.T) {
	set := powers{"listed1": 1, "listed2": 1, "listed3": 1, "listed4": 1, "cheat": 1}
	c := onAList(t, set)
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "cheat", 1, c.height, c.now)
	c.blocks(4)
	c.miss("listed1", 3)
	c.asOfVersion1()
	c.dropPrefixes(40, 52)
	before := c.balance(account("listed1"))
	c.upgrade()
	c.requireActive(listedSet) // x/evidence remembers
	require.EqualValues(t, 3, c.signer("listed1").MissedBlocks, "the silence that lasted into the upgrade")
	require.Equal(t, c.balance(account("listed1"))-before, earned(c.signer("listed1")))
}
