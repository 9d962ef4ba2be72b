package archive

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	dbm "github.com/cometbft/cometbft-db"
	cmtcfg "github.com/cometbft/cometbft/config"
	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/compat/comet"
)

// Databases wraps CometBFT's databases, so that a node can judge evidence from before it joined.
//
// The evidence pool needs the header, commit and validators of the offence, and must know whether
// the chain has punished it already. CometBFT builds the pool itself, on its own stores, so the one
// place to supply these is underneath: a read that finds no row falls through to the archive. That
// relies on four key formats of CometBFT's, which the tests hold it to.
func (a *Archive) Databases(open cmtcfg.DBProvider) cmtcfg.DBProvider {
	return func(context *cmtcfg.DBContext) (dbm.DB, error) {
		db, err := open(context)
		if err != nil {
			return nil, err
		}
		switch context.ID {
		case "blockstore":
			a.comet.blockDB, a.comet.blocks = db, comet.NewBlockStore(db)
			return backedDB{db, a}, a.store.unplaceFetched(cmp.Or(a.comet.blocks.Base(), lastHeight))
		case "state":
			a.comet.states = comet.DecodeOnce(comet.NewStateStore(db, comet.StateStoreOptions{}), db)
			return backedDB{db, a}, a.dropUnvouched()
		case "evidence":
			return evidenceDB{db, a}, nil
		}
		return db, nil
	}
}

// The keys of these rows of CometBFT's are "NAME:HEIGHT".
const (
	headerRow     = "H"
	commitRow     = "C"
	validatorsRow = "validatorsKey"
)

// cometRows builds the rows that CometBFT would have had.
var cometRows = map[string]func(*lightBlock) (proto.Marshaler, error){
	headerRow: func(b *lightBlock) (proto.Marshaler, error) { return b.meta().ToProto(), nil },
	commitRow: func(b *lightBlock) (proto.Marshaler, error) { return b.commit.ToProto(), nil },
	validatorsRow: func(b *lightBlock) (proto.Marshaler, error) {
		set, err := b.validatorSet().ToProto()
		return &cmtstate.ValidatorsInfo{ValidatorSet: set, LastHeightChanged: b.header.Height}, err
	},
}

// meta describes a block whose body is gone. A size of -1 stands for unknown.
func (b *lightBlock) meta() *cmt.BlockMeta {
	return &cmt.BlockMeta{BlockID: b.commit.BlockID, Header: *b.header, BlockSize: -1, NumTxs: -1}
}

type backedDB struct {
	dbm.DB
	archive *Archive
}

func (db backedDB) Get(key []byte) ([]byte, error) {
	value, err := db.DB.Get(key)
	if value != nil || err != nil {
		return value, err
	}
	name, number, _ := strings.Cut(string(key), ":")
	height, _ := strconv.ParseInt(number, 10, 64)
	if cometRows[name] == nil || !db.archive.Extent().holds(height) {
		return nil, nil
	}
	// Below a gap, the archive cannot tell which evidence has been committed since. A node that has
	// just fetched a newer state has one at the top. Read after the state, the extent is otherwise never behind it.
	if state, err := db.archive.comet.states.Load(); err != nil || db.archive.Extent().Executed < state.LastBlockHeight {
		return nil, err
	}
	block, err := db.archive.store.lightBlock(height)
	if err != nil {
		return nil, unlessNotHeld(err)
	}
	row, err := cometRows[name](block)
	if err != nil {
		return nil, err
	}
	return row.Marshal()
}

// evidenceDB remembers evidence that was committed before the node joined. Without it the node would
// accept that evidence again, in a block that older nodes refuse.
type evidenceDB struct {
	dbm.DB
	archive *Archive
}

func (db evidenceDB) Has(key []byte) (bool, error) {
	if has, err := db.DB.Has(key); has || err != nil {
		return has, err
	}
	var offence int64
	var hash []byte
	if n, _ := fmt.Sscanf(string(key), "\x00%X/%X", &offence, &hash); n != 2 {
		return false, nil
	}
	committedAt, err := db.archive.store.evidenceCommittedAt(offence, hash)
	if err != nil {
		return false, unlessNotHeld(err)
	}
	// A node that has gone back to an older state must still accept the block that carried it.
	state, err := db.archive.comet.states.Load()
	return err == nil && committedAt <= state.LastBlockHeight, err
}

func unlessNotHeld(err error) error {
	if errors.Is(err, errNotHeld) {
		return nil
	}
	return err
}
