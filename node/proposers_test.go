package node_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// The validator is left as a lie that joining could not find would leave it.
func TestANodeMendsAFalseOrderOfProposers(t *testing.T) {
	nodes := newNetwork(t, 4, 0)
	honest, misled := nodes[0], nodes[2]
	start(nodes...)
	misled.awaitReady(5)
	misled.stop()
	db, err := dbm.NewGoLevelDB("state", misled.config.DBDir())
	require.NoError(t, err)
	states := sm.NewStore(db, sm.StoreOptions{})
	state, err := states.Load()
	require.NoError(t, err)
	for _, set := range []*cmttypes.ValidatorSet{state.LastValidators, state.Validators, state.NextValidators} {
		set.IncrementProposerPriority(1)
	}
	state.LastHeightValidatorsChanged = state.LastBlockHeight + 2
	require.NoError(t, states.Bootstrap(state))
	require.NoError(t, db.Close())

	start(misled)
	misled.awaitLog("its order of proposers is false")
	misled.await("start a third time", func() bool { return strings.Count(misled.logLines("changeover_version"), "\n") >= 3 })
	height := honest.status().Height + 5
	misled.awaitReady(height)
	honest.awaitReady(height)
	want, err := honest.Validators(t.Context(), &height, nil, nil)
	require.NoError(t, err)
	got, err := misled.Validators(t.Context(), &height, nil, nil)
	require.NoError(t, err)
	require.Equal(t, want, got)
	before, err := misled.Validators(t.Context(), new(state.LastBlockHeight+3), nil, nil)
	require.NoError(t, err)
	for _, v := range before.Validators {
		require.EqualValues(t, -1, v.ProposerPriority, "it serves the priorities that it has found to be false")
	}
	misled.awaitSignature(honest)
	require.Empty(t, honest.logLines("order of proposers"))
}

// lieAboutPriorities stands before a node's RPC. It adds one of the lies to each validator's priority.
func lieAboutPriorities(t *testing.T, p *process, lies ...int64) (address string) {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.rpc})
	priority := regexp.MustCompile(`("proposer_priority":\s*")(-?\d+)`)
	proxy.ModifyResponse = func(answer *http.Response) error {
		body, err := io.ReadAll(answer.Body)
		shifts := lies
		if len(priority.FindAll(body, -1)) == len(shifts) {
			body = priority.ReplaceAllFunc(body, func(field []byte) []byte {
				parts := priority.FindSubmatch(field)
				truth, _ := strconv.ParseInt(string(parts[2]), 10, 64)
				defer func() { shifts = shifts[1:] }()
				return fmt.Append(slices.Clone(parts[1]), truth+shifts[0])
			})
		}
		answer.Body = io.NopCloser(bytes.NewReader(body))
		answer.Header.Del("Content-Length")
		return err
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	return front.URL
}

func TestAJoinerTakesItsPrioritiesFromProvenStateThoughEveryServerLies(t *testing.T) {
	nodes := newNetwork(t, 4, 1)
	honest, joiner := nodes[0], nodes[4]
	start(nodes[:4]...)
	honest.awaitReady(3 * snapshotEvery)
	liar := lieAboutPriorities(t, honest, 1, 0, 0, -1) // which changes no proposer
	validators := func(server *rpchttp.HTTP, height int64) []*cmttypes.Validator {
		answer, err := server.Validators(t.Context(), &height, nil, nil)
		require.NoError(t, err)
		return answer.Validators
	}
	lying, err := rpchttp.New(liar, "/websocket")
	require.NoError(t, err)
	require.NotEqual(t, validators(honest.HTTP, 5), validators(lying, 5))

	joiner.config.StateSync.RPCServers = []string{liar, liar}
	joiner.trust(honest)
	start(joiner)
	joiner.awaitReady(1)
	last := joiner.status().Height + 5 // beyond the height at which it joined
	joiner.awaitReady(last + 1)
	honest.awaitReady(last + 1)
	require.NotEmpty(t, joiner.logLines("Fetched a verified checkpoint"))
	for height := int64(1); height <= last; height++ {
		require.Equal(t, validators(honest.HTTP, height), validators(joiner.HTTP, height), "height %d", height)
	}
}
