package join

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/volume"
)

const (
	// fullChunkBytes is the size of each of the SDK's chunks but the last.
	fullChunkBytes = 10_000_000
	maxRequests    = 16
	// A download is given up if no peer has had the snapshot for orphanLimit,
	// or if nothing of a chunk has come in for stuckRequests times the timeout of one request.
	orphanLimit   = 2 * time.Second
	stuckRequests = 6
	// A chunk shows only once it is whole. Until then it counts as coming at each strideBytes from its peer, up to twice its size.
	strideBytes = 256 << 10
)

var (
	errNoHolder = errors.New("no peer has it any more")
	errStuck    = errors.New("its peers have stopped sending")
	errTurnOver = errors.New("only untrusted peers have it, and it is now another peer's turn")
	errNoRoom   = errors.New("it has taken half of the disk's free space, which leaves none to import it")
)

// download fetches the chunks of one snapshot, one at a time from each of several peers.
type download struct {
	config   Config
	peers    *reactor
	offer    offer
	spool    spool
	missing  []uint32
	requests map[p2p.ID]request
	useless  map[p2p.ID]bool // they lack the snapshot after all, or sent a false chunk

	held, total int64 // bytes; the total is an upper bound until the last chunk is in
}

type request struct {
	index uint32
	sent  time.Time
	// These count all bytes from the peer: when it was asked, and at its last stride.
	from, seen int64
}

func newDownload(config Config, peers *reactor, offer offer, spool spool) *download {
	d := &download{config: config, peers: peers, offer: offer, spool: spool, requests: map[p2p.ID]request{}, useless: map[p2p.ID]bool{}}
	for index := range offer.Chunks {
		d.missing = append(d.missing, offer.Chunks-1-index) // the last first: it settles the total size
	}
	d.total = int64(offer.Chunks) * fullChunkBytes
	config.Progress.Report(0, d.total, 0)
	return d
}

func (d *download) run(ctx context.Context) error {
	tick := time.NewTicker(100 * time.Millisecond)
	defer tick.Stop()
	timeout := d.config.Comet.StateSync.ChunkRequestTimeout
	began := time.Now()
	for held, advanced := began, began; len(d.missing) > 0; {
		holders := slices.DeleteFunc(d.peers.offers.holders(d.offer.id), func(peer p2p.ID) bool { return d.useless[peer] })
		if len(holders) > 0 {
			held = time.Now()
		}
		if d.chunksAreComing() {
			advanced = time.Now()
		}
		switch {
		case time.Since(held) > orphanLimit:
			return errNoHolder
		case time.Since(advanced) > stuckRequests*timeout:
			return errStuck
		case !slices.ContainsFunc(holders, d.peers.offers.listed) &&
			d.peers.offers.turnIsOver(d.offer.id, time.Since(began), int(d.offer.Chunks)-len(d.missing), timeout):
			return errTurnOver
		}
		d.ask(holders, timeout)

		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-tick.C:
		case chunk := <-d.peers.arrivals:
			before := len(d.missing)
			if err := d.receive(chunk); err != nil {
				return err
			}
			if len(d.missing) < before {
				advanced = time.Now()
			}
		}
	}
	return nil
}

func (d *download) chunksAreComing() (coming bool) {
	for peer, request := range d.requests {
		if now := d.peers.bytesFrom(peer); now-request.seen >= strideBytes && now-request.from <= 2*fullChunkBytes {
			request.seen, coming = now, true
			d.requests[peer] = request
		}
	}
	return coming
}

// ask gives idle peers work. Once every chunk has been asked for, one that is overdue is asked of
// another peer as well. The slow one gets no more until it has answered.
func (d *download) ask(holders []p2p.ID, timeout time.Duration) {
	maps.DeleteFunc(d.requests, func(peer p2p.ID, _ request) bool { return !slices.Contains(holders, peer) })
	asked, awaited := map[uint32]bool{}, map[uint32]bool{}
	for _, request := range d.requests {
		if asked[request.index] = true; time.Since(request.sent) < timeout {
			awaited[request.index] = true
		}
	}
	for _, peer := range holders {
		next := slices.IndexFunc(d.missing, func(index uint32) bool { return !asked[index] })
		if next < 0 {
			next = slices.IndexFunc(d.missing, func(index uint32) bool { return !awaited[index] })
		}
		if next < 0 || len(awaited) >= min(int(d.config.Comet.StateSync.ChunkFetchers), maxRequests) {
			return
		}
		index, received := d.missing[next], d.peers.bytesFrom(peer)
		if _, busy := d.requests[peer]; !busy && d.peers.askForChunk(peer, d.offer, index) {
			d.requests[peer] = request{index, time.Now(), received, received}
			asked[index], awaited[index] = true, true
		}
	}
}

func (d *download) receive(chunk arrival) error {
	request, asked := d.requests[chunk.from]
	if !asked || chunk.Height != d.offer.Height || chunk.Format != d.offer.Format || chunk.Index != request.index {
		return nil
	}
	delete(d.requests, chunk.from)
	if chunk.Missing {
		d.useless[chunk.from] = true
		return nil
	}
	if hash := sha256.Sum256(chunk.Chunk); !bytes.Equal(hash[:], d.offer.Metadata.ChunkHashes[chunk.Index]) {
		d.config.Log.Error("A peer sent a false chunk", "peer", chunk.from, "height", chunk.Height, "chunk", chunk.Index)
		d.useless[chunk.from] = true
		d.peers.offers.strike(chunk.from, lieStrikes)
		return nil
	}
	place := slices.Index(d.missing, chunk.Index)
	if place < 0 {
		return nil
	}
	d.missing = slices.Delete(d.missing, place, place+1)
	d.held, d.total = d.held+int64(len(chunk.Chunk)), d.total+int64(len(chunk.Chunk))-fullChunkBytes
	d.config.Progress.Receive(len(chunk.Chunk))
	d.config.Progress.Report(d.held, d.total, len(d.peers.offers.holders(d.offer.id)))
	if free, err := volume.Free(string(d.spool)); err == nil && d.held > free {
		return errNoRoom
	}
	return d.spool.write(chunk.Index, chunk.Chunk)
}
