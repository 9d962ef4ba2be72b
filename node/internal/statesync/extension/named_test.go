package extension

import (
	"crypto/sha256"
	"crypto/sha512"
	"testing"

	"cosmossdk.io/store/mem"
	"github.com/stretchr/testify/require"
)

// Only the first two cases come out as they should.
func TestWhatTheStateNamesDoesNotTellTruePayloadsFromFalse(t *testing.T) {
	name := func(content string) []byte { return new(sha256.Sum256([]byte(content)))[:] }
	passes := func(names [][]byte, payloads ...string) bool {
		store, listing := mem.NewStore(), Listing{}
		for i, name := range names {
			store.Set([]byte{byte(i)}, name)
		}
		for _, payload := range payloads {
			listing.Payloads = append(listing.Payloads, describe([]byte(payload)))
		}
		return listing.CheckNamed(store) == nil
	}
	both := [][]byte{name("one"), name("two")}
	require.True(t, passes(both, "one", "two"), "the truth")
	require.False(t, passes(both, "one", "false"), "an altered payload")

	require.True(t, passes(both, "two", "one"), "a lie: each file is in the other's place")
	require.True(t, passes(append(both, name("false")), "one", "false"), "a lie whose hash a transaction has stored")
	require.False(t, passes([][]byte{new(sha512.Sum512([]byte("one")))[:]}, "one"), "the truth, named by another hash")
	require.False(t, passes(both, "1:one", "2:two"), "the truth, with each file's number before it")
}
