package changeover_test

import (
	"testing"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func (c *chain) formerSigners() (answer types.QueryFormerSignersResponse) {
	c.query("/changeover.v1.Query/FormerSigners", &types.QueryFormerSignersRequest{}, &answer)
	return answer
}

// formerNames are by consensus address.
func (c *chain) formerNames() map[string]string {
	names := map[string]string{}
	for _, former := range c.formerSigners().Signers {
		names[sdk.ConsAddress(must(former.PubKey.Parse()).Address()).String()] = former.Name
	}
	return names
}

func namesOf(sets ...powers) map[string]string {
	names := map[string]string{}
	for _, set := range sets {
		for name := range set {
			names[consAddress(name).String()] = name
		}
	}
	return names
}

func TestFormerSignersKeepTheirNamesThroughHandoffsRotationsAndAnExport(t *testing.T) {
	c := onAList(t, listedSet)
	require.Equal(t, namesOf(oldSet), c.formerNames())
	c.rotateListed("listed1", "listed1", "fresh")
	require.Equal(t, namesOf(oldSet, powers{"listed1": 1}), c.formerNames())

	c.handOver(&types.StakingTerms{}, oldSet)
	all := namesOf(oldSet, listedSet)
	all[consAddress("fresh").String()] = "listed1"
	require.Equal(t, all, c.formerNames())
	require.Equal(t, c.formerSigners().Signers, c.reborn(c.height+1).formerSigners().Signers)
}

func TestFormerSignersAreVotingUntilTheirLastBlock(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(plan(t, paidList(listedSet), types.Rules{}))
	c.startBeating(listedSet)
	c.until(types.PhaseCommitted)
	for range 4 {
		var want [][]byte
		for name := range namesOf(oldSet, listedSet) {
			address := must(sdk.ConsAddressFromBech32(name))
			if c.sets[c.height].HasAddress(address) || c.sets[c.height+1].HasAddress(address) || c.sets[c.height+2].HasAddress(address) {
				want = append(want, address)
			}
		}
		require.ElementsMatch(t, want, c.formerSigners().Voting, c.height)
		c.block()
	}
	require.Len(t, c.formerSigners().Voting, len(listedSet))
}

func TestFormerSignersOfEarlierListsAreNamedByTheUpgrade(t *testing.T) {
	const prefix = 94
	c := onAList(t, listedSet)
	c.rotateListed("listed1", "listed1", "fresh")
	c.handOver(&types.StakingTerms{}, oldSet)
	var keys [][]byte
	stored := storetypes.KVStorePrefixIterator(c.moduleStore(), []byte{prefix})
	for ; stored.Valid(); stored.Next() {
		keys = append(keys, stored.Key())
	}
	require.NoError(t, stored.Close())
	for _, key := range keys {
		c.moduleStore().Delete(key)
	}
	c.moduleStore().Set(versionKey, sdk.Uint64ToBigEndian(3))
	c.block()

	want := namesOf(listedSet)
	want[consAddress("fresh").String()] = "listed1"
	require.Equal(t, want, c.formerNames())
}
