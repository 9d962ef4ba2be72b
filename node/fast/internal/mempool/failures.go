package mempool

// failuresKept bounds each of the two generations of [failures].
const failuresKept = 50_000

// failures is the transactions that recent blocks had, and did not run. It has no lock, clock or network.
//
// One that failed for its fee leaves no trace in the state, and is valid again once the account is topped up. Its wallet
// has been told, and may have paid another way. So only its client may bring it back, and no peer that missed the block.
type failures struct {
	newer, older generation
}

// generation has every failure in the blocks after since, each with the last height at which it failed.
type generation struct {
	since int64
	at    map[ID]int64
}

// begin is called for each block, before its failures are added. Nothing is known of those before the first.
func (f *failures) begin(height int64) {
	if f.newer.at == nil {
		f.newer = generation{height, map[ID]int64{}}
		f.older = f.newer
	} else if len(f.newer.at) >= failuresKept {
		f.older, f.newer = f.newer, generation{height - 1, map[ID]int64{}}
	}
}

func (f *failures) add(id ID, height int64) { f.newer.at[id] = height }

// mayBeAfter reports whether a block after some height has failed a transaction, for all that is known.
func (f *failures) mayBeAfter(height int64, id ID) bool {
	return height < f.older.since || max(f.older.at[id], f.newer.at[id]) > height
}

// mayHaveFailed reports whether a block may have failed a transaction since a peer last knew that it waited.
func (p *Pool) mayHaveFailed(l inboxTx) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failures.mayBeAfter(l.waitedAt, l.id)
}
