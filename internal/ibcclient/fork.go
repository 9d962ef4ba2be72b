package ibcclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// ErrTooEarly means that a client holds a header which the chain has not reached, by height or by time. It may yet prove true.
var ErrTooEarly = errors.New("the chain has not come as far as the client")

// timeToReport is how long a header must still be trusted for a report to start from it without a search for a later one.
const timeToReport = 5 * time.Minute

// Refute compares the header that To's client holds at a height with From's. If they differ, it returns updates with From's own headers,
// one of which freezes the client. Each must have a transaction to itself, since a frozen client refuses the rest.
// No endpoint can make these up: they are signed by validators whom the client trusts.
//
// They start from a header that the two have in common. If sound is the height of one, that spares a search which a forger can make long.
func (d Direction) Refute(ctx context.Context, height, sound int64) ([]sdk.Msg, error) {
	held, err := d.clientAt(ctx, height)
	if err != nil {
		return nil, err
	}
	witness, err := d.From.Chain.Tip(ctx)
	if err == nil && witness.Height > height {
		witness, err = d.From.Chain.LightBlock(ctx, height)
	}
	switch {
	case err != nil || held.holds(witness):
		return nil, err
	case witness.Height < height && witness.Time.Before(held.Consensus.Timestamp): // a lower header that is no earlier conflicts too
		return nil, ErrTooEarly
	}
	now, err := d.To.Chain.Latest(ctx)
	if err != nil {
		return nil, err
	}
	agreed := d.agreedAt(ctx, sound)
	if agreed == nil || sound >= witness.Height || agreed.Expiry().Before(now.Time.Add(timeToReport)) {
		if agreed, err = d.agreedBelow(ctx, witness.Height); err != nil {
			return nil, err
		}
	}
	return agreed.Updates(ctx, d.From.Chain, witness, Bisect, d.To.Sender.Address())
}

func (d Direction) clientAt(ctx context.Context, height int64) (*Client, error) {
	client, err := d.To.Chain.Client(ctx, d.To.ClientID)
	if err != nil || client.Height() == height {
		return client, err
	}
	client.State.LatestHeight.RevisionHeight = uint64(height)
	return d.To.Chain.withConsensus(ctx, client)
}

// agreedAt is nil unless the client can be shown to hold From's header at a height.
func (d Direction) agreedAt(ctx context.Context, height int64) *Client {
	client, err := d.clientAt(ctx, height)
	if err != nil {
		return nil
	}
	if block, err := d.From.Chain.LightBlock(ctx, height); err != nil || !client.holds(block) {
		return nil
	}
	return client
}

// agreedBelow finds the client as of a header that is From's too. Its strides double, since a forger may have given it any number.
func (d Direction) agreedBelow(ctx context.Context, height int64) (*Client, error) {
	for tries, stride := 0, int64(1); tries < maxHops; tries++ {
		earlier, err := d.To.Chain.ClientAsOf(ctx, d.To.ClientID, max(height-stride, 0))
		if errors.Is(err, ErrNoPath) && stride > 1 { // that was before its oldest
			stride /= 2
			continue
		} else if err != nil {
			return nil, err
		}
		block, err := d.From.Chain.LightBlock(ctx, earlier.Height())
		if err != nil || earlier.holds(block) {
			return earlier, err
		}
		height, stride = earlier.Height(), min(2*stride, earlier.Height())
	}
	return nil, fmt.Errorf("%w: client %s has no header in common with %s", ErrNoPath, d.To.ClientID, d.From.Chain.ID())
}

func (c *Client) holds(block *cmttypes.LightBlock) bool {
	return c.standsAt(block) && bytes.Equal(c.Consensus.NextValidatorsHash, block.NextValidatorsHash)
}
