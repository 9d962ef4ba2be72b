package keeper

import (
	"context"
	"errors"

	"cosmossdk.io/collections"
	collcodec "cosmossdk.io/collections/codec"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/x/changeover/types"
)

// A changeover is as long as its set, and each member of that sends heartbeats. So a heartbeat reads only its outline:
// the id, the plan's rules, the phase and the height of the arming.

// outlineCodec decodes a stored changeover's outline. It must never be used to store one.
type outlineCodec struct {
	collcodec.ValueCodec[types.Changeover]
}

// Decode goes by the numbers of the fields in changeover.proto.
func (outlineCodec) Decode(stored []byte) (outline types.Changeover, err error) {
	const id, plan, phase, armedHeight, planRules = 1, 2, 3, 6, 2
	err = eachField(stored, func(number protowire.Number, field, value []byte) error {
		switch number {
		case id, phase, armedHeight:
			return outline.Unmarshal(field)
		case plan:
			within, _ := protowire.ConsumeBytes(value)
			return eachField(within, func(number protowire.Number, field, _ []byte) error {
				if number != planRules {
					return nil
				}
				return outline.Plan.Unmarshal(field)
			})
		default:
			return nil
		}
	})
	return outline, err
}

// eachField visits those of an encoded message, with their tags and without.
func eachField(message []byte, visit func(number protowire.Number, field, value []byte) error) error {
	for len(message) > 0 {
		number, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if err := visit(number, message[:size], message[protowire.SizeTag(number):size]); err != nil {
			return err
		}
		message = message[size:]
	}
	return nil
}

// latestOutline is that of [Keeper.latest]. It is quickest if likely is its id, as it then needs no iterator. Ids have no gaps.
func (k *Keeper) latestOutline(ctx context.Context, likely uint64) (latest types.Changeover, err error) {
	if latest, err = k.outlines.Get(ctx, likely); err == nil {
		if followed, err := k.outlines.Has(ctx, likely+1); err != nil || !followed {
			return latest, err
		}
	} else if !errors.Is(err, collections.ErrNotFound) {
		return latest, err
	}
	err = k.outlines.Walk(ctx, new(collections.Range[uint64]).Descending(), func(_ uint64, last types.Changeover) (stop bool, _ error) {
		latest = last
		return true, nil
	})
	return latest, err
}
