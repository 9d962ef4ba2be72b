// Package goleveldb opens CometBFT's and the SDK's GoLevelDB on a storage of the caller's, which neither offers.
package goleveldb

import (
	"errors"
	"io"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/storage"

	"example.org/changeover/internal/compat/internal/private"
)

// Open returns a database that closes the storage when it is closed itself, or fails to open.
// Its write buffers reach the size in the options only under load.
func Open[GoLevelDB any](on storage.Storage, options *opt.Options) (*GoLevelDB, error) {
	sizing, options := sizeBuffers(on, options)
	db, err := leveldb.Open(sizing, options)
	if err != nil {
		_ = on.Close()
		return nil, err // as it is, since goleveldb tells damage by the outermost type
	}
	wrapped := new(GoLevelDB)
	closer, noCloser := private.Field[io.Closer](db, "closer")
	inner, noInner := private.Field[*leveldb.DB](wrapped, "db")
	if err := errors.Join(noCloser, noInner, sizing.attach(db)); err != nil {
		return nil, errors.Join(err, db.Close(), on.Close())
	}
	*closer, *inner = on, db
	return wrapped, nil
}
