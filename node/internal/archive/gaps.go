package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmt "github.com/cometbft/cometbft/types"
)

// An RPC server that is down must not keep a node from being ready, though it may be the only one with a packet.
// So what the others lack is noted as a gap, which is asked for again until every server has answered.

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

func (gs gaps) add(id PacketID, by int64) {
	g, known := gs[gapKey(id)]
	if !known {
		g.first = id.Sequence
	}
	gs[gapKey(id)] = gap{min(g.first, id.Sequence), max(g.last, id.Sequence), by}
}

// gaps returns those of the kind of like, and of its channel if it names one. With nil, it returns all.
func (s *store) gaps(like *PacketID) (gaps, error) {
	found, prefix := gaps{}, ""
	if like != nil {
		prefix = gapKey(*like)
	}
	return found, s.scan(gapTable.key([]byte(prefix)), func(key, value []byte) error {
		if len(value) != 3*8 {
			return errors.New("the note of a gap is damaged")
		}
		found[string(key[1:])] = gap{uint64(decodeHeight(value)), uint64(decodeHeight(value[8:])), decodeHeight(value[16:])}
		return nil
	})
}

func (c *change) replaceGaps(with gaps) {
	c.fail(c.store.scan(gapTable.key(), func(key, _ []byte) error {
		c.delete(key)
		return nil
	}))
	for key, g := range with {
		c.set(gapTable.key([]byte(key)), slices.Concat(encodeHeight(int64(g.first)), encodeHeight(int64(g.last)), encodeHeight(g.by)))
	}
}

// mayLack reports whether a search could match a packet in a gap.
func (s *store) mayLack(q *query.Query, like PacketID) (bool, error) {
	lowest, _ := heightsSought(q)
	gaps, err := s.gaps(&like)
	for _, g := range gaps {
		if (like.Sequence == 0 || g.spans(like.Sequence)) && lowest <= g.by {
			return true, nil
		}
	}
	return false, err
}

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
		addresses, nearest = append(addresses, s.Remote()), min(cmp.Or(nearest, removes), removes)
	}
	k.waitsAt.Store(nearest)
	return addresses
}

// refusal is the error for a search that the archive cannot answer in full.
func (a *Archive) refusal(ctx context.Context, q *query.Query, like PacketID, complete bool) error {
	if !complete {
		return errFilling
	}
	if err := a.admit(ctx, q, cmt.TxHeightKey); err != nil {
		return err
	}
	for _, inTxs := range []bool{true, false} {
		if held, err := a.store.search(ctx, q, like, inTxs); err != nil || len(held) > 0 {
			return cmp.Or(err, errHoldsSome)
		}
	}
	return fmt.Errorf("%w"+removesFormat, errHoldsNone, max(1, a.waitsAt.Load()))
}

// says reports whether a server has answered with that error.
func says(answer, err error) bool {
	return answer != nil && strings.Contains(answer.Error(), err.Error())
}

// fillGaps is one more pass over them. It is for an archive that counts as complete.
func (k *filler) fillGaps(ctx context.Context, extent Extent) error {
	before, err := k.store.gaps(nil)
	if err != nil {
		return err
	}
	if len(before) == 0 {
		k.gapsRestUntil = time.Now().Add(k.config.Patience)
		return nil
	}
	pass := tally{servers: k.serversToAsk(), within: before}
	if len(pass.servers) == 0 && len(k.config.Servers) > 0 {
		return nil
	}
	err = k.fillPass(ctx, &pass)
	if k.gapsRestUntil = time.Now().Add(k.config.Patience); err != nil {
		return err
	}
	left := k.unsettled(&pass, k.noteUnheard(pass.servers))
	if k.waitsAt.Load() > 1 { // since a ring takes several rounds to tell
		k.gapsRestUntil = time.Now().Add(min(k.config.Patience/5, 3*serversRest))
	}
	for key, g := range left {
		left[key] = gap{g.first, g.last, before[key].by}
	}
	return k.advance(extent, func(c *change) { c.replaceGaps(left) })
}

// unsettled returns what a pass has left that some server has yet to deny.
func (k *filler) unsettled(pass *tally, unheard []string) gaps {
	if len(unheard) == 0 || len(pass.gaps) == 0 {
		return nil
	}
	k.logger.Error("The archive lacks packet events, and goes on asking for them: take any server that is gone for good out of rpc_servers",
		"events", pass.missing.Load(), "not_answering", unheard)
	return pass.gaps
}
