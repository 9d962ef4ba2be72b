package hub

import (
	"context"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	providertypes "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/internal/absence"
	"example.org/changeover/x/changeover/hub/types"
	changeover "example.org/changeover/x/changeover/types"
)

// clockSlack is how far the hub's clock may be ahead of the chain's.
const clockSlack = 10 * time.Second

// doubtNewest makes a link wait for a proof that is younger than the plan just approved.
// If the channel is yet to be opened, every proof about it will be, whatever the clocks say.
func doubtNewest(ctx sdk.Context, link types.Link) types.Link {
	if link.ChannelId != "" {
		link.NewestAt, link.ProveAfter = nil, ctx.BlockTime().Add(clockSlack)
	}
	return link
}

// CheckNewest asks for a proof, since silence shows nothing: the hub sends no
// update while its set stays the same, and none before its next epoch if it has changed.
// Updates made after the proof do not undo it, or a hub that churns would never be joined.
func (s source) CheckNewest(ctx sdk.Context) error {
	link, err := s.linkTo(ctx, s.terms)
	switch {
	case err != nil:
		return err
	case link.NewestAt == nil:
		return changeover.ErrNoSetYet.Wrapf("the set of consumer %s is not proven to be the hub's newest, "+
			"which takes a courier, and the hub's next epoch if many updates are queued", s.terms.ConsumerId)
	case ctx.BlockTime().Sub(*link.NewestAt) > link.Terms.Silence():
		return changeover.ErrNoSetYet.Wrapf("the set of consumer %s was last proven to be the hub's newest at %s",
			s.terms.ConsumerId, link.NewestAt.Format(time.RFC3339))
	}
	return nil
}

// ProveNewest brings a link level with the hub at one of its headers.
func (k *Keeper) ProveNewest(goCtx context.Context, msg *types.MsgProveNewest) (*types.MsgProveNewestResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	link, err := k.linkWhere(ctx, func(link types.Link) bool { return link.Id == msg.LinkId })
	if err != nil {
		return nil, err
	}
	if !link.ChannelProven || link.Stage >= types.StageLeaving {
		return nil, types.ErrOutOfTurn.Wrapf("link %d has no proven channel, or has been left", msg.LinkId)
	}
	header, err := k.headerOf(ctx, link, msg)
	if err != nil {
		return nil, err
	}
	if err := k.verifyLaunched(ctx, link, msg.Phase); err != nil {
		return nil, err
	}
	if err := k.verifyAllReceived(ctx, link, msg.NextSend); err != nil {
		return nil, err
	}
	queued, err := k.verifyQueue(ctx, link, header, msg.Queue)
	if err != nil {
		return nil, err
	}

	link = fold(link, queued...)
	link.NewestAt, link.ProveAfter = &header.Timestamp, header.Timestamp
	if err := k.save(ctx, link); err != nil {
		return nil, err
	}
	return &types.MsgProveNewestResponse{}, ctx.EventManager().EmitTypedEvent(&types.EventNewestProven{
		ConsumerId: link.Terms.ConsumerId, UpdateId: link.UpdateId, HubHeight: msg.Phase.ProofHeight,
	})
}

// headerOf finds the one header that all the proofs lead to. Between two, an update could have left the queue unseen.
func (k *Keeper) headerOf(ctx sdk.Context, link types.Link, msg *types.MsgProveNewest) (*ibctm.ConsensusState, error) {
	height := msg.Phase.ProofHeight
	if msg.Queue.ProofHeight != height || msg.NextSend.ProofHeight != height {
		return nil, types.ErrFalseProof.Wrap("its parts are of different heights")
	}
	state, _ := k.ibc.ClientKeeper.GetClientConsensusState(ctx, link.ClientId, k.hubHeight(ctx, link, height))
	header, found := state.(*ibctm.ConsensusState)
	switch {
	case !found:
		return nil, types.ErrFalseProof.Wrapf("%s has no header %d", link.ClientId, height)
	case !header.Timestamp.After(link.ProveAfter):
		return nil, types.ErrNotNewest.Wrapf("header %d is not after %s", height, link.ProveAfter.Format(time.RFC3339))
	}
	return header, nil
}

func (k *Keeper) verifyLaunched(ctx sdk.Context, link types.Link, phase types.Entry) error {
	if !types.IsLaunched(phase.Value) {
		return types.ErrNotNewest.Wrapf("it no longer keeps one for consumer %s", link.Terms.ConsumerId)
	}
	return k.verify(ctx, link, types.PhaseKey(link.Terms.ConsumerId), phase)
}

// verifyAllReceived checks that the chain has every packet that the hub had sent.
func (k *Keeper) verifyAllReceived(ctx sdk.Context, link types.Link, nextSend types.Entry) error {
	channel, _ := k.ibc.ChannelKeeper.GetChannel(ctx, Port, link.ChannelId)
	key := host.NextSequenceSendKey(channel.Counterparty.PortId, channel.Counterparty.ChannelId)
	if err := k.verifyIn(ctx, link, exported.StoreKey, key, nextSend); err != nil {
		return err
	}
	if next, _ := k.ibc.ChannelKeeper.GetNextSequenceRecv(ctx, Port, link.ChannelId); next < sdk.BigEndianToUint64(nextSend.Value) {
		return types.ErrNotNewest.Wrapf("packet %d has not been received", next)
	}
	return nil
}

// verifyQueue returns the updates that the hub has yet to send, oldest first.
func (k *Keeper) verifyQueue(ctx sdk.Context, link types.Link, header *ibctm.ConsensusState, entry types.Entry) ([]ccv.ValidatorSetChangePacketData, error) {
	key := types.QueueKey(link.Terms.ConsumerId)
	if len(entry.Value) == 0 {
		return nil, verifyAbsence(header, key, entry)
	}
	if err := k.verify(ctx, link, key, entry); err != nil {
		return nil, err
	}
	var queue providertypes.ValidatorSetChangePackets
	err := queue.Unmarshal(entry.Value)
	return queue.List, err
}

// verifyAbsence does not ask whether the client is active. The proof of the phase has.
func verifyAbsence(header *ibctm.ConsensusState, key []byte, entry types.Entry) error {
	var proof commitmenttypes.MerkleProof
	err := proof.Unmarshal(entry.Proof)
	if err == nil {
		err = absence.Verify(proof, header.Root, commitmenttypes.NewMerklePath([]byte(types.HubStore), key))
	}
	if err != nil {
		return types.ErrFalseProof.Wrap(err.Error())
	}
	return nil
}
