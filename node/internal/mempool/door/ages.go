package door

import (
	"encoding/binary"
	"errors"
	"os"
	"time"

	"example.org/changeover/internal/durable"
)

// A wallet that is refused tries another node, or the same after a restart, where its transaction would count as new.
// So a door writes its ages down, and tells them to the node's configured peers. They decide only the order. See journal/bug-V13-full-mempools.md.

const (
	// mostTold bounds one list.
	mostTold = 8192
	// MaxAgesBytes is the size of the longest.
	MaxAgesBytes = clockBytes + mostTold*recordBytes

	clockBytes, recordBytes = 8, 8*8 + 1
	// worthLearning is the least by which another's age must be greater, so that two nodes do not pass one back and forth.
	worthLearning = time.Second
)

var errMalformedAges = errors.New("a malformed list of ages")

// A list of ages has its writer's clock, and then a record for each account.
type record struct {
	Account, Lowest, First, Top     uint64
	FirstAt, TopAt, Latest, Resumed int64
	WasDeep                         bool
}

// Ages lists the accounts that have been refused within a span. It returns nil if there are none.
func (d *Door) Ages(within time.Duration, now time.Time) []byte {
	var records []record
	since := now.Add(-min(within, agesKept)).UnixNano()
	d.mu.Lock()
	for i := 0; d.shares.latest >= since && i < slots && len(records) < mostTold; i++ {
		if r := &d.shares.refusals[i]; r.latest >= since {
			records = append(records, record{r.account, r.lowest.sequence, r.first.sequence, r.top.sequence, r.first.at, r.top.at, r.latest, r.resumed, r.wasDeep})
		}
	}
	d.mu.Unlock()
	if len(records) == 0 {
		return nil
	}
	list, _ := binary.Append(binary.BigEndian.AppendUint64(nil, uint64(now.UnixNano())), binary.BigEndian, records) // which cannot fail
	return list
}

// Learn takes from a list that has just been written, by any clock, the ages that are greater than the door's own.
func (d *Door) Learn(list []byte, now time.Time) error {
	if len(list) < clockBytes {
		return errMalformedAges
	}
	return d.learn(list[clockBytes:], now.UnixNano()-int64(binary.BigEndian.Uint64(list)), now)
}

func (d *Door) learn(encoded []byte, skew int64, now time.Time) error {
	records := make([]record, len(encoded)/recordBytes)
	if read, err := binary.Decode(encoded, binary.BigEndian, records); err != nil || read != len(encoded) {
		return errMalformedAges
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range records {
		theirs := refusal{
			account: r.Account, lowest: mark{sequence: r.Lowest}, first: mark{r.First, r.FirstAt + skew}, top: mark{r.Top, r.TopAt + skew},
			latest: min(r.Latest+skew, now.UnixNano()), wasDeep: r.WasDeep,
		}
		if r.Resumed != 0 {
			theirs.resumed = r.Resumed + skew
		}
		ours, sequence, pace := d.shares.refusalOf(r.Account), r.Lowest, d.shares.paceOf(r.Account)
		if ours.account == r.Account {
			sequence = max(sequence, ours.lowest.sequence)
		}
		if theirs.age(r.Account, sequence, pace, now) > ours.age(r.Account, sequence, pace, now)+worthLearning {
			*ours, d.shares.latest = theirs, max(d.shares.latest, theirs.latest)
		}
	}
	return nil
}

// Save writes the ages to a file, or removes that if there are none. A disk that fails costs only the order.
func (d *Door) Save(path string, now time.Time) {
	if list := d.Ages(agesKept, now); list != nil {
		_ = durable.WriteFile(path, list)
	} else {
		_ = os.Remove(path)
	}
}

// Recall reads what [Door.Save] last wrote. A file that is missing or malformed is ignored.
func (d *Door) Recall(path string, now time.Time) {
	if list, err := os.ReadFile(path); err == nil && len(list) >= clockBytes {
		_ = d.learn(list[clockBytes:], 0, now)
	}
}
