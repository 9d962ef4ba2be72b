package fromconsumer_test

import (
	"context"
	"errors"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/fromconsumer"
)

// consumer stands in for ICS's keeper, which examples/incumbents runs.
type consumer struct {
	fromconsumer.Keeper

	owed, sent                int64
	expired                   error
	queued, reporting, closed bool
}

func (*consumer) IsPreCCV(sdk.Context) bool                              { return true }
func (*consumer) AllowedRewardDenoms(sdk.Context) []string               { return []string{"ulark"} }
func (*consumer) GetBlocksPerDistributionTransmission(sdk.Context) int64 { return 10 }
func (*consumer) GetProviderChannel(sdk.Context) (string, bool)          { return "channel-0", true }
func (c *consumer) PacketSendingPermitted(sdk.Context) bool              { return !c.reporting }
func (c *consumer) IsChannelClosed(sdk.Context, string) bool             { return c.closed }

func (c *consumer) SendRewardsToProvider(sdk.Context) error {
	if c.expired == nil {
		c.owed, c.sent = 0, c.sent+c.owed
	}
	return c.expired
}

func (c *consumer) SendPackets(sdk.Context) {
	c.queued, c.reporting = false, c.reporting || c.queued
}

func (c *consumer) ChanCloseInit(sdk.Context, string, string) error {
	c.closed = true
	return nil
}

type bank struct {
	bankkeeper.Keeper
	owed *int64
}

func (b bank) GetBalance(_ context.Context, _ sdk.AccAddress, denom string) sdk.Coin {
	return sdk.NewInt64Coin(denom, *b.owed)
}

func TestARetiredConsumerSettlesItsDebts(t *testing.T) {
	c := &consumer{owed: 7, expired: errors.New("the client has expired"), reporting: true}
	source := fromconsumer.Config(wiring.Config{Bank: bank{owed: &c.owed}}, c).Incumbent
	at := func(height int64) error { return source.Retire(sdk.Context{}.WithBlockHeight(height)) }

	require.NoError(t, at(9), "it tries only at the usual interval")
	require.ErrorIs(t, at(10), c.expired)
	c.expired = nil
	require.NoError(t, at(20))
	require.Equal(t, consumer{sent: 7, reporting: true}, *c, "the channel stays open for the report")
	c.reporting = false
	require.NoError(t, at(30))
	require.True(t, c.closed)
	c.owed = 7 // it has timed out
	require.NoError(t, at(40))
	require.EqualValues(t, 14, c.sent)
}

func TestAChainThatIsBecomingAConsumerHasNoSet(t *testing.T) {
	_, err := fromconsumer.Config(wiring.Config{}, &consumer{}).Incumbent.Current(sdk.Context{})
	require.ErrorIs(t, err, types.ErrNoSetYet)
}

func TestAPaymentThatFailsHoldsUpNoReport(t *testing.T) {
	c := &consumer{owed: 7, expired: errors.New("transfers are off"), queued: true}
	source := fromconsumer.Config(wiring.Config{Bank: bank{owed: &c.owed}}, c).Incumbent
	require.NoError(t, source.Retire(sdk.Context{}.WithBlockHeight(10)), "a failure undoes the report too")
	require.True(t, c.reporting)
}
