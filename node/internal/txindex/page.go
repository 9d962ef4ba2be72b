package txindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/results"
)

// pageBytes is some ten payments: enough to compress well, and few enough to unpack for the sake of one.
const pageBytes = 16 << 10

// Block is one that has been executed.
type Block struct {
	Height int64
	Hash   []byte
	Txs    [][]byte
	// Results is its ResponseFinalizeBlock, encoded.
	Results []byte
}

// A place names a page.
type place struct {
	height int64
	page   uint16
}

func (a place) compare(b place) int {
	return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.page, b.page))
}

// A page is a number, and then transactions, each followed by its result. The number is the first one's index in its block.
//
// Page 0 is the block's head. It has the block's own events, as a result. In the place of the transaction are the block's hash and its app hash.
// Its number counts the other pages. It is written last and deleted first, so a block that has a head is whole.
type page []byte

func (p page) begin(number int) page { return binary.BigEndian.AppendUint32(p[:0], uint32(number)) }

func (p page) with(tx, result []byte) page {
	return protowire.AppendBytes(protowire.AppendBytes(p, tx), result)
}

func (p page) number() uint32 { return binary.BigEndian.Uint32(p) }

// A record points into its page.
type record struct {
	index      uint32
	tx, result []byte
}

func (p page) records() iter.Seq[record] {
	return func(yield func(record) bool) {
		for index, rest := p.number(), p[4:]; len(rest) > 0; index++ {
			tx, size := protowire.ConsumeBytes(rest)
			result, more := protowire.ConsumeBytes(rest[size:])
			if rest = rest[size+more:]; !yield(record{index, tx, result}) {
				return
			}
		}
	}
}

// pages yields the head last. Each page is overwritten by the next.
func (b Block) pages() iter.Seq2[place, page] {
	return func(yield func(place, page) bool) {
		var events []byte
		hashes := protowire.AppendBytes(nil, b.Hash)
		at, p, index := place{b.Height, 1}, make(page, 0, min(2*len(b.Results), 2*pageBytes)).begin(0), 0
		for unread := b.Results; len(unread) > 0; {
			number, value, rest := results.CutField(unread)
			switch unread = rest; number {
			case results.BlockEventField:
				events = protowire.AppendBytes(protowire.AppendTag(events, results.ResultEventField, protowire.BytesType), value)
			case results.BlockAppHashField:
				hashes = append(hashes, value...)
			case results.BlockResultField:
				if p, index = p.with(b.Txs[index], value), index+1; index == len(b.Txs) || len(p) >= pageBytes && at.page < math.MaxUint16-1 {
					if !yield(at, p) {
						return
					}
					at.page, p = at.page+1, p.begin(index)
				}
			}
		}
		yield(place{b.Height, 0}, p.begin(int(at.page-1)).with(hashes, events))
	}
}

// executionIn reads a head's record.
func executionIn(head record) comet.Execution {
	block, size := protowire.ConsumeBytes(head.tx)
	return comet.Execution{Block: block, App: head.tx[max(size, 0):]}
}

var errNoPage = errors.New("the index lacks a page")

// readPage overwrites spare, if that is large enough.
func readPage(db dbm.DB, at place, spare page) (page, error) {
	packed, err := db.Get(pageKey(at))
	if err != nil {
		return nil, err
	} else if packed == nil {
		return nil, fmt.Errorf("%w of block %d", errNoPage, at.height)
	}
	return s2.Decode(spare[:cap(spare)], packed)
}

// readBlock visits a block's pages in their order, the head first. Each is overwritten by the next.
func readBlock(db dbm.DB, height int64, visit func(place, page) error) (err error) {
	var p page
	for at, last := (place{height, 0}), uint16(0); at.page <= last; at.page++ {
		if p, err = readPage(db, at, p); err != nil {
			return err
		} else if at.page == 0 {
			last = uint16(p.number())
		}
		if err := visit(at, p); err != nil {
			return err
		}
	}
	return nil
}
