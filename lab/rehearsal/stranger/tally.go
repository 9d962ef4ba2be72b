package stranger

import (
	"sync"

	"example.org/changeover/lab/audit/record"
)

// A tally counts what each attack has delivered, and writes it to the record.
type tally struct {
	writer      *record.Writer
	chain, name string

	mu    sync.Mutex
	fresh map[string]int // since the last flush
}

func newTally(writer *record.Writer, config Config) *tally {
	return &tally{writer: writer, chain: config.ChainID, name: config.Name, fresh: map[string]int{}}
}

// add with a count of zero records that an attack was due, so that the audit misses it if it is never delivered.
func (t *tally) add(attack string, delivered int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fresh[attack] += delivered
}

func (t *tally) flush() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for attack, delivered := range t.fresh {
		t.writer.Write(record.Entry{Chain: t.chain, Node: t.name, Attack: &record.Attack{Name: attack, Delivered: delivered}})
	}
	clear(t.fresh)
}
