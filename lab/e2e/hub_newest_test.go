//go:build e2e

package e2e

import (
	"context"
	"encoding/base64"
	"fmt"
	"testing"

	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/operator/courier"
	"example.org/changeover/x/changeover/types"
)

// The hub's smallest validator is alone at the launch, and is replaced before the vote. The hub
// queues that update, and sends it only at its first epoch after the handshake.
func TestTheChainDoesNotGoToALaunchSetThatTheHubHasReplaced(t *testing.T) {
	sc, err := scenario.Parse(`
name = "stale-launch"
limit = "8m"
chain = { validators = 2, accounts = 100, state = "1MB", block_time = "500ms", keep_blocks = 0 }
hub = { validators = 4, power = [4000, 3000, 3000, 100], churn = "0s", epoch = 90 }
links = { chains = 1, ordered = 0 }
couriers = { count = 2, links = false }
relayers = [{ count = 1, style = "skip", links = 1 }]
`)
	require.NoError(t, err)
	n, err := rehearsal.Prepare(t.Context(), sc, rehearsal.Options{Out: t.TempDir(), BinDir: binDir, Progress: t.Output()})
	require.NoError(t, err)
	t.Cleanup(n.Close)
	ctx, cancel := context.WithTimeout(n.Context(), sc.Limit)
	t.Cleanup(cancel)
	require.NoError(t, n.Start(ctx))
	s := &hubStory{Network: n, ctx: ctx}
	s.courier = s.startCourier(t, n.Layout.Process("courier1"), courier.Config{Chain: s.reach(n.Layout.Chain), Provider: s.reach(n.Layout.Hub)})

	offers := s.Governance.NewSet()
	honest, attacker := offers[:3], offers[3]
	id, err := s.Governance.LaunchConsumer(ctx, offers[3:])
	require.NoError(t, err)
	for _, offer := range offers {
		operator, err := n.Chains.Account(n.Chains.Hub, offer.Validator.AccountKey())
		require.NoError(t, err)
		if offer.Key.Equals(attacker.Key) {
			_, err = operator.Submit(ctx, &icsprovider.MsgOptOut{ConsumerId: id, ProviderAddr: offer.Validator.Operator().String(), Signer: operator.Address()})
		} else {
			_, err = operator.Submit(ctx, &icsprovider.MsgOptIn{
				ConsumerId: id, ProviderAddr: offer.Validator.Operator().String(), Signer: operator.Address(),
				ConsumerKey: fmt.Sprintf(`{"@type":"/cosmos.crypto.ed25519.PubKey","key":%q}`, base64.StdEncoding.EncodeToString(offer.Key.Bytes())),
			})
		}
		require.NoError(t, err)
	}
	s.await(t, "the hub's set is the other three", func() (bool, error) {
		answer, err := icsprovider.NewQueryClient(s.Chains.Hub).QueryConsumerValidators(ctx, &icsprovider.QueryConsumerValidatorsRequest{ConsumerId: id})
		return len(answer.GetValidators()) == len(honest), err
	})

	require.NoError(t, s.Governance.ApprovePlan(ctx, 0, id))
	status, err := s.Chains.Await(ctx, func(status *types.QueryStatusResponse) bool { return status.Changeover.Phase == types.PhaseSwitched })
	require.NoError(t, err)
	first, err := s.Chains.Chain.LightBlock(ctx, status.Changeover.HandoffHeight+1)
	require.NoError(t, err)
	require.Len(t, first.ValidatorSet.Validators, len(honest))
	require.False(t, first.ValidatorSet.HasAddress(attacker.Key.Address()))
}
