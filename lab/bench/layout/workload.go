package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/tree"
)

// A ledger is one tree of the workload. Every value follows from its index and from how often it has been written.
type ledger struct {
	name   string
	count  int64
	leaf   func(i int64, writes uint32) (key, value []byte)
	writes map[int64]uint32
}

// workload has leaves of the shape and size of Larkspur's, without the cost of its keys and its SDK.
type workload struct {
	accounts, balances, records ledger

	users  int64
	random *rand.Rand
	user   func() uint64
	cold   float64
}

func newWorkload(people population.Population, skew, cold float64) *workload {
	w := &workload{users: int64(people.Accounts), random: rand.New(rand.NewPCG(people.Seed, 0)), cold: cold}
	w.user = func() uint64 { return w.random.Uint64N(people.Accounts) }
	if skew > 1 {
		w.user = rand.NewZipf(w.random, skew, 1, people.Accounts-1).Uint64
	}
	names := make([]string, 1<<12)
	for i := range names {
		names[i] = name(w.address(int64(i)))
	}
	people.Accounts = uint64(len(names))
	w.accounts = ledger{"acc", 2 * w.users, w.account, map[int64]uint32{}}
	w.balances = ledger{"bank", 2 * w.users, w.balance, map[int64]uint32{}}
	w.records = ledger{"records", int64(people.Records), func(i int64, writes uint32) (key, value []byte) {
		record := people.Record(uint64(i), names, "ulark")
		value, _ = record.Marshal()
		if writes > 0 {
			value = fmt.Appendf(value, "note %d", writes)
		}
		return binary.BigEndian.AppendUint64([]byte{1}, uint64(i)), value
	}, map[int64]uint32{}}
	return w
}

func (w *workload) ledgers() []ledger { return []ledger{w.accounts, w.balances, w.records} }

// address is random but for its first bytes, which ascend with i.
func (w *workload) address(i int64) []byte {
	address := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i)))
	binary.BigEndian.PutUint32(address[:], uint32(i*math.MaxUint32/max(w.users, 1<<12)))
	return address[:20]
}

func name(address []byte) string {
	letters := []byte("lark1")
	for i := range 38 {
		letters = append(letters, "qpzry9x8gf2tvdw0s3jn54khce6mua7l"[address[i%20]>>(i/20*3)%32])
	}
	return string(letters)
}

func (w *workload) account(i int64, writes uint32) (key, value []byte) {
	if i >= w.users {
		return binary.BigEndian.AppendUint64([]byte("accountNumber"), uint64(i)), w.address(i - w.users)
	}
	address := w.address(i)
	value = fmt.Appendf(nil, "\n /cosmos.auth.v1beta1.BaseAccount\n%s %d %d", name(address), i, writes)
	if writes > 0 {
		publicKey := sha256.Sum256(address)
		value = append(append(value, "\n /cosmos.crypto.secp256k1.PubKey"...), publicKey[:]...)
	}
	return append([]byte{1}, address...), value
}

func (w *workload) balance(i int64, writes uint32) (key, value []byte) {
	if i >= w.users {
		return append([]byte("\x03ulark\x00\x14"), w.address(i-w.users)...), []byte{}
	}
	return append(append([]byte{2, 20}, w.address(i)...), "ulark"...), fmt.Append(nil, 1_000_000_000_000-617*int64(writes))
}

func (w *workload) build(db *tree.DB) error {
	for _, l := range w.ledgers() {
		err := db.AddTree(l.name).Build(l.count, func(from, to int64, emit func(key, value []byte)) {
			for i := from; i < to; i++ {
				emit(l.leaf(i, 0))
			}
		})
		if err != nil {
			return err
		}
	}
	_, err := db.Commit()
	return err
}

// A change reads a key, which must hold before, and sets it to after.
type change struct {
	tree               string
	key, before, after []byte
}

// block draws payments, and returns what they change. Like the SDK, it writes each key once, in order.
func (w *workload) block(payments int) (changes []change) {
	accounts, balances, records := map[int64]bool{}, map[int64]bool{}, map[int64]bool{}
	// Popular users are spread over the keys.
	user := func() int64 { return int64(w.user()*2_654_435_761) % w.users }
	for range payments {
		sender := user()
		accounts[sender], balances[sender] = true, true
		if w.random.Float64() < w.cold && w.records.count > 0 {
			records[w.random.Int64N(w.records.count)] = true
		} else {
			balances[user()] = true
		}
	}
	return w.records.change(w.balances.change(w.accounts.change(nil, accounts), balances), records)
}

func (l ledger) change(changes []change, touched map[int64]bool) []change {
	for _, i := range slices.Sorted(maps.Keys(touched)) {
		key, before := l.leaf(i, l.writes[i])
		l.writes[i]++
		_, after := l.leaf(i, l.writes[i])
		changes = append(changes, change{l.name, key, before, after})
	}
	return changes
}

var errWrong = errors.New("the store gave a wrong answer")

func execute(db *tree.DB, changes []change) (tree.Manifest, error) {
	for _, c := range changes {
		if value, err := db.Tree(c.tree).Get(c.key); err != nil || !bytes.Equal(value, c.before) {
			return tree.Manifest{}, errors.Join(errWrong, err)
		}
	}
	for _, c := range changes {
		if err := db.Tree(c.tree).Set(c.key, c.after); err != nil {
			return tree.Manifest{}, err
		}
	}
	return db.Commit()
}

// verify reads back every key that was ever written.
func (w *workload) verify(db *tree.DB) error {
	for _, l := range w.ledgers() {
		for i, writes := range l.writes {
			key, want := l.leaf(i, writes)
			if value, err := db.Tree(l.name).Get(key); err != nil || !bytes.Equal(value, want) {
				return errors.Join(errWrong, err)
			}
		}
	}
	return nil
}
