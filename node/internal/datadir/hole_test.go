package datadir

import (
	"encoding/binary"
	"testing"

	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"
)

func TestOnlyAHoleInTheLatestVersionIsDamage(t *testing.T) {
	db := appdb.NewMemDB()
	require.NoError(t, FindHole(db, missingNode))
	for range 2 {
		_, err := executeBusyBlock(db, true)
		require.NoError(t, err)
	}
	remove := func(version int64, number uint32) {
		require.NoError(t, appdb.NewPrefixDB(db, storePrefix("bank")).Delete(binary.BigEndian.AppendUint32(nodesOf(version), number)))
	}
	remove(1, 1)
	require.NoError(t, FindHole(db, missingNode), "pruning does that")
	remove(2, 500)
	require.NoError(t, FindHole(db, "a wrong binary"), "which must not wait for the whole state to be read")
	require.ErrorAs(t, FindHole(db, missingNode), new(Damage))
	remove(2, 1)
	require.ErrorAs(t, FindHole(db, "any failure"), new(Damage))
}
