// Package votelog reads a validator's own votes from its CometBFT consensus log, as that grows.
// CometBFT writes each there before it shows it to anyone, so none is missed, and it costs the node nothing.
package votelog

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/consensus"
	cmttypes "github.com/cometbft/cometbft/types"
)

// A Reader follows one node's log. It is safe for concurrent use.
type Reader struct {
	dir    string
	signer []byte

	mu    sync.Mutex
	parts []*part
}

// A part is one of the log's files. It is renamed when it is full, so it is known by what it is and not
// by its name, and is held open so that no later file can be taken for it.
type part struct {
	file *os.File
	info os.FileInfo
	read int64 // up to the end of a whole entry
}

// New returns a reader of the log in a folder that need not exist yet. The signer is a consensus address.
func New(dir string, signer []byte) *Reader { return &Reader{dir: dir, signer: signer} }

// Fresh returns the votes that have been logged since it was last called.
func (r *Reader) Fresh() []*cmttypes.Vote {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.read(false)
}

// Last is Fresh for a node that has stopped. Whatever log it starts with next is read from its beginning.
func (r *Reader) Last() []*cmttypes.Vote {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.read(true)
}

func (r *Reader) read(last bool) (votes []*cmttypes.Vote) {
	present := r.list()
	r.parts = slices.DeleteFunc(r.parts, func(p *part) bool {
		votes = append(votes, p.fresh(r.signer)...)
		done := last || !present[p]
		if done {
			_ = p.file.Close() // it was only read
		}
		return done
	})
	return votes
}

// list opens the files that are new, and says which of all the parts are still in the folder.
func (r *Reader) list() map[*part]bool {
	present := map[*part]bool{}
	listing, _ := os.ReadDir(r.dir) // a node that is joining has none
	for _, entry := range listing {
		file, err := os.Open(filepath.Join(r.dir, entry.Name()))
		if err != nil {
			continue // it has just been renamed, and will be found next time
		}
		info, err := file.Stat()
		known := slices.IndexFunc(r.parts, func(p *part) bool { return err == nil && os.SameFile(p.info, info) })
		if err == nil && known < 0 {
			r.parts = append(r.parts, &part{file: file, info: info})
			present[r.parts[len(r.parts)-1]] = true
			continue
		}
		if _ = file.Close(); known >= 0 {
			present[r.parts[known]] = true
		}
	}
	return present
}

// fresh reads as far as it can: the file may be torn, damaged or still growing.
func (p *part) fresh(signer []byte) (votes []*cmttypes.Vote) {
	const headerBytes = 8 // a checksum, and then the length
	rest, _ := io.ReadAll(io.NewSectionReader(p.file, p.read, math.MaxInt64-p.read))
	for len(rest) >= headerBytes {
		size := headerBytes + int64(binary.BigEndian.Uint32(rest[4:]))
		if size > int64(len(rest)) {
			break
		}
		// Nearly all of a log is blocks and other validators' votes, which are not worth decoding.
		if entry := rest[:size]; bytes.Contains(entry, signer) {
			if vote := voteIn(entry); vote != nil && bytes.Equal(vote.ValidatorAddress, signer) {
				votes = append(votes, vote)
			}
		}
		rest, p.read = rest[size:], p.read+size
	}
	return votes
}

func voteIn(entry []byte) *cmttypes.Vote {
	decoded, err := consensus.NewWALDecoder(bytes.NewReader(entry)).Decode()
	if err != nil {
		return nil
	}
	// The type of a logged message is private, and its encoding is not.
	encoded, err := consensus.WALToProto(decoded.Msg)
	if err != nil || encoded.GetMsgInfo() == nil || encoded.GetMsgInfo().Msg.GetVote() == nil {
		return nil
	}
	vote, _ := cmttypes.VoteFromProto(encoded.GetMsgInfo().Msg.GetVote().Vote) // nil if it is malformed
	return vote
}
