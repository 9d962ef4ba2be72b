package tree

import (
	"bytes"
	"slices"
)

// Iterator walks the keys in [start, end), as the SDK's iterators do. When it is no longer Valid, check Error.
type Iterator struct {
	reader     *Reader
	start, end []byte
	ascending  bool

	from, to    []byte // what was left of the range when the walk last began at the root
	forwardings int64  // at that time
	ahead       []subtree
	opened      int
	key, value  []byte
	valid       bool
	err         error
}

// Iterator starts at the first key of the range, or the last. A nil bound is none.
func (r *Reader) Iterator(start, end []byte, ascending bool) *Iterator {
	r, err := r.restored()
	it := &Iterator{reader: r, start: start, end: end, ascending: ascending, from: start, to: end, err: err}
	if err == nil && r.root != nil {
		it.begin()
		it.Next()
	}
	return it
}

// begin goes back to the root, for the keys that have not been yielded yet.
func (it *Iterator) begin() {
	if it.valid && it.ascending {
		it.from = append(slices.Clip(it.key), 0)
	} else if it.valid {
		it.to = it.key
	}
	it.forwardings = it.reader.db.forwardings.Load()
	it.ahead = append(make([]subtree, 0, it.reader.root.height+1), subtree{node: it.reader.root})
}

// Next moves to the next key.
func (it *Iterator) Next() {
	for len(it.ahead) > 0 {
		t := it.ahead[len(it.ahead)-1]
		it.ahead = it.ahead[:len(it.ahead)-1]
		if t.height() == 0 {
			if key, value, _ := t.leaf(); bytes.Compare(key, it.from) >= 0 && it.beforeEnd(key) {
				it.key, it.value, it.valid = key, value, true
				return
			}
			continue
		}
		f, err := it.open(t)
		if err == nil {
			it.push(f)
		} else if again, err := it.reader.judge(err, it.forwardings); again {
			it.begin()
		} else {
			it.ahead, it.err = nil, err
		}
	}
	it.key, it.value, it.valid = nil, nil, false
}

func (it *Iterator) open(t subtree) (fork, error) {
	const longScan = 1 << 14
	if it.opened++; it.opened > longScan {
		return it.reader.db.chunks.glance(t)
	}
	return it.reader.db.chunks.open(t)
}

func (it *Iterator) beforeEnd(key []byte) bool { return it.to == nil || bytes.Compare(key, it.to) < 0 }

func (it *Iterator) push(f fork) {
	left, right := bytes.Compare(it.from, f.key) < 0, it.beforeEnd(f.key)
	if right && it.ascending {
		it.ahead = append(it.ahead, f.right)
	}
	if left {
		it.ahead = append(it.ahead, f.left)
	}
	if right && !it.ascending {
		it.ahead = append(it.ahead, f.right)
	}
}

// Domain returns the bounds that the iterator was made with.
func (it *Iterator) Domain() (start, end []byte) { return it.start, it.end }

// Valid reports whether the iterator is at a key.
func (it *Iterator) Valid() bool { return it.valid }

// Key is the current key.
func (it *Iterator) Key() []byte { return it.key }

// Value is the current value.
func (it *Iterator) Value() []byte { return it.value }

// Error says why the iterator stopped early, if it did.
func (it *Iterator) Error() error { return it.err }

// Close ends the iteration, and returns its Error.
func (it *Iterator) Close() error {
	it.ahead, it.valid = nil, false
	return it.err
}
