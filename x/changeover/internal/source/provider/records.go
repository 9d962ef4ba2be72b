package provider

import (
	"context"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/provider/types"
)

// ConsumerRecord describes every consumer that a plan has named, and every hijack.
func (k *Keeper) ConsumerRecord(ctx context.Context, _ *types.QueryConsumerRecordRequest) (*types.QueryConsumerRecordResponse, error) {
	state, err := k.export(ctx)
	answer := &types.QueryConsumerRecordResponse{Hijacks: state.Hijacks, Spent: state.Spent}
	if last := len(state.Records) - 1; last >= 0 {
		answer.Record, answer.Earlier = state.Records[last], state.Records[:last]
	}
	return answer, err
}

func (k *Keeper) export(ctx context.Context) (state types.GenesisState, err error) {
	if state.Records, err = valuesOf(ctx, k.records); err != nil {
		return state, err
	}
	if state.Hijacks, err = valuesOf(ctx, k.hijacks); err != nil {
		return state, err
	}
	state.Spent, err = valuesOf(ctx, k.spent)
	return state, err
}

// recordWhere finds the newest consumer that matches. Its id is zero if none does. It reads
// no further back than it must, or each consumer that the chain has had would add to the gas of every update.
func (k *Keeper) recordWhere(ctx context.Context, matches func(types.ConsumerRecord) bool) (types.ConsumerRecord, error) {
	newestFirst, err := k.records.Iterate(ctx, new(collections.Range[uint64]).Descending())
	if err != nil {
		return types.ConsumerRecord{}, err
	}
	defer newestFirst.Close()
	for newestFirst.Valid() {
		record, err := newestFirst.Value()
		if newestFirst.Next(); err != nil || matches(record) {
			return record, err
		}
	}
	return types.ConsumerRecord{}, nil
}

func (k *Keeper) latestRecord(ctx context.Context) (types.ConsumerRecord, error) {
	return k.recordWhere(ctx, func(types.ConsumerRecord) bool { return true })
}

func (k *Keeper) servingRecord(ctx context.Context) (types.ConsumerRecord, error) {
	return k.recordWhere(ctx, func(record types.ConsumerRecord) bool { return record.Stage == types.StageServing })
}

func (k *Keeper) recordFor(ctx context.Context, terms types.Terms) (types.ConsumerRecord, error) {
	return k.recordWhere(ctx, func(record types.ConsumerRecord) bool { return record.Terms.SameConsumer(terms) })
}

func (k *Keeper) recordOn(ctx context.Context, channelID string) (types.ConsumerRecord, error) {
	return k.recordWhere(ctx, func(record types.ConsumerRecord) bool { return record.ChannelId == channelID })
}

func (k *Keeper) save(ctx context.Context, record types.ConsumerRecord) error {
	return k.records.Set(ctx, record.Id, record)
}

func (k *Keeper) enter(ctx sdk.Context, record types.ConsumerRecord, stage types.ConsumerStage) error {
	record.Stage = stage
	if err := k.save(ctx, record); err != nil {
		return err
	}
	return ctx.EventManager().EmitTypedEvent(&types.EventConsumerStage{ConsumerId: record.Terms.ConsumerId, ChannelId: record.ChannelId, Stage: stage})
}
