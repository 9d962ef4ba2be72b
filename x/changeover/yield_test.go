package changeover_test

import (
	"testing"

	"cosmossdk.io/math"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/types"
)

// requireTrueYield holds the wallets' formula, times the stakers' share, against what the stakers get in a block.
func (c *chain) requireTrueYield(want float64) {
	c.Helper()
	c.blocks(3)
	var answer types.QueryStakersShareResponse
	c.query("/changeover.v1.Query/StakersShare", &types.QueryStakersShareRequest{}, &answer)
	share := math.LegacyMustNewDecFromStr(answer.Share).MustFloat64()
	require.InDelta(c, want, share, 1e-9)

	rewards := func() (sum float64) {
		for name := range oldSet {
			sum += c.rewards(name).MustFloat64()
		}
		return sum
	}
	before, supply := rewards(), c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom)
	c.block()
	minted := c.app.BankKeeper.GetSupply(c.state(), larkspur.Denom).Sub(supply).Amount.Int64()
	tax := must(c.app.DistrKeeper.GetCommunityTax(c.state())).MustFloat64()
	require.InEpsilon(c, rewards()-before, float64(minted)*(1-tax)*share, 0.001)
}

func TestTheStakersShareGivesTheTrueYield(t *testing.T) {
	c := newChain(t, oldSet)
	c.requireTrueYield(1)
	list := paidList(listedSet)
	c.handOver(list, listedSet)
	c.requireTrueYield(0.5)
	c.down["listed1"] = true
	c.requireTrueYield(0.625)
	clear(c.down)
	list.Validators[0].Payee, list.Validators[1].Payee = "", ""
	c.handOver(list, listedSet)
	c.requireTrueYield(0.75)

	switched(t, newSet).requireTrueYield(1)
}
