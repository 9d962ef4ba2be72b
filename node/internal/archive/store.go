package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cometbft/cometbft-db"
	"github.com/cosmos/gogoproto/proto"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
)

// A table is the first byte of a key.
type table byte

const (
	extentTable    table = 'a' // → Extent
	blockTable     table = 'b' // height → Block
	deliveredTable table = 'c' // packet id → the place of its delivery, and the packet's commitment
	deliveryTable  table = 'd' // place → ProvenTx, for the emissions that await a reply
	packetTable    table = 'e' // place, packet id → Packet
	refutedTable   table = 'f' // → the height up to which the node's own priorities are known to be false
	gapTable       table = 'g' // kind and channel → gap
	pastTable      table = 'h' // kind and channel → gap
	lostTable      table = 'l' // kind and channel → gap
	mendTable      table = 'm' // → Block, with the priorities that the node is to restart with
	unplacedTable  table = 'n' // packet id → place, again, for the packets that are unplaced
	priorityTable  table = 'o' // height → Block, with only its priorities
	promptTable    table = 'k' // place → ProvenTx, for the deliveries in which another node has given an acknowledgement
	placeTable     table = 'p' // packet id → place
	asideTable     table = 'q' // place → Emission that 0.1.0 held and nothing proves; it is never served
	undoneTable    table = 'r' // → the height that the node was rolled back to, until it executes a block
	setTable       table = 's' // hash → Members
	txTable        table = 't' // place → ProvenTx
	lastUseTable   table = 'u' // hash → the highest height whose header names that set
	evidenceTable  table = 'v' // height of the offence, hash → the height that committed it
	fetchedTable   table = 'w' // → a mark that no fetched acknowledgement has a place, as those of 0.3.0 had
	executedTable  table = 'x' // → Header, with only what it is to say of the last block that was executed
)

func (t table) key(parts ...[]byte) []byte {
	key := []byte{byte(t)}
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

func encodeHeight(height int64) []byte  { return binary.BigEndian.AppendUint64(nil, uint64(height)) }
func decodeHeight(encoded []byte) int64 { return int64(binary.BigEndian.Uint64(encoded)) }

// errNotHeld means that the archive lacks what was asked for, as opposed to failing to read it.
var errNotHeld = errors.New("not in the archive")

// store is the archive on disk. Only what has been verified is written to it.
type store struct {
	db         dbm.DB
	storedSets *lru.Cache[string, *storedSet]
	scans      *semaphore.Weighted

	mutex  sync.RWMutex // held for the whole of a change
	extent Extent
}

func openStore(db dbm.DB) (*store, error) {
	storedSets, err := lru.New[string, *storedSet](16)
	if err != nil {
		return nil, err
	}
	s := &store{db: db, storedSets: storedSets, scans: semaphore.NewWeighted(maxScans)}
	if err := s.read(extentTable.key(), &s.extent); err != nil && !errors.Is(err, errNotHeld) {
		return nil, err
	}
	return s, nil
}

func (s *store) currentExtent() Extent {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.extent
}

func (s *store) get(key []byte) ([]byte, error) {
	value, err := s.db.Get(key)
	if err == nil && value == nil {
		err = errNotHeld
	}
	return value, err
}

func (s *store) read(key []byte, into proto.Unmarshaler) error {
	value, err := s.get(key)
	if err != nil {
		return err
	}
	return into.Unmarshal(value)
}

// errStop ends a scan early, and is not reported.
var errStop = errors.New("stop")

// scanPageBytes is about how much a scan reads before it visits what it has read.
const scanPageBytes = 64 << 10

type row struct{ key, value []byte }

// scan visits the rows whose keys start with prefix, in order. It may or may not see a change made meanwhile.
//
// No iterator is open during a visit. That of a database in memory holds a read lock, so a visit that
// read the database would wait for a block's write, and the write for the iterator, for ever.
func (s *store) scan(prefix []byte, visit func(key, value []byte) error) error {
	return s.scanRange(prefix, storetypes.PrefixEndBytes(prefix), visit)
}

// scanRange is scan for the keys from one up to, and without, another.
func (s *store) scanRange(from, end []byte, visit func(key, value []byte) error) error {
	for from != nil {
		page, next, err := s.readPage(from, end)
		if err != nil {
			return err
		}
		for _, row := range page {
			if err := visit(row.key, row.value); errors.Is(err, errStop) {
				return nil
			} else if err != nil {
				return err
			}
		}
		from = next
	}
	return nil
}

// readPage returns the first rows of a range, and the key of the next, or nil if there is none.
func (s *store) readPage(from, end []byte) (page []row, next []byte, err error) {
	rows, err := s.db.Iterator(from, end)
	if err != nil {
		return nil, nil, err
	}
	defer rows.Close()
	for size := 0; rows.Valid(); rows.Next() {
		key := bytes.Clone(rows.Key())
		if size >= scanPageBytes {
			return page, key, nil
		}
		value := bytes.Clone(rows.Value())
		page, size = append(page, row{key, value}), size+len(key)+len(value)
	}
	return page, nil, rows.Error()
}

// A change is a set of writes that reach the disk together or not at all, so the extent never
// claims what a crash has lost. It remembers its first error.
type change struct {
	store   *store
	batch   dbm.Batch
	extent  Extent
	durable bool             // wait for the disk
	lastUse map[string]int64 // of the sets that this change has already written
	err     error
}

func (s *store) apply(edit func(*change)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &change{store: s, batch: s.db.NewBatch(), extent: s.extent, lastUse: map[string]int64{}}
	defer c.batch.Close()
	edit(c)
	c.write(extentTable.key(), &c.extent)
	switch {
	case c.err != nil:
	case c.durable:
		c.err = c.batch.WriteSync()
	default:
		c.err = c.batch.Write()
	}
	if c.err == nil {
		s.extent = c.extent
	}
	return c.err
}

func (c *change) fail(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *change) set(key, value []byte) { c.fail(c.batch.Set(key, value)) }
func (c *change) delete(key []byte)     { c.fail(c.batch.Delete(key)) }

func (c *change) write(key []byte, message proto.Marshaler) {
	value, err := message.Marshal()
	c.fail(err)
	c.set(key, value)
}
