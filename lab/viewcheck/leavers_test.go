package viewcheck

import (
	"testing"
	"time"

	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/types"
)

func TestAStakedValidatorThatIsShedKeepsItsTokensAndIsJailed(t *testing.T) {
	t.Parallel()
	c := newChain(t, founders...)
	c.do(&types.MsgPlan{Authority: authtypes.NewModuleAddress("gov").String(), Plan: must(types.NewPlan(listOf(members...), types.Rules{ShedAfter: 10 * time.Minute}))})
	c.down = []string{"old1"}
	path := "/cosmos/staking/v1beta1/validators/" + valoperOf("old1")
	for limit := c.height + 100; c.sets[c.height].HasAddress(keyOf("old1").PubKey().Address()); {
		require.Less(t, c.height, limit, "it was never shed")
		c.now = c.now.Add(time.Minute)
		c.blocks(1)
		_, said := get(c.view + path)
		require.Contains(t, said, `"tokens":"1000000000","delegator_shares":"1000000000.`, c.height)
	}
	_, said := get(c.view + path)
	require.Contains(t, said, `"jailed":true`)
	_, metrics := get(c.view + "/view/metrics?validator=" + valconsOf("old1"))
	require.Regexp(t, `changeover_signer_jailed.* 1\n`, metrics)
}

func TestAMemberThatIsDroppedKeepsWhatAllItsKeysWerePaid(t *testing.T) {
	t.Parallel()
	c := onAList(t)
	operator := Find(c.page(0).Active, "new1").Operator
	c.rotate("new1", "fresh")
	c.handOver(listOf(members[1:]...), types.Rules{}, members[1:]...)
	require.NotContains(t, names(c.page(0).Active), "new1")
	paid := c.app.BankKeeper.GetBalance(c.state(), accountOf("new1"), larkspur.Denom)
	require.True(t, paid.IsPositive())
	require.Equal(t, map[string]string{larkspur.Denom: paid.Amount.String()}, must(PingPub{REST: c.view}.Commission(t.Context(), operator)))
}
