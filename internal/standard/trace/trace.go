// Package trace notes when a node's transactions and blocks pass each stage, so that a rehearsal can say where payments waited.
//
// It gains no speed, and is off unless the environment names a file in [Variable]. Only a rehearsal reads that file, which
// grows by about 50 bytes for each transaction, so set it only there. See journal/where-the-time-goes.md.
package trace

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/wait"
)

// Variable names the file that a node appends its marks to.
const Variable = "CHANGEOVER_TRACE"

// A Kind is a point on the way from a wallet to a result.
type Kind uint8

// The subject of the first three is a transaction, of the last a [Word], and of the rest a height.
const (
	Came         Kind = iota + 1 // a client's broadcast of it has been read
	Admitted                     // the mempool has taken it from that client
	Pooled                       // it entered the mempool of a node that has since proposed it
	Proposing                    // the node begins to build a block
	Received                     // it has a whole proposal
	Precommitted                 // it has signed a precommit
	Decided                      // it has a quorum of precommits
	Executed                     // the application has committed the block
	Vouched                      // the block's results may be served
	LostRound                    // the node has left a round with no block decided, for that reason
)

// A Mark says when a subject passed a point.
type Mark struct {
	Kind    Kind
	Subject uint64
	At      Time
}

// MarkBytes is the size of each in a file.
const MarkBytes = 17

// A Time is nanoseconds since 1970. Zero is none.
type Time int64

// At converts a time.
func At(t time.Time) Time { return Time(t.UnixNano()) }

// Now does not read the clock while tracing is off.
func Now() Time {
	if !On() {
		return 0
	}
	return At(time.Now())
}

// Subject names a transaction by its hash.
func Subject(hash [32]byte) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

var (
	on       atomic.Bool
	mu       sync.Mutex
	buffered []byte
)

// On reports whether marks are kept.
func On() bool { return on.Load() }

// Tx marks a transaction.
func Tx(kind Kind, hash [32]byte, at Time) { note(Mark{kind, Subject(hash), at}) }

// Block marks a height.
func Block(kind Kind, height int64, at Time) { note(Mark{kind, uint64(height), at}) }

// Word marks a word, of which eight bytes are kept.
func Word(kind Kind, word string, at Time) { note(WordMark(kind, word, at)) }

// WordMark is the mark that [Word] makes.
func WordMark(kind Kind, word string, at Time) Mark {
	var letters [8]byte
	copy(letters[:], word)
	return Mark{kind, binary.LittleEndian.Uint64(letters[:]), at}
}

// Word reads a subject as one.
func (m Mark) Word() string {
	return strings.TrimRight(string(binary.LittleEndian.AppendUint64(nil, m.Subject)), "\x00")
}

// note never waits for the disk. If that hangs, marks are dropped.
func note(m Mark) {
	const mostBuffered = 16 << 20
	if !On() {
		return
	}
	mu.Lock()
	defer mu.Unlock()
	if len(buffered) < mostBuffered {
		buffered = m.Append(buffered)
	}
}

// Append encodes a mark.
func (m Mark) Append(encoded []byte) []byte {
	encoded = binary.LittleEndian.AppendUint64(append(encoded, byte(m.Kind)), m.Subject)
	return binary.LittleEndian.AppendUint64(encoded, uint64(m.At))
}

// Marks decodes all that are whole.
func Marks(encoded []byte) iter.Seq[Mark] {
	return func(yield func(Mark) bool) {
		for rest := encoded; len(rest) >= MarkBytes; rest = rest[MarkBytes:] {
			if !yield(Mark{Kind(rest[0]), binary.LittleEndian.Uint64(rest[1:]), Time(binary.LittleEndian.Uint64(rest[9:]))}) {
				return
			}
		}
	}
}

// Start traces the process until stop is called, if the environment asks for that.
func Start() (stop func(), err error) {
	path := os.Getenv(Variable)
	if path == "" {
		return func() {}, nil
	}
	file, err := open(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", Variable, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var writing sync.WaitGroup
	on.Store(true)
	writing.Go(func() { keepWriting(ctx, file) })
	return func() { cancel(); writing.Wait() }, nil
}

// open drops the part of a mark that a killed process may have left.
func open(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.Size()%MarkBytes != 0 {
		if err := os.Truncate(path, info.Size()-info.Size()%MarkBytes); err != nil {
			return nil, err
		}
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// keepWriting turns tracing off when ctx ends, or a write fails. The node goes on without it.
func keepWriting(ctx context.Context, file *os.File) {
	const every = 100 * time.Millisecond
	defer file.Close()
	defer on.Store(false)
	var marks []byte
	for more := true; more; {
		more = wait.Sleep(ctx, every)
		mu.Lock()
		marks, buffered = buffered, marks[:0]
		mu.Unlock()
		if _, err := file.Write(marks); err != nil {
			return
		}
	}
}
