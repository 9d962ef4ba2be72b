package archive

import (
	"context"
	"errors"
	"maps"
	"strconv"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/node/internal/txindex"
)

// Hermes clears no packet of a channel once the search for one has failed, and an empty answer would say that the packet
// was never emitted. So where state proves that it was, Hermes's search counts it, in a stand-in that has no event and says why.
// Nothing tells whether a transaction or a block emitted it, so every other caller gets the error, even for the same query.

type hermesKey struct{}

// noteHermes marks the context of a call that says that it is from Hermes.
func noteHermes(call *rpctypes.Context) *rpctypes.Context {
	if call.HTTPReq == nil || !strings.HasPrefix(call.HTTPReq.UserAgent(), "hermes/") {
		return call
	}
	noted := *call
	noted.HTTPReq = call.HTTPReq.WithContext(context.WithValue(call.Context(), hermesKey{}, true))
	return &noted
}

const absentLog = "this is no transaction: state proves that the packet event was emitted, but this node lacks it: ask a node that has the old blocks"

// isAbsent reports whether a search that was refused is Hermes's, and is for an event that state commits to and the archive lacks.
func (a *Archive) isAbsent(ctx context.Context, plan txindex.Plan, refusal error) bool {
	id, _ := packetsSought(plan.Query)
	if !errors.Is(refusal, errGivenUp) && !errors.Is(refusal, errHoldsNone) || id.isV2() || ctx.Value(hermesKey{}) == nil {
		return false
	}
	route, err := a.ledger.RouteOf(ctx, id)
	if err != nil || !namesBothEnds(plan.Query.Syntax(), id, route) {
		return false
	}
	held, err := a.store.holdsPacket(id) // as it would if it had only just been emitted
	return err == nil && !held
}

// namesBothEnds reports whether the conditions are a packet's sequence, ports and channels, and no other: state could prove no other.
func namesBothEnds(conditions syntax.Query, id PacketID, route Route) bool {
	named := map[string]string{}
	for _, c := range conditions {
		if c.Op == syntax.TEq {
			named[c.Tag] = c.Arg.Value()
		}
	}
	event, ours, theirs := channeltypes.EventTypeSendPacket+".", endKeys(id.Acknowledged), endKeys(!id.Acknowledged)
	if id.Acknowledged {
		event = channeltypes.EventTypeWriteAck + "."
	}
	return len(named) == len(conditions) && maps.Equal(named, map[string]string{
		event + channeltypes.AttributeKeySequence: strconv.FormatUint(id.Sequence, 10),
		event + ours.port:                         id.Port,
		event + ours.channel:                      id.Channel,
		event + theirs.port:                       route.CounterpartyPort,
		event + theirs.channel:                    route.CounterpartyChannel,
	})
}

func absentAt(at place) (*abci.TxResult, error) {
	result := standIn(at, []abci.Event{})
	result.Result.Log = absentLog
	return result, nil
}
