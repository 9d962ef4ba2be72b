package admit_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/light"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/admit"
)

// trueAnswers are those to commit and validators, on a chain with one validator.
func trueAnswers(t testing.TB) (commit, validators []byte) {
	key := ed25519.GenPrivKeyFromSecret([]byte("one"))
	set := cmttypes.NewValidatorSet([]*cmttypes.Validator{cmttypes.NewValidator(key.PubKey(), 10)})
	header := &cmttypes.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: "chain", Height: 5, Time: time.Unix(1e9, 0).UTC(),
		ValidatorsHash: set.Hash(), NextValidatorsHash: set.Hash(), ProposerAddress: set.GetProposer().Address,
	}
	id := cmttypes.BlockID{Hash: header.Hash(), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: tmhash.Sum(nil)}}
	votes := cmttypes.NewVoteSet("chain", 5, 0, cmtproto.PrecommitType, set)
	signed, err := cmttypes.MakeExtCommit(id, 5, 0, votes, []cmttypes.PrivValidator{cmttypes.NewMockPVWithParams(key, false, false)}, header.Time, false)
	require.NoError(t, err)
	encode := func(result any) []byte {
		text, err := json.Marshal(rpctypes.NewRPCSuccessResponse(rpctypes.JSONRPCIntID(0), result))
		require.NoError(t, err)
		return text
	}
	return encode(coretypes.NewResultCommit(header, signed.ToCommit(), true)), encode(&coretypes.ResultValidators{Validators: set.Validators, Count: 1, Total: 1})
}

func replace(text []byte, pattern, with string) []byte {
	return regexp.MustCompile(pattern).ReplaceAll(text, []byte(with))
}

func spoiledCommits(commit []byte) map[string][]byte {
	return map[string][]byte{
		"a vote in the year 0":   replace(commit, `"timestamp":"\d{4}`, `"timestamp":"0000`),
		"a header in the year 0": replace(commit, `"time":"\d{4}`, `"time":"0000`),
		"a short hash of parts":  replace(commit, `"total":1,"hash":"\w+"`, `"total":1,"hash":"01"`),
		"no header":              replace(commit, `"header":`, `"other":`),
		"no commit":              replace(commit, `"commit":`, `"other":`),
		"too many values":        replace(commit, `"canonical"`, `"other":[`+string(bytes.Repeat([]byte("{},"), 1<<18))+`{}],"canonical"`),
		"too many bytes":         append(bytes.Repeat([]byte(" "), 5<<20), commit...),
	}
}

func TestOnlyAWellFormedCommitIsAdmittedEvenByARedirection(t *testing.T) {
	commit, _ := trueAnswers(t)
	ask := func(answer []byte) error {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/moved" {
				http.Redirect(w, r, "/moved", http.StatusFound)
				return
			}
			_, _ = w.Write(answer)
		}))
		defer server.Close()
		client, err := admit.Dial(server.URL)
		require.NoError(t, err)
		_, err = client.Commit(t.Context(), nil)
		return err
	}
	require.NoError(t, ask(commit))
	for name, spoiled := range spoiledCommits(commit) {
		require.Error(t, ask(spoiled), name)
	}
}

func TestAnEndlessAnswerIsCutOff(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for err := error(nil); err == nil; {
			_, err = io.WriteString(w, "                ")
		}
	}))
	defer server.Close()
	client, err := admit.Dial(server.URL)
	require.NoError(t, err)
	_, err = client.Status(t.Context())
	require.ErrorContains(t, err, "too large")
}

// FuzzAnswer does with what is admitted all that a light client would. Nothing here recovers from a panic.
func FuzzAnswer(f *testing.F) {
	commit, validators := trueAnswers(f)
	f.Add(commit, validators)
	f.Add(commit, replace(validators, `"value":"[^"]+"`, `"value":"AA=="`))
	for _, spoiled := range spoiledCommits(commit) {
		if len(spoiled) < 2*len(commit) {
			f.Add(spoiled, validators)
		}
	}
	admitted := func(t *testing.T, method string, text []byte, result any) bool {
		var response rpctypes.RPCResponse
		if admit.Answer(method, text) != nil || json.Unmarshal(text, &response) != nil || response.Error != nil {
			return false
		}
		require.NoError(t, cmtjson.Unmarshal(response.Result, result))
		return true
	}
	f.Fuzz(func(t *testing.T, commit, validators []byte) {
		var signed coretypes.ResultCommit
		var members coretypes.ResultValidators
		if !admitted(t, "commit", commit, &signed) || !admitted(t, "validators", validators, &members) {
			return
		}
		for i := range signed.Commit.Signatures {
			signed.Commit.VoteSignBytes(signed.ChainID, int32(i))
		}
		_, err := signed.ToProto().Marshal()
		require.NoError(t, err)
		if set, err := cmttypes.ValidatorSetFromExistingValidators(members.Validators); err == nil {
			set.Hash()
			_ = set.VerifyCommit(signed.ChainID, signed.Commit.BlockID, signed.Height, signed.Commit)
			_ = set.VerifyCommitLightTrusting(signed.ChainID, signed.Commit, light.DefaultTrustLevel)
		}
	})
}

func TestNoMemoMakesATrueAnswerTooLarge(t *testing.T) {
	memo := `\\\"` + strings.Repeat(",", 5<<20)
	require.NoError(t, admit.Answer("tx", []byte(`{"result":{"tx_result":{"log":"`+memo+`"}}}`)))
}

// Three bytes of such an answer would take up to three hundred once they were read.
func TestAnAnswerOfCountlessEmptyResultsIsRefused(t *testing.T) {
	for _, c := range []struct {
		method, result string
		most           int
	}{
		{"tx_search", `{"txs":[%s]}`, 100},
		{"block_search", `{"blocks":[%s]}`, 100},
		{"block_results", `{"txs_results":[%s]}`, 1 << 19},
		{"tx", `{"tx_result":{"events":[%s]}}`, 1<<22 - 10},
	} {
		answer := func(results int) []byte {
			return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":0,"result":`+c.result+`}`, strings.Repeat("{},", results-1)+"{}")
		}
		require.NoError(t, admit.Answer(c.method, answer(c.most)), c.method)
		require.Error(t, admit.Answer(c.method, answer(c.most+20)), c.method)
	}
}
