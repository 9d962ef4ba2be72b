package door

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"time"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/wait"
)

// keepEvery is how much of the ages a crash can lose. A large table is written less often, by keepEach for each account.
const keepEvery, keepEach = time.Second, 200 * time.Microsecond

// The file has the seed, and then a keptRefusal for each account.
type keptRefusal struct {
	Account                uint64
	Lowest, First, Top     uint64
	FirstAt, TopAt, Latest int64
	Resumed                int64
	WasDeep                bool
}

// Recall reads what [Door.Keep] last wrote, before the first request. Without it, a restart of the validators would leave
// the oldest transactions of a backlog to wait as long again. The ages decide only the order, so a file that is missing or damaged is ignored.
func (d *Door) Recall(path string, now time.Time) {
	const seedBytes = 8
	content, err := os.ReadFile(path)
	size := binary.Size(keptRefusal{})
	if err != nil || len(content) < seedBytes || (len(content)-seedBytes)%size != 0 {
		return
	}
	kept := make([]keptRefusal, min(slots, (len(content)-seedBytes)/size))
	if _, err := binary.Decode(content[seedBytes:], binary.BigEndian, kept); err != nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shares.seed = binary.BigEndian.Uint64(content)
	for _, k := range kept {
		if k.Latest <= now.UnixNano() { // or the clock has been set back
			d.shares.latest = max(d.shares.latest, k.Latest)
			*d.shares.refusalOf(k.Account) = refusal{
				account: k.Account, lowest: mark{sequence: k.Lowest}, first: mark{k.First, k.FirstAt}, top: mark{k.Top, k.TopAt},
				latest: k.Latest, resumed: k.Resumed, wasDeep: k.WasDeep,
			}
		}
	}
}

// Keep writes the ages of refused accounts, until ctx ends. It removes the file once there are none.
func (d *Door) Keep(ctx context.Context, path string) {
	for rest, mayExist := keepEvery, true; wait.Sleep(ctx, rest); {
		content, accounts := d.encodeAges(time.Now())
		if rest = max(keepEvery, time.Duration(accounts)*keepEach); accounts > 0 {
			_ = durable.WriteFile(path, content) // a disk that fails costs only the order
		} else if mayExist {
			_ = os.Remove(path)
		}
		mayExist = accounts > 0
	}
}

func (d *Door) encodeAges(now time.Time) (content []byte, accounts int) {
	var kept []keptRefusal
	d.mu.Lock()
	seed, refusals := d.shares.seed, d.shares.refusals[:]
	if now.UnixNano()-d.shares.latest > int64(agesKept) {
		refusals = nil
	}
	for i := range refusals {
		if r := &refusals[i]; now.UnixNano()-r.latest <= int64(agesKept) {
			kept = append(kept, keptRefusal{r.account, r.lowest.sequence, r.first.sequence, r.top.sequence, r.first.at, r.top.at, r.latest, r.resumed, r.wasDeep})
		}
	}
	d.mu.Unlock()
	var buffer bytes.Buffer
	_ = binary.Write(&buffer, binary.BigEndian, seed) // which cannot fail
	_ = binary.Write(&buffer, binary.BigEndian, kept)
	return buffer.Bytes(), len(kept)
}
