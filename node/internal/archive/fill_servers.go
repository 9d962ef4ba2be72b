package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmt "github.com/cometbft/cometbft/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/node/internal/remote"
	"example.org/changeover/node/internal/txindex"
)

// A stock node keeps no archive, but its RPC gives all that goes into one, for as long as it has the blocks.
// So when peers have brought nothing for a while, the node's RPC servers are asked. What they give is verified as a peer's is.
const (
	serversAfter = 10 * time.Second
	// serverTimeout is for one block, and pageTimeout for the search for a page of packets, or for their blocks.
	serverTimeout, pageTimeout = remote.Timeout, time.Minute
	// serversRest follows a round in which they gave nothing either.
	serversRest = 5 * time.Second
	searchPage  = 100
	// deliveriesTried is how many of the transactions that deliver a packet are read. The first is the one that took effect.
	deliveriesTried = 2
)

// server is one of the node's, and what it has shown in one round.
type server struct {
	*remote.Server
	// bulky is held while it is asked for transactions or events. One such answer may take a gigabyte to read.
	bulky sync.Mutex
	// up and down record, under that, whether it has answered at all. A silent one would cost every page a timeout.
	up, down bool
	failed   atomic.Bool // to say whether it has some packets
	// waitsAt is 0 unless it has none of some, and waits for another at so many removes.
	waitsAt atomic.Int32
}

// serversToAsk returns none until the peers have had their time.
func (k *filler) serversToAsk() (servers []*server) {
	if time.Since(k.began) < serversAfter || time.Since(k.peersHelped) < serversAfter || time.Now().Before(k.serversRestUntil) {
		return nil
	}
	for _, s := range k.config.Servers {
		servers = append(servers, &server{Server: s})
	}
	return servers
}

// ancestorsFromServers takes the longest run that any gives, so one that is slow or lies holds nothing up for longer than a request.
func (k *filler) ancestorsFromServers(ctx context.Context, child *cmt.Header, floor int64) (longest []*lightBlock) {
	servers, count := k.serversToAsk(), int(min(maxBlocks, child.Height-floor))
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	runs := make(chan []*lightBlock, len(servers))
	for _, s := range servers {
		go func() { runs <- s.ancestors(ctx, child, count) }()
	}
	for range servers {
		if run := <-runs; len(run) == count {
			return run
		} else if len(run) > len(longest) {
			longest = run
		}
	}
	if len(servers) > 0 && len(longest) == 0 {
		k.serversRestUntil = time.Now().Add(serversRest)
	}
	return longest
}

func (s *server) ancestors(ctx context.Context, child *cmt.Header, count int) []*lightBlock {
	const atOnce = 8
	var run []*lightBlock
	for len(run) < count {
		blocks := make([]*lightBlock, min(atOnce, count-len(run)))
		var asking sync.WaitGroup
		for i := range blocks {
			asking.Go(func() { blocks[i], _ = s.lightBlock(ctx, child.ChainID, child.Height-1-int64(i)) })
		}
		asking.Wait()
		for _, block := range blocks {
			if block == nil || block.verifyParent(child) != nil {
				return run
			}
			run, child = append(run, block), block.header
		}
	}
	return run
}

func (k *filler) aloneFromServers(ctx context.Context, height int64, trustedHash []byte) *lightBlock {
	state, err := k.comet.states.Load()
	servers := k.serversToAsk()
	if err != nil || len(servers) == 0 {
		return nil
	}
	for _, s := range servers {
		if block, err := s.lightBlock(ctx, state.ChainID, height); err == nil && block.verifyAlone(trustedHash) == nil {
			return block
		}
	}
	k.serversRestUntil = time.Now().Add(serversRest)
	return nil
}

// lightBlock returns one that is well formed, as a peer's is once it is unpacked.
func (s *server) lightBlock(ctx context.Context, chainID string, height int64) (_ *lightBlock, err error) {
	defer admit.Recover(&err)
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	given, err := admit.LightBlock(ctx, s.HTTP, chainID, height)
	if err != nil {
		return nil, err
	}
	block, sets := &lightBlock{header: given.Header, commit: given.Commit}, []*cmt.ValidatorSet{given.ValidatorSet}
	block.priorities = prioritiesOf(given.ValidatorSet)
	if !bytes.Equal(given.NextValidatorsHash, given.ValidatorsHash) {
		next, err := admit.LightBlock(ctx, s.HTTP, chainID, height+1)
		if err != nil {
			return nil, err
		}
		sets = append(sets, next.ValidatorSet)
	}
	if block.verifyEvidence() != nil { // so it carried some
		s.bulky.Lock()
		defer s.bulky.Unlock()
		whole, err := s.Block(ctx, &height)
		if err != nil {
			return nil, err
		}
		evidence, err := whole.Block.Evidence.ToProto()
		if err != nil {
			return nil, err
		}
		block.evidence = *evidence
	}
	return block.pack().unpack(func(hash []byte) (*storedSet, error) {
		if i := slices.IndexFunc(sets, func(set *cmt.ValidatorSet) bool { return bytes.Equal(set.Hash(), hash) }); i >= 0 {
			return storedSetOf(sets[i])
		}
		return nil, errors.New("a block came without its validator set")
	})
}

// packetsFromServers takes off wanted what the servers prove. It reports whether they have all answered.
func (k *filler) packetsFromServers(ctx context.Context, servers []*server, route Route, wanted map[PacketID][]byte) (answered bool, _ error) {
	// State commits for ever to acknowledgements that have long expired. If peers have an archive, servers are spared the search for those.
	if inOrder(wanted)[0].Acknowledged && !k.peersHelped.IsZero() {
		wanted = maps.Clone(wanted)
		maps.DeleteFunc(wanted, func(id PacketID, _ []byte) bool { _, offered := k.offered.Load(id); return !offered })
	}
	// Nor does their denial count then: the peer that has the packets may only be away.
	answered = len(servers) > 0 && k.peersHelped.IsZero()
	for _, s := range servers {
		if len(wanted) == 0 {
			break
		}
		said, err := k.packetsFrom(ctx, s, route, wanted)
		if err != nil {
			return false, err
		}
		s.failed.CompareAndSwap(false, !said)
		answered = answered && said
	}
	return answered, nil
}

func (k *filler) packetsFrom(ctx context.Context, s *server, route Route, wanted map[PacketID][]byte) (answered bool, _ error) {
	s.bulky.Lock()
	defer s.bulky.Unlock()
	if !s.isUp(ctx) {
		return false, nil
	}
	found, err := s.search(ctx, wanted, k.Extent().Lowest)
	answered = err == nil
	ctx, cancel := context.WithTimeout(ctx, pageTimeout) // what is left is asked for in the next pass
	defer cancel()
	given, inTime, err := k.takeFrom(ctx, s, found, route, wanted)
	if !inTime || err != nil {
		return false, err
	}
	late, err := k.unproven(given, wanted, true)
	if len(late) == 0 || err != nil {
		return answered, err
	}
	delivered := map[int64][]Emission{}
	answered = s.searchDeliveries(ctx, inOrder(late), k.Extent().Lowest, delivered) == nil && answered
	if _, inTime, err = k.takeFrom(ctx, s, delivered, route, nil); !inTime || err != nil {
		return false, err
	}
	_, err = k.storePackets(keepOnly(given, late), route, wanted) // a lie has been logged, or leaves them missing
	return answered, err
}

// takeFrom stores what the blocks that a search has found prove, and returns what they gave.
func (k *filler) takeFrom(ctx context.Context, s *server, found map[int64][]Emission, route Route, wanted map[PacketID][]byte) (given []Emission, inTime bool, _ error) {
	for _, height := range slices.Sorted(maps.Keys(found)) {
		emissions, err := s.emissions(ctx, height)
		if errors.Is(err, context.DeadlineExceeded) {
			return nil, false, nil
		} else if err != nil { // the block is pruned, and the index is not
			emissions = found[height]
		}
		if lie, err := k.storePackets(keepOnly(emissions, wanted), route, wanted); err != nil {
			return nil, false, err
		} else if lie != nil {
			k.logger.Error("An RPC server has served a false packet", "server", s.String(), "err", lie)
			break
		}
		given = append(given, slices.DeleteFunc(keepOnly(emissions, wanted), func(e Emission) bool { return len(e.Packets) == 0 })...)
	}
	return given, true, nil
}

// searchDeliveries finds the blocks that delivered the packets of some acknowledgements.
func (s *server) searchDeliveries(ctx context.Context, ids []PacketID, lowest int64, found map[int64][]Emission) (err error) {
	defer admit.Recover(&err)
	for _, id := range ids {
		query := fmt.Sprintf("%s AND %s>=%d", packetQuery(channeltypes.EventTypeRecvPacket, id, id), cmt.TxHeightKey, lowest)
		answer, err := s.TxSearch(ctx, query, false, nil, new(deliveriesTried), "asc")
		if rpcErr := new(rpctypes.RPCError); errors.As(err, &rpcErr) { // it is up, and has not those blocks
			continue
		} else if err != nil {
			return err
		}
		for _, tx := range answer.Txs[:min(len(answer.Txs), deliveriesTried)] {
			found[tx.Height] = nil
		}
	}
	return nil
}

// packetQuery asks for the events of one type, for a span of packets.
func packetQuery(event string, first, last PacketID) string {
	end := endKeys(first.Acknowledged).channel
	if first.isV2() {
		end = endKeys(first.Acknowledged).client
	}
	if first == last {
		return fmt.Sprintf("%[1]s.%[2]s='%[3]s' AND %[1]s.%[4]s='%[5]d'", event, end, first.Channel, channeltypes.AttributeKeySequence, first.Sequence)
	}
	return fmt.Sprintf("%[1]s.%[2]s='%[3]s' AND %[1]s.%[4]s>=%[5]d AND %[1]s.%[4]s<=%[6]d", event, end, first.Channel, channeltypes.AttributeKeySequence, first.Sequence, last.Sequence)
}

func (s *server) isUp(ctx context.Context) bool {
	if !s.up && !s.down {
		ctx, cancel := context.WithTimeout(ctx, serverTimeout)
		defer cancel()
		_, err := s.Status(ctx)
		s.up, s.down = err == nil, err != nil
	}
	return s.up
}

// search returns the heights at which the server says that some packets of one kind and channel were emitted, with what its index has of them.
func (s *server) search(ctx context.Context, wanted map[PacketID][]byte, lowest int64) (found map[int64][]Emission, err error) {
	defer admit.Recover(&err)
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	found = map[int64][]Emission{}
	return found, s.searchByHalves(ctx, inOrder(wanted), lowest, found)
}

// searchByHalves narrows the search until a server that has a gap can answer it, as it can for one packet.
func (s *server) searchByHalves(ctx context.Context, ids []PacketID, lowest int64, found map[int64][]Emission) error {
	switch err := s.searchSpan(ctx, ids, lowest, found); {
	case says(err, errHoldsNone):
		if removes := removesIn(err); removes < ringRemoves {
			s.waitsAt.Store(removes)
		}
		return nil
	case says(err, errGivenUp) && len(ids) == 1:
		return nil
	case says(err, errByNameOnly) && len(ids) > 1:
		for one := range slices.Chunk(ids, 1) {
			if err := s.searchByHalves(ctx, one, lowest, found); err != nil {
				return err
			}
		}
		return nil
	case (says(err, errHoldsSome) || says(err, errGivenUp) || says(err, txindex.ErrPageTooLarge)) && len(ids) > 1:
		if err := s.searchByHalves(ctx, ids[:len(ids)/2], lowest, found); err != nil {
			return err
		}
		return s.searchByHalves(ctx, ids[len(ids)/2:], lowest, found)
	default:
		return err
	}
}

func (s *server) searchSpan(ctx context.Context, ids []PacketID, lowest int64, found map[int64][]Emission) error {
	first, last := ids[0], ids[len(ids)-1]
	query := packetQuery(channeltypes.EventTypeSendPacket, first, last)
	provable := func(string) string { return query }
	if first.Acknowledged {
		query = packetQuery(channeltypes.EventTypeWriteAck, first, last)
		provable = func(heightKey string) string { return fmt.Sprintf("%s AND %s>=%d", query, heightKey, lowest) }
	}
	unfound, before := map[PacketID]bool{}, len(found)
	for _, id := range ids {
		unfound[id] = true
	}
	for page := 1; len(unfound) > 0; page++ {
		answer, err := s.TxSearch(ctx, provable(cmt.TxHeightKey), false, &page, new(searchPage), "asc")
		if err != nil {
			return err
		}
		for _, tx := range answer.Txs {
			packets := slices.DeleteFunc(packetsIn(tx.TxResult.Events), func(p Packet) bool { return !unfound[p.ID] })
			for _, packet := range packets {
				delete(unfound, packet.ID)
			}
			if len(packets) > 0 {
				found[tx.Height] = append(found[tx.Height], Emission{Height: tx.Height, Packets: packets})
			}
		}
		if len(answer.Txs) == 0 || page*searchPage >= answer.TotalCount {
			break
		}
	}
	for page := 1; len(unfound) > 0 && len(found) < before+2*len(ids); page++ {
		answer, err := s.BlockSearch(ctx, provable(cmt.BlockHeightKey), &page, new(searchPage), "asc")
		if err != nil {
			return err
		}
		for _, block := range answer.Blocks[:min(len(answer.Blocks), searchPage)] {
			if height := block.Block.Height; found[height] == nil {
				found[height] = []Emission{}
			}
		}
		if len(answer.Blocks) == 0 || page*searchPage >= answer.TotalCount {
			break
		}
	}
	return nil
}

// emissions proves a block's packet events as a node that had executed it would.
func (s *server) emissions(ctx context.Context, height int64) (_ []Emission, err error) {
	defer admit.Recover(&err)
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	block, err := s.Block(ctx, &height)
	if err != nil {
		return nil, err
	}
	results, err := s.BlockResults(ctx, &height)
	if err != nil {
		return nil, err
	}
	if len(results.TxsResults) != len(block.Block.Txs) {
		return nil, errors.New("the results are not the block's")
	}
	return emissionsOf(&abci.RequestFinalizeBlock{Height: height, Txs: block.Block.Txs.ToSliceOfBytes()},
		&abci.ResponseFinalizeBlock{TxResults: results.TxsResults, Events: results.FinalizeBlockEvents})
}
