package load

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/jsonrpc"
)

func TestRepliesAreReadForWhatTheyMean(t *testing.T) {
	for body, want := range map[string]record.Reply{
		`{"id":0,"result":{"code":0}}`:                                                                                   record.Accepted,
		`{"id":0,"error":{"code":-32603,"data":"tx already exists in cache"}}`:                                           record.Duplicate,
		`{"id":0,"error":{"code":-32603,"data":"mempool is full"}}`:                                                      record.Refused,
		`{"id":0,"result":{"code":32,"codespace":"sdk","log":"account sequence mismatch, expected 5, got 4: bad"}}`:      record.Duplicate,
		`{"id":0,"error":{"code":-32603,"data":"it may have been saved: account sequence mismatch, expected 5, got 4"}}`: record.Duplicate,
		`{"id":0,"result":{"code":32,"codespace":"sdk","log":"account sequence mismatch, expected 4, got 5: bad"}}`:      record.Refused,
		`{"id":0,"result":{"code":5,"codespace":"sdk","log":"insufficient funds"}}`:                                      record.Refused,
		`{"id":0,"error":{"code":-32603,"data":"catching up: this node is at height 3"}}`:                                record.NoReply,
		`{"id":0}`: record.NoReply,

		`{"jsonrpc":"2.0","id":0,"result":{"code":0,"data":"","log":"","codespace":"","hash":"` + strings.Repeat("A", 64) + `"}}`: record.Accepted,
		`{"jsonrpc":"2.0","id":0,"result":{"code":5,"data":"","log":"","codespace":"","hash":"` + strings.Repeat("A", 64) + `"}}`: record.Refused,
	} {
		replies, err := jsonrpc.ParseReplies([]byte(body), 1)
		require.NoError(t, err)
		require.Equal(t, want, readReply(replies[0]).Reply, body)
	}
}

func FuzzReplies(f *testing.F) {
	f.Add([]byte(`[{"id":0,"result":{"code":0}},{"id":1,"error":{"data":"no"}}]`), uint8(2))
	f.Fuzz(func(t *testing.T, body []byte, calls uint8) {
		replies, err := jsonrpc.ParseReplies(body, int(calls))
		if err == nil {
			require.Len(t, replies, int(calls))
		}
		for _, reply := range replies {
			readReply(reply)
		}
	})
}

func TestAFailureIsSavedOnlyIfItWasCharged(t *testing.T) {
	for body, want := range map[string]bool{
		`{"code":0,"events":[]}`:              false,
		`{"code":5,"events":[{"type":"tx"}]}`: false,
		`{"code":1,"events":[ ]}`:             true,
		`{"code":1,"events":null}`:            true,
		`{"code":32,"codespace":"sdk"}`:       true,
	} {
		var r result
		require.NoError(t, json.Unmarshal([]byte(body), &r))
		require.Equal(t, want, r.turnedAway(), body)
	}
}
