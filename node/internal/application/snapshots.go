package application

import (
	"bytes"
	"context"
	"crypto/sha256"
	"os"
	"slices"
	"strconv"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/node/internal/datadir"
)

// ListSnapshots leaves out those that were found damaged.
func (a *Observed) ListSnapshots(ctx context.Context, req *abci.RequestListSnapshots) (*abci.ResponseListSnapshots, error) {
	res, err := a.Application.ListSnapshots(ctx, req)
	if err != nil {
		return nil, err
	}
	if extra := a.extra.Load(); extra != nil {
		offer, err := extra.ToABCI()
		if err != nil {
			return nil, err
		}
		res.Snapshots = append(res.Snapshots, &offer)
	}
	res.Snapshots = slices.DeleteFunc(res.Snapshots, func(s *abci.Snapshot) bool { return a.isDropped(s.Height, s.Format) })
	return res, nil
}

// LoadSnapshotChunk says that a damaged chunk is missing.
func (a *Observed) LoadSnapshotChunk(_ context.Context, req *abci.RequestLoadSnapshotChunk) (*abci.ResponseLoadSnapshotChunk, error) {
	res := &abci.ResponseLoadSnapshotChunk{}
	for _, snapshot := range a.Held() {
		if snapshot.Height == req.Height && snapshot.Format == req.Format {
			res.Chunk = a.soundChunk(snapshot, req.Chunk)
		}
	}
	a.BytesServed.Add(int64(len(res.Chunk)))
	return res, nil
}

// ScrubSnapshots reads every chunk, and removes the snapshots that are damaged.
func (a *Observed) ScrubSnapshots(ctx context.Context, rest func()) {
	for _, snapshot := range a.Held() {
		for index := uint32(0); ctx.Err() == nil && a.soundChunk(snapshot, index) != nil; index++ {
			rest()
		}
	}
}

// Held are the snapshots that the node has.
func (a *Observed) Held() []*snapshottypes.Snapshot {
	if a.Snapshots == nil {
		return nil
	}
	list, err := a.Snapshots.List()
	if err != nil {
		a.log.Error("Cannot list the snapshots", "err", err)
	}
	if extra := a.extra.Load(); extra != nil {
		list = append(list, extra.Snapshot)
	}
	return slices.DeleteFunc(list, func(s *snapshottypes.Snapshot) bool { return a.isDropped(s.Height, s.Format) })
}

func (a *Observed) isDropped(height uint64, format uint32) bool {
	_, err := os.Stat(a.snapshotDir(height, format))
	return err != nil
}

// soundChunk returns a chunk, or nil. A damaged one costs the whole snapshot.
func (a *Observed) soundChunk(snapshot *snapshottypes.Snapshot, index uint32) []byte {
	if int(index) >= len(snapshot.Metadata.ChunkHashes) {
		return nil
	}
	manager, _ := a.holderOf(snapshot.Height)
	chunk, err := manager.LoadChunk(snapshot.Height, snapshot.Format, index)
	if err != nil || chunk == nil {
		return nil
	}
	if hash := sha256.Sum256(chunk); bytes.Equal(hash[:], snapshot.Metadata.ChunkHashes[index]) {
		return chunk
	}
	a.log.Error("The node's data is damaged", "where", "snapshots", "height", snapshot.Height, "chunk", index, "remedy", datadir.RemedyDrop)
	if err := os.RemoveAll(a.snapshotDir(snapshot.Height, snapshot.Format)); err != nil {
		a.log.Error("Cannot remove the snapshot", "err", err)
	}
	return nil
}

func (a *Observed) snapshotDir(height uint64, format uint32) string {
	_, folder := a.holderOf(height)
	return a.data.Path(folder, strconv.FormatUint(height, 10), strconv.FormatUint(uint64(format), 10))
}
