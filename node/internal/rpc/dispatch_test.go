package rpc

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/stretchr/testify/require"
)

func TestALongAnswerIsCompressedOnlyForAClientThatAsks(t *testing.T) {
	answer := rpctypes.RPCResponse{JSONRPC: "2.0", ID: rpctypes.JSONRPCIntID(1), Result: []byte(`"` + strings.Repeat("a", worthCompressing) + `"`)}
	want, err := json.Marshal(answer)
	require.NoError(t, err)
	for accepted, compressed := range map[string]bool{"": false, "gzip;q=0": false, "br, gzip": true} {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
		r.Header.Set("Accept-Encoding", accepted)
		dispatcher{compressor: newCompressor()}.write(w, r, []rpctypes.RPCResponse{answer})
		require.Equal(t, compressed, w.Header().Get("Content-Encoding") == "gzip")
		var body io.Reader = w.Body
		if compressed {
			body, err = gzip.NewReader(body)
			require.NoError(t, err)
		}
		got, err := io.ReadAll(body)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func TestAResultIsCompressedOnceForAllWhoAreGivenIt(t *testing.T) {
	c, result := newCompressor(), []byte(strings.Repeat("result", 1000))
	first := c.gzip([]byte("one"), result, nil)
	for _, text := range [][]byte{result, result[:7], []byte(strings.ToUpper(string(result)))} {
		pieces := c.gzip([]byte("result, "), text, []byte(", result"))
		require.Equal(t, bytes.Equal(text, result), &pieces[2][0] == &first[2][0])
		body, err := gzip.NewReader(&pieces)
		require.NoError(t, err)
		body.Multistream(false) // some clients read no further
		got, err := io.ReadAll(body)
		require.NoError(t, err)
		require.Equal(t, "result, "+string(text)+", result", string(got))
	}
}
