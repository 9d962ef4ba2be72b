package datadir

import (
	"context"
	"errors"

	cometdb "github.com/cometbft/cometbft-db"

	"example.org/changeover/node/internal/serving"
)

// checkRead lets a block or its results fail just the request that could not read them, as on a stock node. The node may have nobody to mend it.
func (db *database) checkRead(err error) error {
	if entry := db.name + ".db"; !db.hasFailed(err) || entry != Blocks && entry != Results || serving.Current() == serving.Node {
		return db.check(err)
	}
	failure := db.examine(err)
	db.data.meet(failure)
	return failure.Err
}

// Lenient is for reading through old blocks or their results. A damaged record is missing from it, and is mended as if a request had met it.
type Lenient struct{ cometdb.DB }

// Get implements cometdb.DB.
func (db Lenient) Get(key []byte) (value []byte, err error) {
	switch serving.As(serving.Request, func() { value, err = db.DB.Get(key) }); {
	case isDamage(err) && Lasts(context.Background(), err):
		return nil, nil
	case isDamage(err), errors.Is(err, errPassing): // so the record may well be there
		return db.DB.Get(key)
	}
	return value, err
}

// FailsOnlyAQuery does the same for the state. If it is true, the caller must see that the query fails.
func (d *Data) FailsOnlyAQuery(damage Damage) bool {
	if serving.Current() != serving.Query {
		return false
	}
	d.meet(damage)
	return true
}

func (d *Data) meet(damage Damage) {
	if errors.Is(damage.Err, errPassing) {
		return
	}
	select {
	case d.met <- damage:
	default:
	}
}

// Met gives such damage, for [Data.Report] once the node can be mended.
func (d *Data) Met() <-chan Damage { return d.met }
