//go:build e2e

package e2e

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/operator/courier"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// The hub's powers leave a quorum after each of the three smallest validators is punished in turn,
// and by then give the second more than the third that a light-client attack takes.
const hubScenario = `
name = "hub"
limit = "40m"
chain = { validators = 2, accounts = 100, state = "1MB", block_time = "250ms", keep_blocks = 0 }
hub = { validators = 4, power = [4000, 3000, 1000, 500], churn = "0s" }
links = { chains = 1, ordered = 0 }
couriers = { count = 2, links = false }
relayers = [{ count = 1, style = "skip", links = 1 }]
`

// TestAgainstTheRealHub takes one network through an attacked changeover and the life after it.
// Each chapter starts where the last one ended, since a network takes long to bring up.
func TestAgainstTheRealHub(t *testing.T) {
	t.Parallel()
	ctx, n := startNetwork(t, hubScenario)
	s := &hubStory{Network: n, ctx: ctx}
	s.courier = s.startCourier(t, n.Layout.Process("courier1"), courier.Config{
		Chain: s.reach(n.Layout.Chain), Provider: s.reach(n.Layout.Hub),
	})
	require.NoError(t, n.Fleet.Start(n.Layout.Process("relayer0")))

	for _, chapter := range []struct {
		name string
		play func(*testing.T)
	}{
		{"a consumer launched between Ack and Confirm takes the channel", s.hijackBetweenAckAndConfirm},
		{"a second channel cannot be opened", s.hijackBySecondChannel},
		{"the changeover completes without the attacker", s.completeWithoutTheAttacker},
		{"a skip link is broken until a courier serves it", s.skipLinkNeedsACourier},
		{"staking, governance and rewards go on", s.lifeGoesOn},
		{"later hub updates apply", s.hubUpdatesApply},
		{"downtime reaches the hub", s.downtimeIsPunished},
		{"a double vote reaches the hub", s.doubleVoteIsPunished},
		{"a light-client attack reaches the hub", s.lightClientAttackIsPunished},
		{"old keys are punished in the old stake, with no old node left", s.oldKeysArePunished},
	} {
		if !t.Run(chapter.name, chapter.play) {
			t.Fatalf("the courier's status: %+v", s.courier.Status())
		}
	}
}

type hubStory struct {
	*rehearsal.Network
	ctx context.Context

	courier  *courier.Courier
	withheld atomic.Pointer[withholding]

	consumer string // the one that the plan names
	handoff  int64
}

// withholding is a kind of message that the courier is kept from sending, to give an attacker time.
type withholding struct {
	typeURL string
	due     atomic.Bool // the courier has tried
}

func (s *hubStory) withhold(msg sdk.Msg) *withholding {
	w := &withholding{typeURL: sdk.MsgTypeURL(msg)}
	s.withheld.Store(w)
	return w
}

type delayedAccount struct {
	*ibcclient.Account
	story *hubStory
}

func (a delayedAccount) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	w := a.story.withheld.Load()
	if w != nil && slices.ContainsFunc(msgs, func(msg sdk.Msg) bool { return sdk.MsgTypeURL(msg) == w.typeURL }) {
		w.due.Store(true)
		return nil, errors.New("withheld by the test")
	}
	return a.Account.Submit(ctx, msgs...)
}

func (*hubStory) reach(chain layout.Chain) courier.ChainConfig {
	return courier.ChainConfig{ID: chain.ID, RPC: []string{"http://" + chain.Gateway.RPC}, GasPrice: chain.GasPrice()}
}

// startCourier runs a courier until the test ends, with the key of a process that is not running.
func (s *hubStory) startCourier(t *testing.T, payer *layout.Process, cfg courier.Config) *courier.Courier {
	dir := t.TempDir()
	cfg.KeyFile = "key"
	chains.NameClients(&cfg, s.Chains.OpenedLinks())
	require.NoError(t, os.WriteFile(filepath.Join(dir, cfg.KeyFile), []byte(hex.EncodeToString(payer.AccountKey().Key)), 0o600))
	require.NoError(t, cfg.Save(filepath.Join(dir, "courier.toml")))
	cfg, err := courier.LoadConfig(filepath.Join(dir, "courier.toml"))
	require.NoError(t, err)
	c, err := courier.New(cfg, courier.Options{
		Log:  slog.New(slog.NewTextHandler(t.Output(), nil)),
		Wrap: func(account *ibcclient.Account) ibcclient.Submitter { return delayedAccount{account, s} },
	})
	require.NoError(t, err)
	done := make(chan struct{})
	go func() { defer close(done); c.Run(t.Context()) }()
	t.Cleanup(func() { <-done })
	return c
}

// await polls until the condition holds. An error is as good as "not yet".
func (s *hubStory) await(t *testing.T, what string, holds func() (bool, error)) {
	t.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Minute)
	defer cancel()
	for {
		ok, err := holds()
		if ok && err == nil {
			return
		}
		select {
		case <-ctx.Done():
			t.Fatalf("waiting until %s: %v", what, errors.Join(context.Cause(ctx), err))
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func (s *hubStory) awaitRecord(t *testing.T, what string, holds func(providertypes.ConsumerRecord) bool) (state *providertypes.QueryConsumerRecordResponse) {
	t.Helper()
	s.await(t, what, func() (_ bool, err error) {
		state, err = providertypes.NewQueryClient(s.Chains.Chain).ConsumerRecord(s.ctx, &providertypes.QueryConsumerRecordRequest{})
		return err == nil && holds(state.Record), err
	})
	return state
}

func (s *hubStory) status(t *testing.T) *types.QueryStatusResponse {
	status, err := s.Chains.Status(s.ctx)
	require.NoError(t, err)
	return status
}

func (s *hubStory) tip(t *testing.T) *cmttypes.LightBlock {
	tip, err := s.Chains.Chain.Tip(s.ctx)
	require.NoError(t, err)
	return tip
}

func (s *hubStory) waitBlocks(t *testing.T, blocks int64) {
	_, err := s.Chains.Chain.WaitFor(s.ctx, s.tip(t).Height+blocks)
	require.NoError(t, err)
}

// awaitHubsSet waits until the chain's blocks are signed by exactly the set that the hub has for it.
func (s *hubStory) awaitHubsSet(t *testing.T, wanted func(*cmttypes.ValidatorSet) bool) {
	t.Helper()
	s.await(t, "the chain has the hub's set", func() (bool, error) {
		answer, err := icsprovider.NewQueryClient(s.Chains.Hub).QueryConsumerValidators(s.ctx, &icsprovider.QueryConsumerValidatorsRequest{ConsumerId: s.consumer})
		if err != nil {
			return false, err
		}
		tip, err := s.Chains.Chain.Tip(s.ctx)
		if err != nil || tip.ValidatorSet.Size() != len(answer.Validators) {
			return false, err
		}
		for _, v := range answer.Validators {
			_, member := tip.ValidatorSet.GetByAddress(ed25519.PubKey(v.ConsumerKey.GetEd25519()).Address())
			if member == nil || member.VotingPower != v.ConsumerPower {
				return false, nil
			}
		}
		return wanted(tip.ValidatorSet), nil
	})
}
