package tree

import (
	"context"
	"errors"
	"os"
)

// Scrub reads and hashes all that a restart would need: the last checkpoint and the log after it. It calls rest between its steps.
//
// That may take hours, and a checkpoint that is held keeps all the log after it. So a scrub moves to each new
// checkpoint, and goes on there from the key that it had reached. What differs before that key has just been written.
func (db *DB) Scrub(ctx context.Context, rest func()) error {
	s := scrubber{ctx: ctx, db: db, rest: rest, room: new(workspace)}
	err := s.withLastCheckpoint(s.checkFiles)
	if err != nil {
		return err
	}
	for err = errOvertaken; errors.Is(err, errOvertaken); {
		err = s.withLastCheckpoint(s.checkTrees)
	}
	return db.report(err)
}

var errOvertaken = errors.New("there is a newer checkpoint")

type scrubber struct {
	ctx  context.Context
	db   *DB
	rest func()
	room *workspace
	read int64 // since the last rest

	held *checkpoint
	// All before this key of this tree has been checked.
	tree string
	key  []byte
}

func (s *scrubber) withLastCheckpoint(check func() error) error {
	db := s.db
	db.mu.Lock()
	if len(db.checkpoints) == 0 {
		db.mu.Unlock()
		return nil
	}
	pin := db.hold(db.checkpoints[len(db.checkpoints)-1])
	db.mu.Unlock()
	defer pin.Release()
	s.held = pin.base
	return check()
}

func (s *scrubber) isOvertaken() bool {
	s.db.mu.Lock()
	defer s.db.mu.Unlock()
	return s.db.checkpoints[len(s.db.checkpoints)-1] != s.held
}

func (s *scrubber) checkFiles() error {
	if _, err := readCheckpoint(s.db.dir, s.held.version); errors.Is(err, os.ErrNotExist) {
		return s.db.report(damaged("%w", err))
	} else if err != nil {
		return s.db.report(err)
	}
	for version, latest := s.held.version+1, s.db.latest().version; version <= latest; version++ {
		if _, err := s.db.Changeset(version); err != nil {
			return err
		}
		s.rest()
	}
	return nil
}

func (s *scrubber) checkTrees() error {
	for _, t := range s.held.trees {
		if t.name < s.tree || t.root.size == 0 {
			continue
		}
		if t.name > s.tree {
			s.tree, s.key = t.name, nil
		}
		if err := s.check(t.root); err != nil {
			return err
		}
	}
	return nil
}

// check goes through a chunk and those below it.
func (s *scrubber) check(chunk chunkRoot) error {
	const stepBytes = 512 << 10 // a few milliseconds, for which a block may have to wait
	if s.read += chunk.bytes(); s.read > stepBytes {
		s.rest()
		s.read = 0
	}
	p, err := s.db.chunks.decodeIn(s.room, chunk.location)
	if err != nil {
		return err
	}
	p.address = &chunk.address
	if err := errors.Join(p.verifyAll(), s.ctx.Err()); err != nil || !p.isIndex() {
		return err
	}
	for i := p.search(0, s.key); ; {
		if err := s.check(p.below[i]); err != nil {
			return err
		}
		if i++; int(i) == len(p.below) {
			return nil
		}
		if s.key = p.keys.at(i); s.isOvertaken() {
			return errOvertaken
		}
	}
}
