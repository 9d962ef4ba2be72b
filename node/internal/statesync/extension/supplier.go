package extension

import (
	"context"
	"errors"
	"sync"
	"time"

	"cosmossdk.io/log"

	"example.org/changeover/internal/wait"
)

const (
	// Anyone may ask for an inventory, so after making one the supplier rests this many times as long, and at least minRest.
	restFactor = 3
	minRest    = time.Second
	// The payloads of the last few inventories are kept for those who are still fetching them, until nobody has asked for a while.
	keptInventories = 4
	keptFor         = 10 * time.Minute
)

// ErrPending means that an inventory is being made.
var ErrPending = errors.New("it is being made")

// Supplier makes inventories when peers ask, one at a time, and holds their payloads.
type Supplier struct {
	set    Set
	folder Folder
	height func() int64
	log    log.Logger
	wanted chan struct{}

	mu      sync.Mutex
	made    []Inventory // the newest last
	failure error       // of the last attempt, while the supplier rests from it
	asked   time.Time
}

// NewSupplier returns one that makes each inventory at whatever height gives at the time.
func NewSupplier(set Set, folder Folder, height func() int64, logger log.Logger) *Supplier {
	return &Supplier{set: set, folder: folder, height: height, log: logger, wanted: make(chan struct{}, 1)}
}

// Inventory returns one of at least a height. The supplier chooses which, so that one will do for all who are waiting.
func (s *Supplier) Inventory(atLeast int64) (Inventory, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked = time.Now()
	if last := len(s.made) - 1; last >= 0 && s.made[last].Height >= atLeast {
		return s.made[last], nil
	}
	if s.failure != nil {
		return Inventory{}, s.failure
	}
	if atLeast > s.height() {
		return Inventory{}, errors.New("the node has not come so far")
	}
	select {
	case s.wanted <- struct{}{}:
	default:
	}
	return Inventory{}, ErrPending
}

// Payload returns one of a recent inventory.
func (s *Supplier) Payload(hash Hash) ([]byte, error) {
	s.mu.Lock()
	s.asked = time.Now()
	s.mu.Unlock()
	return s.folder.Read(hash)
}

// Run makes the inventories, until ctx ends.
func (s *Supplier) Run(ctx context.Context) {
	for {
		s.tidy()
		select {
		case <-ctx.Done():
			return
		case <-time.After(keptFor / 2):
		case <-s.wanted:
			began := time.Now()
			s.take(ctx)
			wait.Sleep(ctx, max(minRest, restFactor*time.Since(began)))
		}
	}
}

func (s *Supplier) take(ctx context.Context) {
	inventory, err := s.set.list(s.height(), func(content []byte) (Payload, error) {
		if ctx.Err() != nil {
			return Payload{}, ctx.Err()
		}
		return s.folder.Add(content)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure = err; err == nil {
		s.made = append(s.made, inventory)
	} else if ctx.Err() == nil {
		s.log.Error("Cannot give peers the snapshot extensions", "err", err)
	}
	select {
	case <-s.wanted: // by those who asked meanwhile. If this one will not do for them, they will ask again.
	default:
	}
}

func (s *Supplier) tidy() {
	s.mu.Lock()
	s.failure, s.made = nil, s.made[max(0, len(s.made)-keptInventories):]
	if time.Since(s.asked) > keptFor {
		s.made = nil
	}
	kept := s.made
	s.mu.Unlock()
	if err := s.folder.keepOnly(kept...); err != nil {
		s.log.Error("Cannot delete old payloads", "err", err)
	}
}
