package hub

import (
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/x/changeover/hub/types"
	changeover "example.org/changeover/x/changeover/types"
)

var _ changeover.Destination = (*Keeper)(nil)

// Terms is how a plan names a hub.
func (*Keeper) Terms() changeover.Terms { return &types.Terms{} }

// Source is the consumer that the terms name.
func (k *Keeper) Source(terms changeover.Terms) changeover.Source {
	return source{k, *terms.(*types.Terms)}
}

// Prepare starts a link to the consumer that the terms name. If an earlier
// plan named it too, that link carries on: the hub gives a consumer one channel, once.
func (k *Keeper) Prepare(ctx sdk.Context, planned changeover.Terms) error {
	terms := *planned.(*types.Terms)
	clientID, err := k.checkConnection(ctx, terms)
	if err != nil {
		return err
	}
	link, err := k.linkTo(ctx, terms)
	switch {
	case err != nil:
		return err
	case link.HijackedBy != "":
		return changeover.ErrInvalidPlan.Wrapf("consumer %s lost its channel to consumer %s: launch a new one on the hub, and name that",
			terms.ConsumerId, link.HijackedBy)
	case link.Stage >= types.StageLeaving || link.Dropped:
		return changeover.ErrInvalidPlan.Wrapf("the chain and consumer %s have parted: launch a new one on the hub, and name that", terms.ConsumerId)
	}

	latest, err := k.latestLink(ctx)
	if err != nil {
		return err
	}
	// A cancelled plan's link is given up.
	if latest.Id != link.Id && latest.Stage == types.StageJoining {
		if err := k.links.Remove(ctx, latest.Id); err != nil {
			return err
		}
	}
	if link.Id == 0 {
		link = types.Link{Id: latest.Id + 1, ClientId: clientID}
	}
	// The terms of a link that serves change at the swap, and not if the plan is cancelled.
	if link.Stage != types.StageServing {
		link.Terms = terms
	}
	return k.save(ctx, doubtNewest(ctx, link))
}

func (k *Keeper) checkConnection(ctx sdk.Context, terms types.Terms) (clientID string, err error) {
	connection, found := k.ibc.ConnectionKeeper.GetConnection(ctx, terms.ConnectionId)
	if !found || connection.State != connectiontypes.OPEN {
		return "", changeover.ErrInvalidPlan.Wrapf("%s is not an open connection", terms.ConnectionId)
	}
	if status := k.ibc.ClientKeeper.GetClientStatus(ctx, connection.ClientId); status != exported.Active {
		return "", changeover.ErrInvalidPlan.Wrapf("the client of the hub, %s, is %s", connection.ClientId, status)
	}
	channel, found := k.ibc.ChannelKeeper.GetChannel(ctx, transfertypes.PortID, terms.TransferChannelId)
	if !found || channel.State != channeltypes.OPEN || !slices.Equal(channel.ConnectionHops, []string{terms.ConnectionId}) {
		return "", changeover.ErrInvalidPlan.Wrapf("%s is not an open transfer channel on %s", terms.TransferChannelId, terms.ConnectionId)
	}
	return connection.ClientId, nil
}

// EndBlock serves the link whose validators signed the block, and winds down any that did before.
func (k *Keeper) EndBlock(ctx sdk.Context, inPower changeover.Terms) error {
	links, err := k.allLinks(ctx)
	if err != nil {
		return err
	}
	terms, hubInPower := inPower.(*types.Terms)
	// Oldest first, so that one link has left the consumer keeper before the next takes it.
	for _, link := range links {
		switch {
		case hubInPower && link.Terms.SameConsumer(*terms):
			err = k.serve(ctx, link, *terms)
		case link.Stage == types.StageServing:
			if !hubInPower {
				if err := k.listValidators(ctx, nil); err != nil {
					return err
				}
			}
			err = k.beginLeaving(ctx, link)
		case link.Stage >= types.StageLeaving:
			err = k.windDown(ctx, link)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
