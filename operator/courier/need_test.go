package courier

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/light"
	cmttypes "github.com/cometbft/cometbft/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/changeover/internal/ibcclient"
)

func TestDecide(t *testing.T) {
	old := members{"a": 10, "b": 10, "c": 10}
	reweighted := members{"a": 30, "b": 10, "c": 5}
	twoStay := members{"a": 10, "b": 10, "x": 40}
	oneStays := members{"a": 10, "x": 10, "y": 10}
	provider := members{"x": 10, "y": 10, "z": 10}
	handoff, back := old.block(50, provider), provider.block(70, old)

	frozen := old.trustedAt(10, oneThird)
	frozen.client.State.FrozenHeight = clienttypes.NewHeight(0, 1)

	tip := func(m members, height int64, absent ...string) view { return view{tip: m.block(height, m, absent...)} }
	after := func(v view, handoffs ...*cmttypes.LightBlock) view { v.handoffs = handoffs; return v }

	for _, c := range []struct {
		name   string
		client standing
		view   view
		now    int64 // as a height; zero for the tip's
		need   need
		target int64
	}{
		{name: "the same set", client: old.trustedAt(10, twoThirds), view: tip(old, 400)},
		{name: "the same keys at other powers", client: old.trustedAt(10, twoThirds), view: tip(reweighted, 60)},
		{name: "two-thirds stay, and one is enough", client: old.trustedAt(10, oneThird), view: tip(twoStay, 60)},
		{name: "exactly two-thirds is not enough", client: old.trustedAt(10, twoThirds), view: tip(twoStay, 60), need: needBridge, target: 60},
		{name: "exactly a third is not enough", client: old.trustedAt(10, oneThird), view: tip(oneStays, 60), need: needBridge, target: 60},
		{name: "members count only if they sign", client: old.trustedAt(10, oneThird), view: tip(twoStay, 60, "b"), need: needBridge, target: 60},
		{name: "no update helps a client that wants every signature", client: old.trustedAt(10, ibctm.Fraction{Numerator: 1, Denominator: 1}), view: tip(old, 60)},
		{name: "our endpoint is behind the client", client: provider.trustedAt(80, oneThird), view: tip(old, 40)},

		{name: "L is the tip", client: old.trustedAt(10, oneThird), view: after(view{tip: handoff}, handoff), need: needHandoff, target: 50},
		{name: "L is long past", client: old.trustedAt(49, oneThird), view: after(tip(provider, 700), handoff), need: needHandoff, target: 50},
		{name: "L has landed, and is the tip", client: provider.trustedAt(50, oneThird), view: after(view{tip: handoff}, handoff)},
		{name: "L has landed", client: provider.trustedAt(50, oneThird), view: after(tip(provider, 400), handoff), need: needBeyond, target: 400},
		{name: "L+1 has landed", client: provider.trustedAt(51, oneThird), view: after(tip(provider, 400), handoff)},
		{name: "a relayer crossed by itself", client: provider.trustedAt(55, oneThird), view: after(tip(provider, 60), handoff)},
		{name: "the first of two handoffs", client: old.trustedAt(10, oneThird), view: after(tip(old, 90), handoff, back), need: needHandoff, target: 50},
		{name: "the second of two handoffs", client: provider.trustedAt(50, oneThird), view: after(tip(old, 90), handoff, back), need: needHandoff, target: 70},
		{name: "a handoff that the history hides", client: old.trustedAt(10, oneThird), view: tip(provider, 51), need: needBridge, target: 51},
		{name: "L is pruned, and the old set still signs", client: old.trustedAt(10, oneThird), view: view{tip: twoStay.block(60, twoStay), pruned: 50}, need: needBypass, target: 60},
		{name: "L is pruned, and passed", client: old.trustedAt(55, oneThird), view: view{tip: twoStay.block(60, twoStay), pruned: 50}},

		{name: "just short of the age", client: old.trustedAt(10, oneThird), view: tip(old, 509)},
		{name: "of age", client: old.trustedAt(10, oneThird), view: tip(old, 510), need: needRefresh, target: 510},
		{name: "of age in a stall, with time to gain", client: old.trustedAt(10, oneThird), view: tip(old, 300), now: 600, need: needRefresh, target: 300},
		{name: "of age in a stall, with none", client: old.trustedAt(10, oneThird), view: tip(old, 12), now: 600},
		{name: "in its last second", client: old.trustedAt(10, oneThird), view: tip(old, 1009), need: needRefresh, target: 1009},
		{name: "expired", client: old.trustedAt(10, oneThird), view: after(tip(provider, 1010), handoff)},
		{name: "frozen", client: frozen, view: after(tip(provider, 60), handoff)},
	} {
		t.Run(c.name, func(t *testing.T) {
			need, target := decide(c.client, c.view, timeOf(max(c.now, c.view.tip.Height)), trustingPeriod/2)
			require.Equal(t, c.need, need)
			if need != needNothing {
				require.Equal(t, c.target, target.Height)
			}
		})
	}
}

// history is a chain's blocks, from height 1.
type history []*cmttypes.LightBlock

func (h history) LightBlock(_ context.Context, height int64) (*cmttypes.LightBlock, error) {
	return h[height-1], nil
}

func (h history) Validators(_ context.Context, height int64, _ []byte) (*cmttypes.ValidatorSet, error) {
	return h[height-1].ValidatorSet, nil
}

func (history) Landmarks(context.Context) ([]ibcclient.Landmark, error) { return nil, nil }

func drawHistory(t *rapid.T) history {
	name := rapid.Custom(func(t *rapid.T) string { return fmt.Sprint("v", rapid.IntRange(0, 9).Draw(t, "name")) })
	power := rapid.Int64Range(1, 20)
	set := members(rapid.MapOfN(name, power, 1, 5).Draw(t, "first set"))
	var blocks history
	for height := range int64(12) {
		next := maps.Clone(set)
		names := slices.Sorted(maps.Keys(set))
		if len(names) > 1 && rapid.Bool().Draw(t, "one leaves") {
			delete(next, rapid.SampledFrom(names).Draw(t, "leaver"))
		}
		if rapid.Bool().Draw(t, "one joins") {
			next[name.Draw(t, "joiner")] = power.Draw(t, "power")
		}
		var absent []string
		if idler := rapid.SampledFrom(names).Draw(t, "idler"); 3*set[idler] < set.set().TotalVotingPower() {
			absent = append(absent, idler)
		}
		blocks, set = append(blocks, set.block(height+1, next, absent...)), next
	}
	return blocks
}

// The oracle is the function that a stock client runs.
func TestPaysExactlyWhenASkipWouldFail(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		blocks := drawHistory(t)
		level := rapid.SampledFrom([]ibctm.Fraction{oneThird, {Numerator: 1, Denominator: 2}, twoThirds}).Draw(t, "trust level")
		accepts := func(trusted int64, block *cmttypes.LightBlock) bool {
			return light.Verify(blocks[trusted-1].SignedHeader, blocks[trusted].ValidatorSet, block.SignedHeader, block.ValidatorSet,
				trustingPeriod, block.Time, time.Second, level.ToTendermint()) == nil
		}
		trusted := int64(1)
		for _, tip := range blocks[1:] {
			if rapid.Bool().Draw(t, "the courier is down") {
				continue
			}
			s := members{"unused": 1}.trustedAt(trusted, level)
			s.trust.Next, s.client.Consensus.NextValidatorsHash = blocks[trusted].ValidatorSet, blocks[trusted-1].NextValidatorsHash

			need, target := decide(s, view{tip: tip}, tip.Time, trustingPeriod/2)
			require.Equal(t, accepts(trusted, tip), need == needNothing)
			if need == needNothing {
				continue
			}
			path, err := ibcclient.FindPath(t.Context(), blocks, s.trust, target, ibcclient.Bisect)
			require.NoError(t, err)
			for _, hop := range need.worthPaying(path) {
				require.False(t, accepts(trusted, tip), "paid for a header that was not needed")
				require.True(t, accepts(trusted, hop.To))
				trusted = hop.To.Height
			}
			require.True(t, accepts(trusted, tip))
		}
	})
}

func TestRefreshAge(t *testing.T) {
	const day = 24 * time.Hour
	require.Equal(t, 7*day, refreshAge(14*day, 0, 0))
	require.Equal(t, day, refreshAge(14*day, day, 0))
	require.Equal(t, 7*day, refreshAge(14*day, 30*day, 0), "no setting lets a client expire")
	require.Greater(t, refreshAge(14*day, 0, 0.999), 14*day/3, "a relayer that refreshes at a third comes first")
}
