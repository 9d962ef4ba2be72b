package rogue

import (
	"context"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proto/tendermint/blocksync"

	"example.org/changeover/node/nodetest"
)

// flipped is a copy with one bit changed: as hard to tell from the truth as a lie can be.
func flipped(truth []byte) []byte {
	lie := slices.Clone(truth)
	if len(lie) > 0 {
		lie[len(lie)/2] ^= 1
	}
	return lie
}

// lyingApp serves false chunks of true snapshots.
type lyingApp struct {
	abci.Application
	lying func() bool
}

func (a lyingApp) LoadSnapshotChunk(ctx context.Context, request *abci.RequestLoadSnapshotChunk) (*abci.ResponseLoadSnapshotChunk, error) {
	response, err := a.Application.LoadSnapshotChunk(ctx, request)
	if err == nil && a.lying() {
		response.Chunk = flipped(response.Chunk)
	}
	return response, err
}

// lyingReactors stand in for those that serve history to peers.
func lyingReactors(peers *p2p.Switch, lying func() bool) map[string]p2p.Reactor {
	reactors := map[string]p2p.Reactor{}
	for _, name := range []string{"BLOCKSYNC", nodetest.ArchiveReactor} {
		if honest := peers.Reactor(name); honest != nil {
			reactors[name] = lyingReactor{honest, lying}
		}
	}
	return reactors
}

type lyingReactor struct {
	p2p.Reactor
	lying func() bool
}

// Receive has the honest reactor answer a peer that alters whatever is sent to it.
func (r lyingReactor) Receive(envelope p2p.Envelope) {
	if r.lying() && isRequest(envelope) {
		envelope.Src = dupe{envelope.Src}
	}
	r.Reactor.Receive(envelope)
}

func isRequest(envelope p2p.Envelope) bool {
	if message, ok := envelope.Message.(*nodetest.ArchiveMessage); ok {
		return message.Request != nil
	}
	_, ok := envelope.Message.(*blocksync.BlockRequest)
	return ok
}

type dupe struct{ p2p.Peer }

func (d dupe) Send(envelope p2p.Envelope) bool    { return d.Peer.Send(falsified(envelope)) }
func (d dupe) TrySend(envelope p2p.Envelope) bool { return d.Peer.TrySend(falsified(envelope)) }

// falsified edits the message in place: each was read from disk for this one answer.
func falsified(envelope p2p.Envelope) p2p.Envelope {
	switch message := envelope.Message.(type) {
	case *blocksync.BlockResponse:
		message.Block.Header.AppHash = flipped(message.Block.Header.AppHash)
	case *nodetest.ArchiveMessage:
		if message.Response != nil {
			falsifyArchive(message.Response)
		}
	}
	return envelope
}

// falsifyArchive spoils only the last block, so that the lie follows truths.
func falsifyArchive(response *nodetest.ArchiveResponse) {
	if n := len(response.Blocks); n > 0 {
		response.Blocks[n-1].Header.AppHash = flipped(response.Blocks[n-1].Header.AppHash)
	}
	for _, emission := range response.Emissions {
		for i, packet := range emission.Packets {
			emission.Packets[i].Data, emission.Packets[i].Acknowledgement = flipped(packet.Data), flipped(packet.Acknowledgement)
		}
	}
}
