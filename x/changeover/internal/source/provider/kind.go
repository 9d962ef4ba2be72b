package provider

import (
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/internal/module/proofspecs"
	"example.org/changeover/x/changeover/provider/types"
	changeover "example.org/changeover/x/changeover/types"
)

var _ changeover.SourceKind = (*Keeper)(nil)

// Terms is how a plan names a provider.
func (*Keeper) Terms() changeover.Terms { return &types.Terms{} }

// Source is the consumer that the terms name.
func (k *Keeper) Source(terms changeover.Terms) changeover.Source {
	return source{k, *terms.(*types.Terms)}
}

// Prepare starts a consumer to the consumer that the terms name. If an earlier
// plan named it too, that consumer carries on: the provider gives a consumer one channel, once.
func (k *Keeper) Prepare(ctx sdk.Context, planned changeover.Terms) error {
	terms := *planned.(*types.Terms)
	clientID, err := k.checkConnection(ctx, terms)
	if err != nil {
		return err
	}
	record, err := k.recordFor(ctx, terms)
	if err != nil {
		return err
	}
	switch spent, err := k.spent.Has(ctx, consumerKey(terms)); {
	case err != nil:
		return err
	case spent:
		return changeover.ErrInvalidPlan.Wrapf("consumer %s had its one channel under a plan that was cancelled: launch a new one on the provider, and name that", terms.ConsumerId)
	case record.HijackedBy != "":
		return changeover.ErrInvalidPlan.Wrapf("consumer %s lost its channel to consumer %s: launch a new one on the provider, and name that",
			terms.ConsumerId, record.HijackedBy)
	case record.Stage >= types.StageLeaving || record.Stopped:
		return changeover.ErrInvalidPlan.Wrapf("the chain and consumer %s have parted: launch a new one on the provider, and name that", terms.ConsumerId)
	}

	latest, err := k.latestRecord(ctx)
	if err != nil {
		return err
	}
	if latest.Id != record.Id && latest.Stage == types.StageJoining {
		if err := k.giveUp(ctx, latest); err != nil {
			return err
		}
	}
	if record.Id == 0 {
		record = types.ConsumerRecord{Id: latest.Id + 1, ClientId: clientID}
	}
	// The terms of a consumer that serves change at the swap, and not if the plan is cancelled.
	if record.Stage != types.StageServing {
		record.Terms = terms
	}
	return k.save(ctx, doubtNewest(ctx, record))
}

// giveUp forgets a cancelled plan's consumer. If the provider has answered its handshake, it can have no other channel.
func (k *Keeper) giveUp(ctx sdk.Context, record types.ConsumerRecord) error {
	if record.FeePool != "" || record.ChannelProven {
		if err := k.spent.Set(ctx, consumerKey(record.Terms), record.Terms); err != nil {
			return err
		}
	}
	return k.records.Remove(ctx, record.Id)
}

func consumerKey(terms types.Terms) string { return terms.ConnectionId + "/" + terms.ConsumerId }

func (k *Keeper) checkConnection(ctx sdk.Context, terms types.Terms) (clientID string, err error) {
	connection, found := k.ibc.ConnectionKeeper.GetConnection(ctx, terms.ConnectionId)
	if !found || connection.State != connectiontypes.OPEN {
		return "", changeover.ErrInvalidPlan.Wrapf("%s is not an open connection", terms.ConnectionId)
	}
	if status := k.ibc.ClientKeeper.GetClientStatus(ctx, connection.ClientId); status != exported.Active {
		return "", changeover.ErrInvalidPlan.Wrapf("the client of the provider, %s, is %s", connection.ClientId, status)
	}
	state, _ := k.ibc.ClientKeeper.GetClientState(ctx, connection.ClientId)
	if client, hasSpecs := state.(*ibctm.ClientState); hasSpecs {
		if err := proofspecs.Check(connection.ClientId, client.ProofSpecs); err != nil {
			return "", changeover.ErrInvalidPlan.Wrap(err.Error())
		}
	}
	channel, found := k.ibc.ChannelKeeper.GetChannel(ctx, transfertypes.PortID, terms.TransferChannelId)
	if !found || channel.State != channeltypes.OPEN || !slices.Equal(channel.ConnectionHops, []string{terms.ConnectionId}) {
		return "", changeover.ErrInvalidPlan.Wrapf("%s is not an open transfer channel on %s", terms.TransferChannelId, terms.ConnectionId)
	}
	return connection.ClientId, nil
}

// EndBlock serves the consumer whose validators signed the block, and winds down any that did before.
func (k *Keeper) EndBlock(ctx sdk.Context, inPower changeover.Terms) error {
	newest, err := k.latestRecord(ctx)
	if err != nil || newest.Id == 0 {
		return err
	}
	if err := k.announceImported(ctx); err != nil {
		return err
	}
	previous, err := k.recordWhere(ctx, func(record types.ConsumerRecord) bool { return record.Id < newest.Id })
	if err != nil {
		return err
	}
	// Only the newest can be joining, so any that serves is one of these two.
	recent := []types.ConsumerRecord{newest}
	if previous.Id != 0 {
		recent = []types.ConsumerRecord{previous, newest}
	}
	if err := k.windDownOneBefore(ctx, recent[0].Id); err != nil {
		return err
	}
	terms, providerInPower := inPower.(*types.Terms)
	// Oldest first, so that one consumer has left the consumer's store before the next takes it.
	for _, record := range recent {
		switch {
		case providerInPower && record.Terms.SameConsumer(*terms):
			err = k.serve(ctx, record, *terms)
		case record.Stage == types.StageServing:
			if !providerInPower {
				if err := k.listValidators(ctx, nil); err != nil {
					return err
				}
			}
			err = k.beginLeaving(ctx, record)
		case record.Stage >= types.StageLeaving:
			err = k.windDown(ctx, record, 1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
