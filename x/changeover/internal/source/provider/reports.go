package provider

import (
	"bytes"
	"context"
	"errors"
	"strconv"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/types"
)

// queueReport notes a validator's downtime. Its votes are then not counted until the provider has dealt with the report.
func (k *Keeper) queueReport(ctx sdk.Context, report ccv.Report) error {
	place, err := k.consumer.nextReport.Next(ctx)
	if err != nil {
		return err
	}
	ctx.EventManager().EmitEvent(sdk.NewEvent("consumer_slash_request",
		sdk.NewAttribute("validator_address", sdk.ConsAddress(report.Validator.Address).String()),
		sdk.NewAttribute("valset_update_id", strconv.FormatUint(report.ValsetUpdateId, 10))))
	return errors.Join(
		k.consumer.reported.Set(ctx, report.Validator.Address),
		k.consumer.reports.Set(ctx, place, ccv.PendingReport{Type: ccv.SlashPacket, Report: report}))
}

// firstReport is nil if none is queued.
func (k *Keeper) firstReport(ctx context.Context) (first *collections.KeyValue[uint64, ccv.Report], err error) {
	err = k.consumer.reports.Walk(ctx, nil, func(place uint64, pending ccv.PendingReport) (bool, error) {
		first = &collections.KeyValue[uint64, ccv.Report]{Key: place, Value: pending.Report}
		return true, nil
	})
	return first, err
}

// reportsOn says whether the queue is for that channel.
func (k *Keeper) reportsOn(ctx sdk.Context, channelID string) (bool, error) {
	current, err := orZero(ctx, k.consumer.channel)
	return current == channelID, err
}

// sendReports says whether any are still on their way. One travels at a time, and stays in the queue until the provider takes it.
func (k *Keeper) sendReports(ctx sdk.Context, record types.ConsumerRecord, params ccv.Params) (pending bool, err error) {
	if ours, err := k.reportsOn(ctx, record.ChannelId); err != nil || !ours || k.isClosed(ctx, record.ChannelId) {
		return false, err
	}
	first, err := k.firstReport(ctx)
	if err != nil || first == nil {
		return false, err
	}
	last, err := orZero(ctx, k.consumer.lastSend)
	if err != nil || last.WaitingOnReply || !ctx.BlockTime().After(last.SendTime.Add(params.RetryDelayPeriod)) {
		return true, err
	}
	attempt(ctx, record, "report downtime", func(ctx sdk.Context) error {
		deadline := uint64(ctx.BlockTime().Add(params.CcvTimeoutPeriod).UnixNano())
		sequence, err := k.ibc.ChannelKeeper.SendPacket(ctx, Port, record.ChannelId, clienttypes.ZeroHeight(), deadline, first.Value.Packet())
		if err != nil {
			return err
		}
		return errors.Join(k.keepSent(ctx, Port, record.ChannelId, sequence), k.consumer.lastSend.Set(ctx, ccv.LastSend{WaitingOnReply: true, SendTime: ctx.BlockTime()}))
	})
	return true, nil
}

// answered acts on the provider's answer to the report that travels.
func (k *Keeper) answered(ctx sdk.Context, packet channeltypes.Packet, ack channeltypes.Acknowledgement) error {
	if !ack.Success() { // the protocol ends a channel on any error
		return k.ibc.ChannelKeeper.ChanCloseInit(ctx, Port, packet.SourceChannel)
	}
	// An export by an earlier release forgets that a report is travelling, so it is sent and answered twice.
	first, err := k.firstReport(ctx)
	if err != nil || first == nil || !bytes.Equal(first.Value.Packet(), packet.Data) {
		return err
	}
	switch result := ack.GetResult(); {
	case bytes.Equal(result, []byte{ccv.Handled}), bytes.Equal(result, []byte{ccv.Accepted}):
		return errors.Join(k.consumer.lastSend.Remove(ctx), k.consumer.reports.Remove(ctx, first.Key))
	case bytes.Equal(result, []byte{ccv.PutOff}):
		last, err := orZero(ctx, k.consumer.lastSend)
		return errors.Join(err, k.consumer.lastSend.Set(ctx, ccv.LastSend{SendTime: last.SendTime}))
	default:
		return types.ErrProtocol.Wrapf("it answered a report with %X", result)
	}
}

func (k *Keeper) forgetReports(ctx sdk.Context) error {
	return errors.Join(k.consumer.reports.Clear(ctx, nil), k.consumer.lastSend.Remove(ctx), k.consumer.reported.Clear(ctx, nil))
}
