package provider

import (
	"context"
	"errors"
	"reflect"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/types"
)

// serve splits the block's fees, and sends the provider its share and any reports that are due.
func (k *Keeper) serve(ctx sdk.Context, record types.ConsumerRecord, terms types.Terms) error {
	params, err := orZero(ctx, k.consumer.params)
	switch {
	case err != nil:
	case record.Stage == types.StageJoining:
		params, err = k.beginServing(ctx, record)
	case !reflect.DeepEqual(record.Terms, terms):
		record.Terms, params = terms, withRewards(params, terms)
		err = k.changeParams(ctx, &record, params)
	}
	if err != nil {
		return err
	}
	if err := k.splitFees(ctx, params); err != nil {
		return err
	}
	if err := k.payProvider(ctx, record, params); err != nil {
		return err
	}
	_, err = k.sendReports(ctx, record, params)
	return err
}

// changeParams is for a consumer that serves, and saves its record.
func (k *Keeper) changeParams(ctx context.Context, record *types.ConsumerRecord, params ccv.Params) error {
	before, err := orZero(ctx, k.consumer.params)
	paid := params.PaidDenoms()
	record.FormerDenoms = slices.DeleteFunc(owedDenoms(*record, before), func(denom string) bool { return slices.Contains(paid, denom) })
	return errors.Join(err, k.consumer.params.Set(ctx, params), k.save(ctx, *record))
}

// owedDenoms are all in which a consumer has earned. None is ever struck off, since a payment can come back at any time.
func owedDenoms(record types.ConsumerRecord, params ccv.Params) []string {
	return slices.Concat(params.PaidDenoms(), record.FormerDenoms)
}

// beginServing gives a consumer the consumer's store.
func (k *Keeper) beginServing(ctx sdk.Context, record types.ConsumerRecord) (params ccv.Params, err error) {
	if err := params.Unmarshal(record.ConsumerParams); err != nil {
		return params, err
	}
	params.ProviderFeePoolAddrStr = record.FeePool
	params = withRewards(params, record.Terms)
	return params, errors.Join(
		k.forgetReports(ctx),
		k.downtime.Forgive(ctx), // no provider may punish what was missed under another
		k.consumer.params.Set(ctx, params),
		k.consumer.port.Set(ctx, Port),
		k.consumer.client.Set(ctx, record.ClientId),
		k.consumer.channel.Set(ctx, record.ChannelId),
		k.enter(ctx, record, types.StageServing))
}
