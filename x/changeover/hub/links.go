package hub

import (
	"context"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/hub/types"
)

// Link describes every link to a hub, and every hijack.
func (k *Keeper) Link(ctx context.Context, _ *types.QueryLinkRequest) (*types.QueryLinkResponse, error) {
	state, err := k.export(ctx)
	answer := &types.QueryLinkResponse{Hijacks: state.Hijacks}
	if last := len(state.Links) - 1; last >= 0 {
		answer.Link, answer.Earlier = state.Links[last], state.Links[:last]
	}
	return answer, err
}

func (k *Keeper) export(ctx context.Context) (state types.GenesisState, err error) {
	if state.Links, err = k.allLinks(ctx); err != nil {
		return state, err
	}
	hijacks, err := k.hijacks.Iterate(ctx, nil)
	if err != nil {
		return state, err
	}
	state.Hijacks, err = hijacks.Values()
	return state, err
}

func (k *Keeper) allLinks(ctx context.Context) ([]types.Link, error) {
	all, err := k.links.Iterate(ctx, nil)
	if err != nil {
		return nil, err
	}
	return all.Values()
}

// linkWhere finds the newest link that matches. Its id is zero if none does.
func (k *Keeper) linkWhere(ctx context.Context, matches func(types.Link) bool) (types.Link, error) {
	all, err := k.allLinks(ctx)
	for _, link := range slices.Backward(all) {
		if matches(link) {
			return link, err
		}
	}
	return types.Link{}, err
}

func (k *Keeper) latestLink(ctx context.Context) (types.Link, error) {
	return k.linkWhere(ctx, func(types.Link) bool { return true })
}

func (k *Keeper) linkTo(ctx context.Context, terms types.Terms) (types.Link, error) {
	return k.linkWhere(ctx, func(link types.Link) bool { return link.Terms.SameConsumer(terms) })
}

func (k *Keeper) linkOn(ctx context.Context, channelID string) (types.Link, error) {
	return k.linkWhere(ctx, func(link types.Link) bool { return link.ChannelId == channelID })
}

func (k *Keeper) save(ctx context.Context, link types.Link) error {
	return k.links.Set(ctx, link.Id, link)
}

func (k *Keeper) enter(ctx sdk.Context, link types.Link, stage types.Stage) error {
	link.Stage = stage
	if err := k.save(ctx, link); err != nil {
		return err
	}
	return ctx.EventManager().EmitTypedEvent(&types.EventStage{ConsumerId: link.Terms.ConsumerId, ChannelId: link.ChannelId, Stage: stage})
}
