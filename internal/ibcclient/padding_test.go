package ibcclient_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	ics23 "github.com/cosmos/ics23/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// Whoever sends a proof pays for its bytes. The liar fills all that a verifier does not read.
func TestAProofIsPassedOnWithoutAnEndpointsPadding(t *testing.T) {
	t.Parallel()
	honest, padding := ibcclienttest.Start(t, "alder-1"), bytes.Repeat([]byte("x"), 1000)
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response, err := http.Post("http://"+honest.RPC, "application/json", r.Body)
		if err != nil {
			return
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		var answer rpctypes.RPCResponse
		var result coretypes.ResultABCIQuery
		if json.Unmarshal(text, &answer) != nil || cmtjson.Unmarshal(answer.Result, &result) != nil {
			return
		}
		ops := result.Response.ProofOps.GetOps()
		for i, op := range ops {
			var proof ics23.CommitmentProof
			assert.NoError(t, proof.Unmarshal(op.Data))
			if gap := proof.GetNonexist(); gap != nil {
				gap.Key = padding
			}
			data, err := proof.Marshal()
			assert.NoError(t, err)
			ops[i].Key, ops[i].Data = padding, protowire.AppendBytes(protowire.AppendTag(data, 99, protowire.BytesType), padding)
		}
		_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(answer.ID, &result))
	}))
	t.Cleanup(liar.Close)
	padded, err := ibcclient.Dial(honest.ID(), liar.URL)
	require.NoError(t, err)

	honest.KeepAllStates()
	tip, err := honest.LightBlock(t.Context(), honest.WaitBlocks(3)-1)
	require.NoError(t, err)
	for key, present := range map[string]bool{"nextClientSequence": true, "nothing": false} {
		want, err := honest.Prove(t.Context(), tip, exported.StoreKey, []byte(key))
		require.NoError(t, err)
		require.Equal(t, present, len(want.Value) > 0)
		got, err := padded.Prove(t.Context(), tip, exported.StoreKey, []byte(key))
		require.NoError(t, err)
		require.Equal(t, want, got, key)
	}
}
