package relay

import (
	"bytes"
	"errors"
	"sync"
	"time"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/ibcclient"
)

const (
	// batchesPerSample is how many go without a simulation after one that had it. A rival that turns up is noticed no later.
	batchesPerSample = 7
	// largestScale is how much more than its sample a batch may have, of bytes or of any sort of message.
	largestScale = 2
	// misledFor is how long every batch is simulated once a sample has given too little gas, which costs a fee.
	misledFor = 10 * time.Minute
)

// likeness is what messages have in common if they take about the same gas.
type likeness struct {
	lane    lane
	kind    msgKind
	refunds bool
}

// countAlike returns nil unless the batch is large, and is all of plain transfers on which no other message depends.
func countAlike(batch []provenMsg) map[likeness]int {
	if len(batch) < largeBatch {
		return nil
	}
	counts := map[likeness]int{}
	for _, p := range batch {
		if !p.packet.plain || p.followsOthers() {
			return nil
		}
		counts[likeness{p.lane, p.kind, p.kind == acknowledge && !bytes.Contains(p.packet.ack, success)}]++
	}
	return counts
}

// sample is the last large batch that was simulated. It gives the gas for those like it, since a stock node does nothing else while it simulates.
type sample struct {
	mu     sync.Mutex
	counts map[likeness]int
	bytes  int
	gas    uint64
	uses   int // that are left
	misled time.Time
}

// take keeps a simulated batch, unless it shows a rival at work, or more gas than plain transfers take.
func (s *sample) take(batch []provenMsg, trial ibcclient.Trial) {
	s.mu.Lock()
	defer s.mu.Unlock()
	counts := countAlike(batch)
	if counts == nil && len(trial.Redundant) == 0 {
		return
	}
	s.counts, s.bytes, s.gas, s.uses = counts, sizeOf(trial.Msgs), trial.GasLimit, batchesPerSample
	if len(trial.Redundant) > 0 || trial.GasLimit > allowance(len(trial.Msgs)-len(batch), len(batch)) || time.Since(s.misled) < misledFor {
		s.uses = 0
	}
}

// gasFor is the limit for a batch whose transaction has so many bytes, or zero if it must be simulated.
func (s *sample) gasFor(batch []provenMsg, bytes int) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	counts := countAlike(batch)
	if s.uses == 0 || counts == nil {
		return 0
	}
	scale := max(float64(bytes)/float64(s.bytes), 1) // a smaller batch gets no less, since its headers count for more
	for like, count := range counts {
		scale = max(scale, float64(count)/float64(s.counts[like])) // infinite if the sample had none
	}
	if scale > largestScale {
		return 0
	}
	s.uses--
	return uint64(scale * float64(s.gas))
}

// drop has the next batch simulated.
func (s *sample) drop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.uses = 0
}

// failed hears what became of a batch that went by the sample.
func (s *sample) failed(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.uses = 0; errors.Is(err, sdkerrors.ErrOutOfGas) || errors.Is(err, sdkerrors.ErrPanic) { // the transfer module turns the one into the other
		s.misled = time.Now()
	}
}
