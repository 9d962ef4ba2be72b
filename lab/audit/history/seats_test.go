package history

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func TestARemovalDuringAChangeOfKeysCapsTheOperator(t *testing.T) {
	s := &seats{Run: &Run{Main: &Chain{}}, Following: &record.Following{PowerCap: 0.2}, first: &Block{NextSet: &verify.Set{Total: 100}}}
	var keys []verify.Address
	for i, operator := range []string{"a", "a", "b", "c", "d", "e"} {
		key := bytes.Repeat([]byte{byte(i)}, 32)
		keys = append(keys, verify.AddressOf(key))
		s.Listings = append(s.Listings, record.Listing{Operator: operator, PubKey: key})
		s.members = append(s.members, record.Validator{PubKey: key, Power: []int64{16, 4, 20, 20, 20, 20}[i]})
	}
	accounted := func(shares ...float64) bool {
		seated := verify.Shares{}
		for i, share := range shares {
			seated[keys[i]] = share
		}
		return s.findUnseated(seated, keys[5:], nil, 0)
	}
	require.True(t, accounted(0.2, 0.05, 0.25, 0.25, 0.25))
	require.False(t, accounted(0.2, 0.2, 0.2, 0.2, 0.2), "each key is at the cap")
	require.False(t, accounted(0.125, 0.125, 0.25, 0.25, 0.25), "power has moved between the keys")
}
