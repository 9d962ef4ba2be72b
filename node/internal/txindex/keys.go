package txindex

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.org/changeover/internal/results"
)

// unindexedError refuses a search by a key that index-events leaves out, or once did. Such a search would find too little.
type unindexedError struct {
	tag string
	// last is the last block in the search's range that is known to have left the key out, or 0 if the node does so now.
	last int64
}

func (e unindexedError) Error() string {
	if e.last > 0 {
		return fmt.Sprintf("this node did not index %s in block %d, because of its index-events: search above that block, or ask another node", e.tag, e.last)
	}
	return fmt.Sprintf("this node does not index %s, which its index-events leaves out: ask another node", e.tag)
}

// Unwrap lets the archive answer for packets.
func (unindexedError) Unwrap() error { return ErrNoIndex }

// lacksKeys goes by the setting too, since CometBFT's index and earlier versions noted nothing of what they left out.
func (x *Log) lacksKeys(p Plan) error {
	for _, c := range p.conditions {
		if c.tag == p.heightKey {
			continue
		} else if len(x.config.Keys) > 0 && !slices.Contains(x.config.Keys, c.tag) {
			return unindexedError{tag: c.tag}
		}
		var lack error
		_, err := x.places(omittedTerm(tagTerm([]byte(c.tag), p.ofBlocks())), p.within, func(marked []place) bool {
			lack = x.findOmission(c.tag, marked)
			return lack != nil
		})
		if err = cmp.Or(err, lack); err != nil {
			return err
		}
	}
	return nil
}

// findOmission reads the pages, the last first, since anyone can give a value the term of a mark.
func (x *Log) findOmission(tag string, marked []place) error {
	slices.SortFunc(marked, func(a, b place) int { return b.compare(a) })
	return x.visit(context.Background(), marked, func(at place, p page) error {
		for r := range p.records() {
			for event := range results.Events(r.result) {
				for a := range event.Attributes() {
					if !a.Index && string(event.Type())+"."+string(a.Key) == tag {
						return unindexedError{tag, at.height}
					}
				}
			}
		}
		return nil
	})
}

// Names implements [Index].
func (x *Log) Names(tag string) bool {
	places, _ := x.places(tagTerm([]byte(tag), false), Span{1, Unbounded}, isAny)
	return len(places) > 0
}

func isAny(places []place) bool { return len(places) > 0 }
