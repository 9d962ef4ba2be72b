package history

import (
	"bytes"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func TestAnEarlierSetCountsOnlyWhileTheNewestAwaitsARenewal(t *testing.T) {
	key := bytes.Repeat([]byte{1}, 32)
	terms := &record.Following{MinValidators: 1, Delay: 2 * time.Second, Listings: []record.Listing{{Operator: "a", HubKey: key, PubKey: key, Tag: "tag"}}}
	run := &Run{edits: map[string][]edit{"a": {{1, "tag"}}}}
	header := func(height, power int64) *Block {
		return &Block{Header: &cmttypes.Header{Height: height}, NextSet: &verify.Set{Power: map[verify.Address]int64{verify.AddressOf(key): power}}}
	}
	// The opt-in proved a stake of 100, and its renewal counts from height 84.
	allowed := func(power int64, renewedAfter time.Duration, height int64) (headers []int64) {
		began := time.Unix(1000, 0)
		shown := []showing{
			{header: header(33, 100), operator: "a", counts: 58},
			{header: header(38, 104), counts: 69},
			{header: header(44, power), began: began, counts: 81},
			{header: header(45, power), operator: "a", began: began.Add(renewedAfter), counts: 84},
		}
		for _, mandate := range run.mandates(terms, shown, height) {
			headers = append(headers, mandate.Header.Height)
		}
		return headers
	}
	require.Equal(t, []int64{44, 38}, allowed(111, terms.Delay, 83))
	require.Equal(t, []int64{44}, allowed(111, terms.Delay, 84), "the renewal counts")
	require.Equal(t, []int64{44}, allowed(110, terms.Delay, 83), "the stake is not outgrown")
	require.Equal(t, []int64{44}, allowed(111, terms.Delay+1, 83), "the renewal came too late to be waited for")
}
