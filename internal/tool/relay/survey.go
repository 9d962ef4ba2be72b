package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
)

// An endpoint that stopped before a lane was opened does not list it. So its vigil is kept for a while, among so many.
const (
	unlistedFor  = 10 * time.Minute
	mostUnlisted = 1000
)

// survey is one reading of both chains.
type survey struct {
	provable gogogrpc.ClientConn // From's state, as its newest header commits to it
	from     clock
	to       clock // the soonest at which To can take a message
	began    time.Time
}

// pendingMsgs lists what to send in this pass. Trouble with one lane is reported, and does not hold up the others.
func (c *relayer) pendingMsgs(ctx context.Context, header *cmttypes.Header) ([]pendingMsg, error) {
	provable := c.From.Chain.At(header.Height - 1)
	lanes, err := c.lanes(ctx, provable)
	if err != nil {
		return nil, err
	}
	destination, err := c.To.Chain.Recent(ctx, passInterval)
	if err != nil {
		return nil, err
	}
	s := survey{
		provable: provable, began: time.Now(),
		from: clock{c.From.Chain.IBCHeight(header.Height), header.Time},
		to:   clock{c.To.Chain.IBCHeight(destination.Height + 1), destination.Time},
	}
	lanes = c.spent.leaveOut(lanes, s.began)
	c.keepVigils(lanes)
	perLane, failures := make([][]pendingMsg, len(lanes)), make([]error, len(lanes))
	backlogs := make([]backlog, len(lanes))
	inParallel(len(lanes), func(i int) {
		listedBy := c.To.Chain.Preferred()
		if backlogs[i], failures[i] = readBacklog(ctx, s.provable, c.To.Chain, lanes[i]); failures[i] == nil {
			perLane[i], failures[i] = c.planLane(ctx, s, backlogs[i], listedBy)
		}
	})
	c.stuck.surveyed(backlogs, s.to)
	return fairBatch(perLane, c.window*c.options.MaxBatch, c.window*maxBatchBytes), errors.Join(failures...)
}

// keepVigils has one for each lane, if this is a relayer of last resort.
func (c *relayer) keepVigils(lanes []lane) {
	if c.options.Patience == 0 {
		return
	}
	kept := make(map[string]*vigil, len(lanes))
	for _, l := range lanes {
		if kept[l.to.ID] = c.vigils[l.to.ID]; kept[l.to.ID] == nil {
			kept[l.to.ID] = newVigil(c.options.Patience)
		}
		kept[l.to.ID].listed = time.Now()
	}
	for id, v := range c.vigils {
		if len(v.waiting) > 0 && time.Since(v.listed) < unlistedFor && len(kept) < len(lanes)+mostUnlisted {
			kept[id] = v
		}
	}
	c.vigils = kept
}

// planLane is told which of To's endpoints listed the backlog.
func (c *relayer) planLane(ctx context.Context, s survey, b backlog, listedBy uint32) (_ []pendingMsg, err error) {
	l := b.lane
	if b.spent() {
		c.spent.add(l, s.began)
	}
	sought, vigil := b, c.vigils[l.to.ID]
	if vigil != nil {
		if cleared := vigil.cleared(b); len(cleared) > 0 && !l.fromClosed && !l.toClosed {
			if b.refunded, err = l.protocol.unreceived(ctx, c.To.Chain, l.to, cleared); err != nil {
				return nil, err
			}
		}
		vigil.observe(b, s.to)
		sought.inbound = vigil.ripe(receive, b.inbound, s.to, c.serves)
		sought.received = vigil.ripe(acknowledge, b.received, s.to, c.serves)
		sought.unreceived = vigil.ripe(timeOut, b.unreceived, s.to, c.serves)
	}
	ofFrom, ofTo := sends{l.from, l.to, b.sentByFrom}, sends{l.to, l.from, b.sentByTo}
	var known contents
	var noInbound, noAck, noOutbound error
	together(func() {
		known.inbound, noInbound = c.fromEvents.fetch(ctx, l.from, l.sendOnFrom, sought.inbound, ofFrom.fit, &ofFrom)
	}, func() {
		c.guessAcks(ctx, s.provable, l, ofTo, sought.received)
		known.acks, noAck = c.fromEvents.fetch(ctx, l.from, l.ackOnFrom, sought.received, ofTo.fit, nil)
	}, func() {
		known.outbound, noOutbound = c.toEvents.fetch(ctx, l.to, l.sendOnTo, sought.unreceived, ofTo.fit, &ofTo)
	})
	if c.fromEvents.anyFailed(l.sendOnFrom, sought.inbound) || c.fromEvents.anyFailed(l.ackOnFrom, sought.received) || c.toEvents.anyFailed(l.sendOnTo, sought.unreceived) {
		c.putOff.Store(true)
	}

	planned := c.underWay.besides(l, plan(b, known, s.from, s.to))
	if vigil != nil {
		planned = vigil.claim(c.failedLast(c.served(vigil.choose(planned, s.to))), s.to)
	} else {
		planned = c.served(planned)
	}
	if l.ordered { // a pass's transactions may reach a block in any order, so only one can have its messages
		planned = planned[:min(len(planned), c.options.MaxBatch)]
	} else if len(planned) > c.options.MaxBatch {
		urgentFirst(planned, c.soonAfter(int64(s.to.height.RevisionHeight), s.to.time.Add(time.Since(s.began))))
	}
	planned, unsure := c.guardClosing(ctx, c.failedLast(planned), listedBy)
	return planned, errors.Join(noInbound, noAck, noOutbound, unsure)
}

// failedLast puts the messages of an unordered lane that have failed behind the others, longest due first.
// A batch gets past only so many refusals, so otherwise those that always fail could take every turn.
func (c *relayer) failedLast(planned []pendingMsg) []pendingMsg {
	free := planned
	if bound := slices.IndexFunc(planned, pendingMsg.followsOthers); bound >= 0 {
		free = planned[:bound]
	}
	due := func(m pendingMsg) time.Time {
		events, key := c.eventOf(m)
		return events.entry(key).usableAt
	}
	slices.SortStableFunc(free, func(a, b pendingMsg) int { return due(a).Compare(due(b)) })
	return planned
}
