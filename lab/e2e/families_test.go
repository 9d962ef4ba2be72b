//go:build e2e && slow

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distribution "github.com/cosmos/cosmos-sdk/x/distribution/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/releases"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/operator/courier"
	"example.org/changeover/x/changeover/types"
)

func TestAChainOnSDK54ChangesHandsThoughNodesFail(t *testing.T) { rehearseFamily(t, "sdk54") }
func TestAChainOnSDK55ChangesHandsThoughNodesFail(t *testing.T) { rehearseFamily(t, "sdk55") }

// daemonOn is built by "make sdk54" or "make sdk55". Every other program is on SDK 0.53.
func daemonOn(family string) string { return filepath.Join(binDir, family, "larkspurd") }

func rehearseFamily(t *testing.T, family string) {
	t.Parallel()
	r := rehearseWith(t, binDir, "../scenarios/families.toml", "--daemon", daemonOn(family))
	require.Zero(t, r.Exit)
	require.Equal(t, "switched", r.Outcome)
	require.True(t, r.Audit.Passed)
	require.Greater(t, r.Audit.Checked.Replayed, r.HandoffHeight)
	require.Positive(t, r.Payments.Saved)
	require.Equal(t, r.Payments.Offered, r.Payments.Saved)
	require.Positive(t, r.Packets.Received)
	require.Equal(t, r.Links.Total, r.Links.Following)
}

func TestAConsumerUpgradesToSDK54AndGoesOnServingTheHub(t *testing.T) { upgradeConsumer(t, "sdk54") }
func TestAConsumerUpgradesToSDK55AndGoesOnServingTheHub(t *testing.T) { upgradeConsumer(t, "sdk55") }

// upgradeConsumer starts on the last release, in which Interchain Security's own keeper writes the state.
func upgradeConsumer(t *testing.T, family string) {
	t.Parallel()
	bin := t.TempDir()
	install := func(program string) {
		program, err := filepath.Abs(program)
		require.NoError(t, err)
		link := filepath.Join(bin, filepath.Base(program))
		require.NoError(t, errors.Join(os.RemoveAll(link), os.Symlink(program, link)))
	}
	for _, name := range []string{"changeover", "changeover-lab", "linkd", "interchain-security-pd"} {
		install(filepath.Join(binDir, name))
	}
	install(releases.Second.Daemon(t))
	ctx, n := startNetworkWith(t, bin, leavingScenario)
	s := &hubStory{Network: n, ctx: ctx}
	s.courier = s.startCourier(t, n.Layout.Process("courier0"), courier.Config{Chain: s.reach(n.Layout.Chain), Provider: s.reach(n.Layout.Hub)})
	s.launch(t)
	require.NoError(t, s.Governance.ApprovePlan(ctx, 0, s.consumer))
	s.awaitHandoffs(t, 1)
	s.hubUpdatesApply(t)

	height := s.tip(t).Height + 120 // which the vote does not outlast
	require.NoError(t, s.Governance.Pass(ctx, "Take a later SDK",
		&upgradetypes.MsgSoftwareUpgrade{Authority: authority, Plan: upgradetypes.Plan{Name: family, Height: height}}))
	s.stopForUpgrade(t, s.Layout.Chain.Nodes)
	install(daemonOn(family))
	for _, node := range s.Layout.Chain.Nodes {
		require.NoError(t, s.Fleet.Start(node))
	}
	s.awaitStatus(t, "the chain has passed the upgrade", func(status *types.QueryStatusResponse) bool { return status.Height > height+2 })

	s.hubUpdatesApply(t)
	require.Empty(t, s.status(t).Alarm)
	// Not by validators' outstanding rewards, which each change of stake has paid out.
	sent, voucher := s.leave(t), voucherOf(layout.ChainDenom, s.Chains.HubLink.Transfer.B)
	s.await(t, "the hub has all that it was sent", func() (bool, error) {
		answer, err := banktypes.NewQueryClient(s.Chains.Hub).SupplyOf(ctx, &banktypes.QuerySupplyOfRequest{Denom: voucher})
		return err == nil && answer.Amount.Amount.Equal(sent), err
	})
	s.await(t, "its validators and their delegators have had all but the tax", func() (bool, error) {
		waiting, err := banktypes.NewQueryClient(s.Chains.Hub).Balance(ctx,
			&banktypes.QueryBalanceRequest{Address: authtypes.NewModuleAddress(icsprovider.ConsumerRewardsPool).String(), Denom: voucher})
		if err != nil {
			return false, err
		}
		tax, err := distribution.NewQueryClient(s.Chains.Hub).CommunityPool(ctx, &distribution.QueryCommunityPoolRequest{})
		return err == nil && tax.Pool.AmountOf(voucher).TruncateInt().Add(waiting.Balance.Amount).LTE(sent.MulRaw(4).QuoRaw(100)), err
	})
}
