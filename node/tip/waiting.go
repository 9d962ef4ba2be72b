package tip

import (
	"bytes"
	"math"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// wordLife is how long it counts that a validator was no further on than this node.
	wordLife = 3 * time.Second
	ageUnit  = 20 * time.Millisecond
	// tooOld is the age of one that has not been heard of. It is more than wordLife.
	tooOld = math.MaxUint8
)

// waiting is which validators are known to be waiting for the node's next block too.
//
// While no block comes, a stalled chain looks just like one that has gone on without this node and its
// neighbours. But the block after next needs over two-thirds of its set. So for as long as a third of that
// set is no further on, this node lacks at most the newest block, as any node may.
type waiting struct {
	height int64
	set    *cmttypes.ValidatorSet // of the block after next
	hash   []byte
	self   int32       // in the set, or -1
	heard  []time.Time // when each was last known to be no further on
	// sure is the latest moment for which that is known of a third. It stays true as the node goes on.
	sure time.Time
}

// moveTo keeps what was heard if the set is the same.
func (w *waiting) moveTo(height int64, set *cmttypes.ValidatorSet, self cmttypes.Address) {
	if hash := set.Hash(); !bytes.Equal(hash, w.hash) {
		w.set, w.hash, w.heard = set, hash, make([]time.Time, set.Size())
		w.self, _ = set.GetByAddress(self)
	}
	w.height = height
}

// attend counts the node itself, if it is in the set.
func (w *waiting) attend(now time.Time) {
	if w.set != nil && w.self >= 0 {
		w.heard[w.self] = now
	}
}

// tell rounds ages up, so that word which goes round in a circle gets no younger.
func (w *waiting) tell(now time.Time) *Word {
	word := &Word{Height: w.height, Set: w.hash, Ages: make([]byte, len(w.heard))}
	for i, at := range w.heard {
		word.Ages[i] = byte(min(now.Sub(at)/ageUnit+1, tooOld))
	}
	return word
}

// hear counts ages from when the question was sent, however long the answer was on its way.
func (w *waiting) hear(word *Word, asked time.Time) {
	if word.Height > w.height || !bytes.Equal(word.Set, w.hash) || len(word.Ages) != len(w.heard) {
		return
	}
	for i, age := range word.Ages {
		if at := asked.Add(-time.Duration(age) * ageUnit); age < tooOld && at.After(w.heard[i]) {
			w.heard[i] = at
		}
	}
}

// count brings sure up to date.
func (w *waiting) count() {
	latestFirst := make([]int, len(w.heard))
	for i := range latestFirst {
		latestFirst[i] = i
	}
	slices.SortFunc(latestFirst, func(a, b int) int { return w.heard[b].Compare(w.heard[a]) })
	var power int64
	for _, i := range latestFirst {
		if power += w.set.Validators[i].VotingPower; 3*power >= w.set.TotalVotingPower() {
			if w.heard[i].After(w.sure) {
				w.sure = w.heard[i]
			}
			return
		}
	}
}

func (w *waiting) stalled(now time.Time) bool { return now.Sub(w.sure) <= wordLife }
