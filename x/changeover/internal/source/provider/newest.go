package provider

import (
	"context"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/internal/module/absence"
	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/types"
	changeover "example.org/changeover/x/changeover/types"
)

// clockSlack is how far the provider's clock may be ahead of the chain's.
const clockSlack = 10 * time.Second

// doubtNewest makes a consumer wait for a proof that is younger than the plan just approved.
// If the channel is yet to be opened, every proof about it will be, whatever the clocks say.
func doubtNewest(ctx sdk.Context, record types.ConsumerRecord) types.ConsumerRecord {
	if record.ChannelId != "" {
		record.NewestAt, record.ProveAfter = nil, ctx.BlockTime().Add(clockSlack)
	}
	return record
}

// CheckNewest asks for a proof, since silence shows nothing: the provider sends no
// update while its set stays the same, and none before its next epoch if it has changed.
// Updates made after the proof do not undo it, or a provider that churns would never be joined.
func (s source) CheckNewest(ctx sdk.Context) error {
	record, err := s.recordFor(ctx, s.terms)
	switch {
	case err != nil:
		return err
	case record.NewestAt == nil:
		return changeover.ErrNoSetYet.Wrapf("the set of consumer %s is not proven to be the provider's newest, "+
			"which takes a courier, and the provider's next epoch if many updates are queued", s.terms.ConsumerId)
	case ctx.BlockTime().Sub(*record.NewestAt) > s.terms.Silence():
		return changeover.ErrNoSetYet.Wrapf("the set of consumer %s was last proven to be the provider's newest at %s",
			s.terms.ConsumerId, record.NewestAt.Format(time.RFC3339))
	}
	return nil
}

// ProveNewest brings a consumer level with the provider at one of its headers.
func (k *Keeper) ProveNewest(goCtx context.Context, msg *types.MsgProveNewest) (*types.MsgProveNewestResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	record, err := k.recordWhere(ctx, func(record types.ConsumerRecord) bool { return record.Id == msg.RecordId })
	if err != nil {
		return nil, err
	}
	if !record.ChannelProven || record.Stage >= types.StageLeaving {
		return nil, types.ErrOutOfTurn.Wrapf("consumer %d has no proven channel, or has been left", msg.RecordId)
	}
	header, err := k.headerOf(ctx, record, msg)
	if err != nil {
		return nil, err
	}
	if err := k.verifyLaunched(ctx, record, msg.Phase); err != nil {
		return nil, err
	}
	if err := k.verifyAllReceived(ctx, record, msg.NextSend); err != nil {
		return nil, err
	}
	queued, err := k.verifyQueue(ctx, record, header, msg.Queue)
	if err != nil {
		return nil, err
	}

	record = fold(record, queued...)
	record.NewestAt, record.ProveAfter = &header.Timestamp, header.Timestamp
	if err := k.save(ctx, record); err != nil {
		return nil, err
	}
	return &types.MsgProveNewestResponse{}, ctx.EventManager().EmitTypedEvent(&types.EventNewestProven{
		ConsumerId: record.Terms.ConsumerId, ValsetUpdateId: record.ValsetUpdateId, ProviderHeight: msg.Phase.ProofHeight,
	})
}

// headerOf finds the one header that all the proofs lead to. Between two, an update could have left the queue unseen.
func (k *Keeper) headerOf(ctx sdk.Context, record types.ConsumerRecord, msg *types.MsgProveNewest) (*ibctm.ConsensusState, error) {
	height := msg.Phase.ProofHeight
	if msg.Queue.ProofHeight != height || msg.NextSend.ProofHeight != height {
		return nil, types.ErrFalseProof.Wrap("its parts are of different heights")
	}
	state, _ := k.ibc.ClientKeeper.GetClientConsensusState(ctx, record.ClientId, k.providerHeight(ctx, record, height))
	header, found := state.(*ibctm.ConsensusState)
	switch {
	case !found:
		return nil, types.ErrFalseProof.Wrapf("%s has no header %d", record.ClientId, height)
	case !header.Timestamp.After(record.ProveAfter):
		return nil, types.ErrNotNewest.Wrapf("header %d is not after %s", height, record.ProveAfter.Format(time.RFC3339))
	}
	return header, nil
}

func (k *Keeper) verifyLaunched(ctx sdk.Context, record types.ConsumerRecord, phase types.ProvenValue) error {
	if !types.IsLaunched(phase.Value) {
		return types.ErrNotNewest.Wrapf("it no longer keeps one for consumer %s", record.Terms.ConsumerId)
	}
	return k.verify(ctx, record, types.PhaseKey(record.Terms.ConsumerId), phase)
}

// verifyAllReceived checks that the chain has every packet that the provider had sent.
func (k *Keeper) verifyAllReceived(ctx sdk.Context, record types.ConsumerRecord, nextSend types.ProvenValue) error {
	channel, _ := k.ibc.ChannelKeeper.GetChannel(ctx, Port, record.ChannelId)
	key := host.NextSequenceSendKey(channel.Counterparty.PortId, channel.Counterparty.ChannelId)
	if err := k.verifyIn(ctx, record, exported.StoreKey, key, nextSend); err != nil {
		return err
	}
	if next, _ := k.ibc.ChannelKeeper.GetNextSequenceRecv(ctx, Port, record.ChannelId); next < sdk.BigEndianToUint64(nextSend.Value) {
		return types.ErrNotNewest.Wrapf("packet %d has not been received", next)
	}
	return nil
}

// verifyQueue returns the updates that the provider has yet to send, oldest first.
func (k *Keeper) verifyQueue(ctx sdk.Context, record types.ConsumerRecord, header *ibctm.ConsensusState, entry types.ProvenValue) ([]ccv.Update, error) {
	key := types.QueueKey(record.Terms.ConsumerId)
	if len(entry.Value) == 0 {
		return nil, verifyAbsence(header, key, entry)
	}
	if err := k.verify(ctx, record, key, entry); err != nil {
		return nil, err
	}
	var queue ccv.Queue
	err := queue.Unmarshal(entry.Value)
	return queue.Updates, err
}

// verifyAbsence does not ask whether the client is active. The proof of the phase has.
func verifyAbsence(header *ibctm.ConsensusState, key []byte, entry types.ProvenValue) error {
	var proof commitmenttypes.MerkleProof
	err := proof.Unmarshal(entry.Proof)
	if err == nil {
		err = absence.Verify(proof, header.Root, commitmenttypes.NewMerklePath([]byte(types.ProviderStore), key))
	}
	if err != nil {
		return types.ErrFalseProof.Wrap(err.Error())
	}
	return nil
}
