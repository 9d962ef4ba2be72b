package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A packet that nobody gives must not keep a node from being ready. It is noted in a gap, of one of three tables:
//
//   - gapTable, while some RPC server has yet to answer. It is asked for again, and a search that reaches it says "catching up".
//   - lostTable, if it was emitted within the archive's window. It is asked for again, and a search that reaches it fails.
//   - pastTable otherwise, and for acknowledgements that have left the window. It is not asked for again, and a search that reaches it fails.

// A gap spans the missing sequences of one kind of packet on one channel.
type gap struct {
	first, last uint64
	by          int64 // they were all emitted at this height or before
}

func (g gap) spans(sequence uint64) bool { return g.first <= sequence && sequence <= g.last }

// gaps are filed by the prefix of their packets' ids.
type gaps map[string]gap

func gapKey(id PacketID) string {
	id.Sequence = 0
	return string(id.prefix())
}

func (gs gaps) add(id PacketID, by int64) { gs.widen(gapKey(id), gap{id.Sequence, id.Sequence, by}) }

func (gs gaps) widen(key string, with gap) {
	if g, known := gs[key]; known {
		with = gap{min(g.first, with.first), max(g.last, with.last), max(g.by, with.by)}
	}
	gs[key] = with
}

// gaps returns those of the kind of like, and of its channel if it names one. With nil, it returns all.
func (s *store) gaps(in table, like *PacketID) (gaps, error) {
	found, prefix := gaps{}, ""
	if like != nil {
		prefix = gapKey(*like)
	}
	return found, s.scan(in.key([]byte(prefix)), func(key, value []byte) error {
		if len(value) != 3*8 {
			return errors.New("the note of a gap is damaged")
		}
		found[string(key[1:])] = gap{uint64(decodeHeight(value)), uint64(decodeHeight(value[8:])), decodeHeight(value[16:])}
		return nil
	})
}

func (c *change) replaceGaps(in table, with gaps) {
	c.fail(c.store.scan(in.key(), func(key, _ []byte) error {
		c.delete(key)
		return nil
	}))
	for key, g := range with {
		c.set(in.key([]byte(key)), slices.Concat(encodeHeight(int64(g.first)), encodeHeight(int64(g.last)), encodeHeight(g.by)))
	}
}

func (c *change) widenGaps(in table, with gaps) {
	all, err := c.store.gaps(in, nil)
	c.fail(err)
	for key, g := range with {
		all.widen(key, g)
	}
	c.replaceGaps(in, all)
}

// isLost reports whether anything shows that a missing packet was emitted within the window.
func (k *filler) isLost(id PacketID, wasLost gaps, extent Extent) (bool, error) {
	if g, known := wasLost[gapKey(id)]; known && g.spans(id.Sequence) {
		return !id.Acknowledged || g.by >= extent.Lowest, nil
	}
	if _, offered := k.offered.Load(id); offered || extent.Lowest <= 1 {
		return true, nil
	}
	return k.store.db.Has(deliveredTable.key(id.prefix()))
}

// noteGaps stores what a pass has left. unheard are the servers that have yet to deny it.
func (k *filler) noteGaps(c *change, pass *tally, unheard []string) {
	var open gaps
	if len(unheard) > 0 && len(pass.gaps) > 0 {
		open = pass.gaps
		k.logger.Error("The archive lacks packet events, and goes on asking for them: take any server that is gone for good out of rpc_servers",
			"events", pass.missing.Load(), "not_answering", unheard)
	} else if len(pass.lost) > 0 {
		k.logger.Error("The archive lacks packet events that nobody has proven, and fails the searches that reach them: connect it to a node that has them", "channels", len(pass.lost))
	}
	c.replaceGaps(gapTable, open)
	c.replaceGaps(lostTable, pass.lost)
	c.widenGaps(pastTable, pass.past)
}

// gapReached returns the table of a gap in which a search could match a packet, or 0.
func (s *store) gapReached(lowest int64, like PacketID) (table, error) {
	for _, in := range []table{gapTable, lostTable, pastTable} {
		gaps, err := s.gaps(in, &like)
		if err != nil {
			return 0, err
		}
		for _, g := range gaps {
			if (like.Sequence == 0 || g.spans(like.Sequence)) && lowest <= g.by {
				return in, nil
			}
		}
	}
	return 0, nil
}

// errGivenUp is known to other nodes' fillers by all its words.
var errGivenUp = errors.New("this node lacks a packet event that the search may match, from a block that it cannot search: " +
	"ask a node that has the old blocks, search later heights, or have the relayer pass over it (Hermes: excluded_sequences)")

// A node that has a gap still tells another's filler what it holds, by these words. Or else nodes that name each other would each wait for the other.
var (
	errHoldsNone = errors.New("catching up: the archive has no such packet, and is still asking its RPC servers")
	errHoldsSome = errors.New("catching up: the archive has some such packets, and is still asking its RPC servers for others")
)

// "None" is no denial while a server that the node waits for, directly or through others, is down. So it also says at how many removes
// the nearest such is. In a ring that waits only for itself that number grows with every round, and at ringRemoves it is taken for one.
const (
	removesFormat = ", at %d removes"
	ringRemoves   = 8
)

// removesIn reads that number from an answer that says errHoldsNone.
func removesIn(answer error) int32 {
	removes := int32(1)
	_, rest, _ := strings.Cut(answer.Error(), errHoldsNone.Error())
	_, _ = fmt.Sscanf(rest, removesFormat, &removes)
	return max(1, removes)
}

// noteUnheard returns the servers of a pass that have yet to deny.
func (k *filler) noteUnheard(servers []*server) (addresses []string) {
	var nearest int32
	for _, s := range servers {
		removes := s.waitsAt.Load() + 1
		if s.failed.Load() {
			removes = 1
		} else if removes == 1 {
			continue
		}
		addresses, nearest = append(addresses, s.String()), min(cmp.Or(nearest, removes), removes)
	}
	k.waitsAt.Store(nearest)
	return addresses
}

// errByNameOnly follows the index's own refusal.
var errByNameOnly = errors.New("its archive has only the packets that can still be relayed, so name one by its channel here and its sequence")

// lack returns nil if the archive has every event that the search could match. It never knows that of sends: once one is cleared, nothing
// commits to its event. State commits to every acknowledgement, so each is held or is in a gap, unless it came with an export.
func (s packetSearch) lack(ctx context.Context, partial error) error {
	if !s.archive.Extent().packetsAreWhole() {
		return errFilling
	}
	lowest := s.plan.Heights().First
	switch gap, err := s.archive.store.gapReached(lowest, s.like); {
	case err != nil:
		return err
	case gap == 0 && s.like.Acknowledged && lowest >= s.archive.config.InitialHeight:
		return nil
	case gap == gapTable:
		return s.stillAsking(ctx)
	case gap == 0 && !s.like.Acknowledged && s.plan.NamesOne():
		return fmt.Errorf("%w; but do not pass over this one, which is either cleared or later than this node's state", errGivenUp)
	case gap == lostTable || s.plan.NamesOne():
		return errGivenUp
	default:
		return fmt.Errorf("%w; %w", partial, errByNameOnly)
	}
}

func (s packetSearch) stillAsking(ctx context.Context) error {
	for _, inTxs := range []bool{true, false} {
		if held, err := s.archive.store.search(ctx, s.plan, s.like, inTxs); err != nil || len(held) > 0 {
			return cmp.Or(err, errHoldsSome)
		}
	}
	return fmt.Errorf("%w"+removesFormat, errHoldsNone, max(1, s.archive.waitsAt.Load()))
}

// says reports whether a server has answered with that error.
func says(answer, err error) bool {
	return answer != nil && strings.Contains(answer.Error(), err.Error())
}

// fillGaps is one more pass over those that are asked for again. It is for an archive that counts as complete.
func (k *filler) fillGaps(ctx context.Context, extent Extent) error {
	if !extent.DeliveriesFetched { // no search waits for them
		if err := k.fetchDeliveries(ctx); err != nil {
			return err
		}
	}
	within, openErr := k.store.gaps(gapTable, nil)
	lost, err := k.store.gaps(lostTable, nil)
	if err := errors.Join(openErr, err); err != nil {
		return err
	}
	for key, g := range lost {
		within.widen(key, g)
	}
	if len(within) == 0 {
		k.gapsRestUntil = time.Now().Add(k.config.Patience)
		return nil
	}
	pass := tally{servers: k.serversToAsk(), within: within, wasLost: lost}
	if len(pass.servers) == 0 && len(k.config.Servers) > 0 {
		return nil
	}
	err = k.fillPass(ctx, &pass)
	if k.gapsRestUntil = time.Now().Add(k.config.Patience); err != nil {
		return err
	}
	unheard := k.noteUnheard(pass.servers)
	if k.waitsAt.Load() > 1 { // since a ring takes several rounds to tell
		k.gapsRestUntil = time.Now().Add(min(k.config.Patience/5, 3*serversRest))
	}
	return k.advance(extent, func(c *change) { k.noteGaps(c, &pass, unheard) })
}
