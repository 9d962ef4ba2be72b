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
// They start from a header that the two have in common, and that has not expired. If sound is the height of one, that spares a search which a forger can make long.
func (d Direction) Refute(ctx context.Context, height, sound int64) ([]sdk.Msg, error) {
	held, err := d.clientAt(ctx, height)
	if err != nil {
		return nil, err
	}
	witness, err := d.From.Chain.Tip(ctx)
	if err == nil && witness.Height > height {
		witness, err = d.From.Chain.LightBlock(ctx, height)
	}
	if err != nil {
		return nil, err
	}
	if agrees, err := held.Agrees(ctx, d.From.Chain, witness); agrees || err != nil {
		return nil, err
	}
	host, err := d.To.Chain.Latest(ctx)
	if err != nil {
		return nil, err
	}
	if witness.Height < height { // a lower header that is no earlier conflicts too
		if witness, err = held.WithinDrift(ctx, d.From.Chain, witness, host.Time); err != nil {
			return nil, err
		}
		if witness.Time.Before(held.Consensus.Timestamp) {
			return nil, ErrTooEarly
		}
	}
	agreed := d.agreedAt(ctx, sound, host.Time.Add(timeToReport))
	if agreed == nil || sound >= witness.Height {
		if agreed, err = d.agreedBelow(ctx, witness.Height, host.Time); err != nil {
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

// agreedAt is nil unless the client can be shown to hold From's header at a height, and still trusts it.
func (d Direction) agreedAt(ctx context.Context, height int64, now time.Time) *Client {
	client, err := d.clientAt(ctx, height)
	if err != nil || !now.Before(client.Expiry()) {
		return nil
	}
	if agrees, _ := d.startsFrom(ctx, client); !agrees {
		return nil
	}
	return client
}

// agreedBelow finds the client as of a header that is From's too. Its strides double, since a forger may have given it any number.
func (d Direction) agreedBelow(ctx context.Context, height int64, now time.Time) (*Client, error) {
	for tries, stride := 0, int64(1); tries < maxHops; tries++ {
		earlier, err := d.To.Chain.ClientAsOf(ctx, d.To.ClientID, max(height-stride, 0))
		if err == nil && !now.Before(earlier.Expiry()) { // ibc-go prunes only one at each update
			err = fmt.Errorf("%w: what client %s holds up to height %d has expired", ErrNoPath, d.To.ClientID, earlier.Height())
		}
		if errors.Is(err, ErrNoPath) && stride > 1 { // that was before the oldest that it trusts
			stride /= 2
			continue
		} else if err != nil {
			return nil, err
		}
		if agrees, err := d.startsFrom(ctx, earlier); agrees || err != nil {
			return earlier, err
		}
		height, stride = earlier.Height(), min(2*stride, earlier.Height())
	}
	return nil, fmt.Errorf("%w: client %s has no header in common with %s", ErrNoPath, d.To.ClientID, d.From.Chain.ID())
}

// startsFrom reports whether From's headers can be verified from the client's consensus state.
func (d Direction) startsFrom(ctx context.Context, client *Client) (bool, error) {
	block, err := d.From.Chain.LightBlock(ctx, client.Height())
	if err != nil {
		return false, err
	}
	agrees, _ := client.Agrees(ctx, d.From.Chain, block) // an upgrade that cannot be judged must not end the search
	return agrees, nil
}

// Agrees reports whether the client's consensus state is true of a chain, or fails if there is no telling.
// The block is the chain's at the client's height, or its tip if that is lower.
func (c *Client) Agrees(ctx context.Context, source Source, block *cmttypes.LightBlock) (bool, error) {
	switch {
	case c.JustUpgraded():
		return c.upgradeIsTrue(ctx, source, block)
	case block.Height < c.Height() && block.Time.Before(c.Consensus.Timestamp):
		return false, ErrTooEarly
	}
	return c.standsAt(block) && bytes.Equal(c.Consensus.NextValidatorsHash, block.NextValidatorsHash), nil
}
