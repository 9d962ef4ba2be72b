package goleveldb

import (
	"bytes"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	cometdb "github.com/cometbft/cometbft-db"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb/memdb"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/storage"

	"example.org/changeover/internal/compat/internal/private"
)

func TestWriteBuffersFollowTheLoadAndLoseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largest = 4 * opt.MiB
		disk, options := storage.NewMemStorage(), &opt.Options{WriteBuffer: largest}
		db, err := Open[cometdb.GoLevelDB](disk, options)
		require.NoError(t, err)
		var values [][]byte
		bufferAfter := func(count, size int, pause time.Duration) int {
			for range count {
				time.Sleep(pause)
				value := bytes.Repeat([]byte{byte(len(values))}, size)
				batch := db.NewBatch()
				require.NoError(t, batch.Set([]byte(strconv.Itoa(len(values))), value))
				require.NoError(t, batch.WriteSync())
				values = append(values, value)
			}
			buffer, err := private.Field[*memdb.DB](db.DB(), "mem", "DB")
			require.NoError(t, err)
			return (*buffer).Capacity()
		}
		require.Equal(t, leastBuffer, bufferAfter(25, 100_000, time.Minute))
		require.Equal(t, largest, bufferAfter(25, 100_000, time.Millisecond))
		bufferAfter(1, 2*largest, 0)
		require.Equal(t, leastBuffer, bufferAfter(100, 100_000, time.Minute))

		require.NoError(t, db.Close())
		db, err = Open[cometdb.GoLevelDB](disk, options)
		require.NoError(t, err)
		for i, want := range values {
			got, err := db.Get([]byte(strconv.Itoa(i)))
			require.NoError(t, err)
			require.True(t, bytes.Equal(want, got), i)
		}
		require.NoError(t, db.Close())
		time.Sleep(time.Minute) // for its pool to close
	})
}
