package courier

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.org/changeover/internal/durable"
)

// spending is what one budget was charged within an hour.
type spending struct {
	Hour   time.Time         `json:"hour"`
	Gas    uint64            `json:"gas"`
	Shares map[string]uint64 `json:"shares,omitempty"` // what each sender had of the reserve
}

// spendingBook is the last day's spending of every budget. It is all that a courier keeps on disk: without
// it, each restart would begin a new day. If the file fails, the courier counts in memory, and says so.
type spendingBook struct {
	path string // empty to keep no file
	line *line
	now  func() time.Time

	mu      sync.Mutex
	budgets map[string][]spending // oldest first
}

// lockSpendingFile keeps two couriers from overwriting each other's entries. If no lock can be made at all, the book reports its own failure to write.
func lockSpendingFile(path string) (unlock func(), _ error) {
	if path == "" {
		return func() {}, nil
	}
	lock, _ := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDONLY, 0o644) // the file itself is replaced at each entry
	unlock = func() { _ = lock.Close() }
	if lock != nil && errors.Is(syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		unlock()
		return nil, fmt.Errorf("another courier is using %s: stop it, or give this one its own keys and spending_file", path)
	}
	return unlock, nil
}

func openSpendingBook(path string, line *line) *spendingBook {
	book := &spendingBook{path: path, line: line, now: time.Now}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &book.budgets)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		line.log.Warn("counting the day's spending afresh, since the spending file cannot be read", "err", err)
	}
	if err != nil || book.budgets == nil {
		book.budgets = map[string][]spending{}
	}
	for budget := range book.budgets {
		book.redate(budget)
	}
	book.save() // to learn now whether it can be
	return book
}

// redate moves to the present what a wrong clock has put in the future, where it would count until then.
func (b *spendingBook) redate(budget string) {
	hour := b.now().UTC().Truncate(time.Hour)
	for i, s := range b.budgets[budget] {
		if s.Hour.After(hour) {
			b.budgets[budget][i].Hour = hour
		}
	}
}

// lastDay includes the whole of the hour that began it.
func (b *spendingBook) lastDay(budget string) []spending {
	b.redate(budget)
	from := b.now().Add(-25 * time.Hour)
	b.budgets[budget] = slices.DeleteFunc(b.budgets[budget], func(s spending) bool { return !s.Hour.After(from) })
	return b.budgets[budget]
}

func (b *spendingBook) spent(budget string) uint64 {
	return b.sum(budget, func(s spending) uint64 { return s.Gas })
}

// spentByAll is of the budgets whose names begin so, including those of endpoints that are no longer configured.
func (b *spendingBook) spentByAll(prefix string) (gas uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for budget := range b.budgets {
		if strings.HasPrefix(budget, prefix) {
			for _, s := range b.lastDay(budget) {
				gas += s.Gas
			}
		}
	}
	return gas
}

func (b *spendingBook) share(budget, sender string) uint64 {
	return b.sum(budget, func(s spending) uint64 { return s.Shares[sender] })
}

func (b *spendingBook) sum(budget string, part func(spending) uint64) (gas uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.lastDay(budget) {
		gas += part(s)
	}
	return gas
}

// bill is what one transaction is charged, by the name of each budget.
type bill map[string]spending

// enterAll has a bill on disk before its transaction is signed.
func (b *spendingBook) enterAll(bill bill) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for budget, charged := range bill {
		b.add(budget, charged)
	}
	b.save()
}

func (b *spendingBook) add(budget string, charged spending) {
	hours, hour := b.lastDay(budget), b.now().UTC().Truncate(time.Hour)
	if len(hours) == 0 || hours[len(hours)-1].Hour.Before(hour) {
		hours = append(hours, spending{Hour: hour})
	}
	last := &hours[len(hours)-1]
	if last.Gas += charged.Gas; last.Shares == nil {
		last.Shares = map[string]uint64{}
	}
	for sender, gas := range charged.Shares {
		last.Shares[sender] += gas
	}
	b.budgets[budget] = hours
}

// standing is an entry that time does not clear.
func (b *spendingBook) standing(name string) map[string]uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.budgets[name]) == 0 {
		return nil
	}
	return maps.Clone(b.budgets[name][0].Shares)
}

// setStanding reaches the disk with the next bill.
func (b *spendingBook) setStanding(name string, gas map[string]uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.budgets[name] = []spending{{Shares: maps.Clone(gas)}}; len(gas) == 0 {
		delete(b.budgets, name)
	}
}

func (b *spendingBook) save() {
	if b.path == "" {
		return
	}
	text, err := json.MarshalIndent(b.budgets, "", "  ")
	if err == nil {
		err = durable.WriteFile(b.path, text)
	}
	var risk Risk
	if err != nil {
		risk = Risk{Unrecorded, fmt.Sprintf("a restart would forget what was spent: %v", err)}
	}
	b.line.report(risk)
}
