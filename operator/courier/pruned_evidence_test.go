package courier

import (
	"encoding/json"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// joinedLate is an endpoint of a consumer whose blocks begin at today's tip.
type joinedLate struct {
	headers, evidence bool // whether it has those of earlier blocks
	unbonding         time.Duration
}

func (j joinedLate) inFrontOf(t *testing.T, chain *ibcclienttest.Chain) string {
	rpc, err := admit.Dial(chain.RPC)
	require.NoError(t, err)
	status, err := rpc.Status(t.Context())
	require.NoError(t, err)
	base := status.SyncInfo.LatestBlockHeight
	status.SyncInfo.EarliestBlockHeight = base
	encoded := func(result any) any {
		text, err := cmtjson.Marshal(result)
		assert.NoError(t, err)
		return json.RawMessage(text)
	}
	joined := types.Changeover{Plan: planFor(t, providertypes.Terms{ConsumerId: "0"}), Phase: types.PhaseSwitched, HandoffHeight: 1}
	consumer := answering(t, chain.RPC, map[string]proto.Message{
		"/changeover.v1.Query/History": &types.QueryHistoryResponse{Changeovers: []types.Changeover{joined}},
		"/changeover.v1.Query/Status":  &types.QueryStatusResponse{UnbondingTime: j.unbonding},
	})
	return inFrontOf(t, strings.TrimPrefix(consumer, "http://"), func(q *question) any {
		switch text, _ := q.Params["height"].(string); {
		case q.Method == "status":
			return encoded(status)
		case q.Method == "block":
			q.Params["height"] = "-1"
		case q.Method == "blockchain" && !j.headers:
			q.Params["minHeight"] = strconv.FormatInt(base, 10)
		case q.Method == admit.EvidenceRoute && j.evidence:
			height, _ := strconv.ParseInt(text, 10, 64)
			evidence, err := chain.EvidenceAt(t.Context(), height)
			assert.NoError(t, err)
			return encoded(cmttypes.EvidenceData{Evidence: evidence})
		}
		return nil
	})
}

func TestEvidenceBelowAnEndpointsBlocksIsChargedOrReported(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	chain.DoubleVote()
	chain.WaitBlocks(5)
	archive, stock := joinedLate{true, true, time.Hour}, joinedLate{unbonding: time.Hour}
	for name, c := range map[string]struct {
		endpoints []joinedLate
		charges   int
		risk      Cause
	}{
		"from an archive":                  {[]joinedLate{archive}, 1, ""},
		"beside a pruned endpoint":         {[]joinedLate{stock, archive}, 1, ""},
		"with only pruned endpoints":       {[]joinedLate{stock, stock}, 0, NoPath},
		"with only the header":             {[]joinedLate{{headers: true, unbonding: time.Hour}}, 0, NoPath},
		"once the stake may have unbonded": {[]joinedLate{{unbonding: time.Nanosecond}}, 0, ""},
	} {
		var addresses []string
		for _, endpoint := range c.endpoints {
			addresses = append(addresses, endpoint.inFrontOf(t, chain))
		}
		through, err := ibcclient.Dial(chain.ID(), addresses...)
		require.NoError(t, err)
		w := newEvidenceWatcher(&host{chain: through}, &host{chain: chain.Chain}, &statusBoard{log: slog.New(slog.DiscardHandler)})
		require.NoError(t, w.scan(t.Context()), name)
		assert.Len(t, w.witnesses[len(addresses)-1].charges, c.charges, name)
		assert.Equal(t, c.risk, riskOf(w.blindSpot(t.Context())).Cause, name)
	}
}

func TestADoubleVoteThatNoBlockHasIsChargedOnce(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	chain.WaitBlocks(6)
	joined := types.Changeover{Plan: planFor(t, providertypes.Terms{ConsumerId: "0"}), Phase: types.PhaseSwitched, HandoffHeight: 1}
	through, err := ibcclient.Dial(chain.ID(), answering(t, chain.RPC, map[string]proto.Message{
		"/changeover.v1.Query/History":     &types.QueryHistoryResponse{Changeovers: []types.Changeover{joined}},
		"/changeover.v1.Query/DoubleVotes": &types.QueryDoubleVotesResponse{Evidence: [][]byte{[]byte("junk"), nil, sampleEvidence(t)[0].Bytes()}},
	}))
	require.NoError(t, err)
	var w witness
	require.Error(t, w.search(t.Context(), through), "the junk")
	require.Len(t, w.charges, 1)
	require.Equal(t, "0", w.charges[0].consumerID)

	w.charges = nil // the provider has punished it
	require.Error(t, w.search(t.Context(), through))
	require.Empty(t, w.charges)
}
