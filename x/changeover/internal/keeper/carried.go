package keeper

import (
	"fmt"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// firstEvents wait for the chain's first block, since InitChain can emit none. They need no store: a node is
// given InitChain at every start until it has committed that block.
type firstEvents struct {
	height int64
	events sdk.Events
}

// carryOver takes what a chain that has restarted from an export would otherwise lose.
func (k *Keeper) carryOver(ctx sdk.Context, carried *types.CarriedOver) error {
	first := &firstEvents{height: max(ctx.BlockHeight(), 1)}
	for _, event := range carried.GetPacketEvents() {
		emitted := sdk.NewEvent(event.Type)
		for _, attribute := range event.Attributes {
			emitted = emitted.AppendAttributes(sdk.NewAttribute(attribute.Key, attribute.Value))
		}
		first.events = append(first.events, emitted)
	}
	k.firstEvents.Store(first)
	if upgrade := carried.GetUpgrade(); upgrade != nil {
		if err := k.scheduleUpgrade(ctx, *upgrade); err != nil {
			return fmt.Errorf("schedule the upgrade %q: %w", upgrade.Name, err)
		}
	}
	return nil
}

// emitCarriedOver keeps the events until the next block, since the first may be executed more than once.
func (k *Keeper) emitCarriedOver(ctx sdk.Context) {
	switch first := k.firstEvents.Load(); {
	case first == nil:
	case first.height == ctx.BlockHeight():
		ctx.EventManager().EmitEvents(first.events)
	default:
		k.firstEvents.Store(nil)
	}
}
