package swarm

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"example.org/changeover/internal/fast/tree"
)

// What a server answers. Each path is followed by a height, and each answer is a run of frames.
const (
	// PathStatus takes an interest, and gives a status.
	PathStatus = "/swarm/v1/status/"
	// PathManifest gives the manifest of a checkpoint.
	PathManifest = "/swarm/v1/manifest/"
	// PathChunks takes hashes, and gives those chunks of a checkpoint in that order, up to the first that it lacks.
	PathChunks = "/swarm/v1/chunks/"
	// PathChangesets takes a count, and gives so many changesets from a height upwards.
	PathChangesets = "/swarm/v1/changesets/"
	// PathHeaders takes a count, and gives so many headers from a height downwards.
	PathHeaders = "/swarm/v1/headers/"
	// PathInventory gives the inventory of the snapshot extensions, at that height or a later one.
	PathInventory = "/swarm/v1/inventory/"
	// PathPayloads takes hashes, and gives those payloads of a recent inventory in that order, up to the first that it lacks.
	PathPayloads = "/swarm/v1/payloads/"
)

const (
	maxChunksAsked = 1024
	maxChangesets  = 256 // in one answer
	maxHeaders     = 256
	maxCheckpoints = 16 // in a status

	maxSmallBytes  = 1 << 20 // a request, a status, a manifest or a header
	maxCommonBytes = 4 << 20 // few chunks and changesets are larger
	maxLargeBytes  = 256 << 20

	// A changeset shows itself false only once it has been applied, and a true one can be padded. So a larger one is not taken from a stranger.
	maxStrangersChangesetBytes = 16 << 20
	maxStrangersEdits          = 1 << 18
)

// isBulky reports whether a path's answers are state, which may be large.
func isBulky(path string) bool {
	return path == PathChunks || path == PathChangesets || path == PathInventory || path == PathPayloads
}

// errLie marks an answer that no honest peer would give.
var errLie = errors.New("it is false")

var errTooLarge = errors.New("a changeset so large is taken only from a listed peer")

// interest is what a joining node wants kept for it. The height in the path is its checkpoint.
type interest struct {
	Node       string `json:"node"`
	BlocksFrom int64  `json:"blocks_from"`
}

// status is what a node says of itself.
type status struct {
	Chain     string `json:"chain"`
	Validator bool   `json:"validator"`
	// These are of a node that has a whole state. It has the changesets after Oldest, up to Height.
	// Bytes is the size of the checkpoint asked about.
	Oldest      int64   `json:"oldest"`
	Height      int64   `json:"height"`
	Checkpoints []int64 `json:"checkpoints"`
	Bytes       int64   `json:"bytes"`
	// Extensions says that the node can give the application's snapshot extensions.
	Extensions bool `json:"extensions"`
	// Fetching is the checkpoint that a node without one is after, and Pieces has a bit for each piece of it that it has.
	Fetching int64  `json:"fetching"`
	Pieces   []byte `json:"pieces"`
}

func parseStatus(text []byte, chain string) (status, error) {
	var s status
	if err := json.Unmarshal(text, &s); err != nil {
		return status{}, err
	}
	if s.Chain != chain {
		return status{}, fmt.Errorf("it is a node of %.50q", s.Chain)
	}
	numbers := append([]int64{s.Oldest, s.Height, s.Bytes, s.Fetching}, s.Checkpoints...)
	if len(s.Checkpoints) > maxCheckpoints || slices.Min(numbers) < 0 || slices.Max(numbers) > 1<<60 {
		return status{}, errors.New("its status is malformed")
	}
	return s, nil
}

func (s status) offers() bool { return len(s.Checkpoints) > 0 || s.Fetching > 0 }

func (s status) whole(checkpoint int64) bool { return slices.Contains(s.Checkpoints, checkpoint) }

// changesetsAfter counts those that the node claims to have from a height on.
func (s status) changesetsAfter(height int64) int64 {
	if s.Oldest > height {
		return 0
	}
	return max(0, s.Height-height)
}

func (s status) hasPiece(checkpoint int64, piece int) bool {
	return s.whole(checkpoint) || s.Fetching == checkpoint && piece/8 < len(s.Pieces) && s.Pieces[piece/8]&(1<<(piece%8)) != 0
}

// encodeCount asks for no more than is needed, since to hang up on the rest would cost the connection.
func encodeCount(count int64) []byte { return strconv.AppendInt(nil, count, 10) }

func decodeCount(request []byte, most int64) int64 {
	if count, err := strconv.ParseInt(string(request), 10, 64); err == nil && count > 0 {
		return min(count, most)
	}
	return most
}

func joinHashes(hashes []tree.Hash) (joined []byte) {
	for _, hash := range hashes {
		joined = append(joined, hash[:]...)
	}
	return joined
}

func splitHashes(joined []byte) (hashes []tree.Hash, err error) {
	const size = len(tree.Hash{})
	if len(joined)%size != 0 || len(joined) > maxChunksAsked*size {
		return nil, fmt.Errorf("%d bytes are not a list of at most %d hashes", len(joined), maxChunksAsked)
	}
	for hash := range slices.Chunk(joined, size) {
		hashes = append(hashes, tree.Hash(hash))
	}
	return hashes, nil
}

func writeFrame(w io.Writer, content []byte) error {
	if _, err := w.Write(binary.BigEndian.AppendUint32(nil, uint32(len(content)))); err != nil {
		return err
	}
	_, err := w.Write(content)
	return err
}

// readFrame returns io.EOF after the last frame. It takes memory as bytes come, and not as they are promised.
// It uses room if the frame fits.
func readFrame(room []byte, r io.Reader, most int) ([]byte, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(r, prefix[:]); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(prefix[:]))
	if size > int64(most) {
		return nil, fmt.Errorf("%w: a frame of %d bytes", errLie, size)
	}
	content := bytes.NewBuffer(slices.Grow(room[:0], int(min(size, maxSmallBytes))+bytes.MinRead))
	if _, err := io.CopyN(content, r, size); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return content.Bytes(), nil
}
