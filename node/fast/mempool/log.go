package mempool

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"

	"changeover/node/disk"
)

// syncRest is the least time between two syncs that clients ask for. It is less than receipts take.
const syncRest = 40 * time.Millisecond

// txLog holds on disk what clients and departing nodes left with this one, since the other holders may be
// killed at the same moment. It needs no checksums: each transaction is signed, and is checked again.
type txLog struct {
	path     string
	earlier  [][]byte   // what an earlier process left, until it is restored
	tending  sync.Mutex // of those that replace or sync the file
	nextSync time.Time  // for clients; under that lock

	mu       sync.Mutex // taken before the pool's
	file     *os.File
	ids      []ID // of what the file holds
	size     int
	unsynced bool
	torn     bool // by a write that failed, so that nothing after it can be read

	synced chan struct{} // is closed by the next sync; nil unless a client has asked for one
}

// OpenLog makes the pool, which must not be in use yet, write to a file what it accepts from clients.
// After an error the pool works all the same, and TendLog tries again.
func (p *Pool) OpenLog(path string) error {
	var left mempoolproto.Txs
	if content, err := os.ReadFile(path); err == nil {
		_ = left.Unmarshal(content) // what came before any damage is still of use
	}
	p.log = &txLog{path: path, earlier: left.Txs, torn: true}
	entries := make([]*entry, len(left.Txs))
	for i, tx := range left.Txs {
		entries[i] = &entry{id: IDOf(tx), tx: tx}
	}
	return p.rewriteLog(entries, 0)
}

// Restore admits what the log held when it was opened.
func (p *Pool) Restore() {
	for _, tx := range p.log.earlier {
		_ = p.hear(rumour{tx: tx}) // many have been saved meanwhile
	}
	p.log.earlier = nil
}

// TendLog is to be called about once a second, after Restore. It syncs the log, and drops what no
// longer waits once that is half of it. So the log stays within about twice the pool's size.
func (p *Pool) TendLog() error {
	l := p.log
	l.tending.Lock()
	defer l.tending.Unlock()
	l.mu.Lock()
	ids, size, torn := l.ids, l.size, l.torn
	l.mu.Unlock()
	if waiting, bytes := p.waiting(ids); torn || size > 2*bytes {
		return p.rewriteLog(waiting, len(ids))
	}
	return l.sync()
}

// SyncLog returns a channel that is closed once all that has been logged is on the disk, or has failed to get there.
// Clients share syncs, and these leave a slow disk to consensus for at least half of the time.
func (p *Pool) SyncLog() <-chan struct{} {
	l := p.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.synced == nil {
		l.synced = make(chan struct{})
		go l.syncForClients()
	}
	return l.synced
}

func (l *txLog) syncForClients() {
	l.tending.Lock()
	defer l.tending.Unlock()
	time.Sleep(time.Until(l.nextSync))
	l.mu.Lock()
	synced := l.synced
	l.synced = nil
	l.mu.Unlock()
	defer close(synced)
	began := time.Now()
	if l.sync() != nil {
		l.mu.Lock()
		l.torn = true // so that TendLog writes it afresh
		l.mu.Unlock()
	}
	l.nextSync = time.Now().Add(max(syncRest, time.Since(began)))
}

// LogAll adds what the peers sent too, for a node that is about to stop.
func (p *Pool) LogAll() error {
	p.log.tending.Lock()
	defer p.log.tending.Unlock()
	p.log.append(p.entries()...)
	return p.log.sync()
}

// waiting returns those of ids that are still in the pool, once each, and their bytes.
func (p *Pool) waiting(ids []ID) (entries []*entry, bytes int) {
	seen := map[ID]bool{}
	for _, id := range ids {
		if e := p.get(id); e != nil && !seen[id] {
			entries, bytes, seen[id] = append(entries, e), bytes+len(e.tx), true
		}
	}
	return entries, bytes
}

// rewriteLog puts entries in the place of the log's first records. Admissions do not wait for its syncs.
func (p *Pool) rewriteLog(entries []*entry, replaced int) error {
	l := p.log
	file, err := os.OpenFile(l.path+".new", os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	next := &txLog{file: file}
	next.append(entries...)
	if err := next.sync(); err != nil {
		return errors.Join(err, file.Close())
	}
	l.mu.Lock()
	meanwhile, _ := p.waiting(l.ids[replaced:])
	next.append(meanwhile...)
	if err = os.Rename(file.Name(), l.path); err == nil {
		file, l.file, l.ids, l.size, l.unsynced, l.torn = l.file, file, next.ids, next.size, next.unsynced, next.torn
	}
	l.mu.Unlock()
	_ = file.Close() // whichever is no longer the log
	if err != nil {
		return err
	}
	return disk.Sync(filepath.Dir(l.path))
}

// append is one write, which outlives a kill. A failure refuses no client: a peer holds a copy.
func (l *txLog) append(entries ...*entry) {
	if l == nil || len(entries) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var records mempoolproto.Txs // several of which, end to end, read as one
	for _, e := range entries {
		records.Txs, l.ids, l.size = append(records.Txs, e.tx), append(l.ids, e.id), l.size+len(e.tx)
	}
	content, err := records.Marshal()
	if err == nil {
		_, err = l.file.Write(content)
	}
	l.unsynced, l.torn = true, l.torn || err != nil
}

func (l *txLog) sync() error {
	l.mu.Lock()
	file, unsynced, torn := l.file, l.unsynced, l.torn
	l.unsynced = false
	l.mu.Unlock()
	if torn {
		return errors.New("a write to the log failed")
	} else if !unsynced {
		return nil
	}
	return file.Sync()
}
