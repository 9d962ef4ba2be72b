package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/store/metrics"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// The legs of the route specimen.
const (
	toHub = iota
	toStaking
	toList
)

func (s *specimen) handoffOf(leg int) *history.Block { return s.truth.Legs[leg].Handoff }

func TestATrueRecordOfARoutePasses(t *testing.T) {
	s := copyOf(t, originalRoute)
	require.Empty(t, s.audit().Violations())
	require.Empty(t, Outstanding(s.truth))
	require.Equal(t, "switched", s.truth.Outcome())
	// As the run printed them.
	require.Equal(t, []int64{61, 80, 113}, []int64{s.handoffOf(toHub).Height, s.handoffOf(toStaking).Height, s.handoffOf(toList).Height})
}

func TestARouteCutShortIsNotSwitched(t *testing.T) {
	s := copyOf(t, originalRoute)
	s.manifest.Route = append(s.manifest.Route, record.Leg{Source: record.SourceStaking})
	require.Equal(t, "waiting", must(s.build()).Outcome())
}

func TestADoctoredRouteFails(t *testing.T) { requireEachToFail(t, originalRoute, routeDoctorings) }

var routeDoctorings = []doctoring{
	{"the hub's set goes on after handing back", "1.3", "above L = 80, is signed by a quorum of the old set", []string{"1.2", "1.4", "1.6", "4.5"}, func(s *specimen) {
		s.serve("new0", s.rival(s.handoffOf(toStaking).Height+1, s.handoffOf(toStaking).Set.Members))
	}},
	{"the staking set goes on after handing over again", "1.6", "took the old set's word for height 114", []string{"1.2", "1.3", "1.4", "4.5"}, func(s *specimen) {
		s.serve("old0", s.rival(s.handoffOf(toList).Height+1, s.main().Genesis.Members))
	}},
	{"another list than was approved", "1.5", "the list never committed", nil, func(s *specimen) {
		list := slices.Clone(s.manifest.Route[toList].List)
		list[0].Power++
		s.manifest.Route[toList].List = list
	}},
	{"staking's set never asked for", "1.5", "the sets of the staking are unknown", anything, func(s *specimen) {
		s.drop(func(e record.Entry) bool { return e.Query != nil && e.Query.Path == history.StakingPath })
	}},
	{"a skip over the last L", "2.6", "without L = 113", []string{"2.5"}, func(s *specimen) {
		s.accept(s.ibcHeader(s.trueHeader(s.handoffOf(toList).Height+2), s.handoffOf(toStaking).Height), nil)
	}},
	{"a middle L that nobody serves", "2.7", "lacks any honest node serving", []string{"5.4"}, func(s *specimen) {
		s.drop(func(e record.Entry) bool {
			return e.Validators != nil && e.At.After(s.truth.End()) && e.Validators.Height == s.handoffOf(toStaking).Height
		})
	}},
	{"a long stall on the way back", "4.3", "was not over", anything, func(s *specimen) { stallUnderLoad(s, s.handoffOf(toStaking).Height+1, 70*time.Second) }},
	{"a list that was not ready", "4.5", "at L = 113, though only 0", nil, func(s *specimen) {
		approval := s.find(func(e record.Entry) bool {
			return e.Mark != nil && e.Mark.Height == s.truth.Legs[toList].ApprovedHeight
		})
		approval.At, approval.Mark = s.handoffOf(toList).Seen, &record.Mark{Kind: record.PlanApproved, Height: s.handoffOf(toList).Height}
	}},
	{"a former hub's set seated again", "5.2", "that the list had not committed", nil, func(s *specimen) { handTo(s, s.handoffOf(toStaking).Set) }},
	{"a listed key struck off without evidence", "5.2", "that the list had not committed", nil, func(s *specimen) {
		handTo(s, must(verify.NewSet(slices.Clone(s.manifest.Route[toList].List[:1]))))
	}},
	{"a channel closed under its validators", "5.5", "still signed", []string{"1.9"}, func(s *specimen) {
		s.editResults(s.main(), s.handoffOf(toStaking).Height, func(results *abci.ResponseFinalizeBlock) {
			results.Events = append(results.Events, event("channel_close_init", "channel_id", s.truth.Legs[toHub].Channel.RemoteID))
		})
	}},
	{"a channel left open", "5.5", "was still open", []string{"2.2"}, func(s *specimen) {
		s.editResults(s.truth.Hub, s.truth.Legs[toHub].Channel.Closed.Height, func(results *abci.ResponseFinalizeBlock) {
			for _, tx := range results.TxResults {
				tx.Events = slices.DeleteFunc(tx.Events, func(e abci.Event) bool { return strings.HasPrefix(e.Type, "channel_close") })
			}
		})
	}},
	{"rewards never sent", "5.5", "7ulark of the hub's share was never sent", anything, func(s *specimen) {
		key := history.HubShareKey(s.main().Denom)
		root, answer := stateWith(s, key, "7")
		s.extend(s.main(), forgery{edit: func(h *cmttypes.Header) { h.AppHash, answer.Height = root, h.Height-1 }})
		s.drop(func(e record.Entry) bool { return e.Query != nil && string(e.Query.Data) == key.Key })
		s.add(record.Entry{Node: "new0", Query: must(record.NewQuery(key.Path(), []byte(key.Key), answer))})
	}},
}

// stateWith makes a state of one entry, and proves that.
func stateWith(s *specimen, key history.Key, value string) (root []byte, _ abci.ResponseQuery) {
	store, name := rootmulti.NewStore(dbm.NewMemDB(), log.NewNopLogger(), metrics.NewNoOpMetrics()), storetypes.NewKVStoreKey(key.Store)
	store.MountStoreWithDB(name, storetypes.StoreTypeIAVL, nil)
	require.NoError(s, store.LoadLatestVersion())
	store.GetKVStore(name).Set([]byte(key.Key), []byte(value))
	commit := store.Commit()
	answer := must(store.Query(&storetypes.RequestQuery{Path: "/" + key.Store + "/key", Data: []byte(key.Key), Height: commit.Version, Prove: true}))
	return commit.Hash, abci.ResponseQuery{Key: answer.Key, Value: answer.Value, ProofOps: answer.ProofOps}
}

func TestOnlyAHubThatWasLeftLosesItsUpdates(t *testing.T) {
	run := must(copyOf(t, originalRoute).build())
	a, leg := newAuditor(run, nil), run.Legs[toHub]
	own := run.Main.Channels[leg.Channel.RemoteID]
	require.True(t, a.closedOnLeaving(own))
	leg.Until = own.Closed.Height
	require.False(t, a.closedOnLeaving(own), "its validators still signed")
	leg.Handoff = nil
	require.False(t, a.closedOnLeaving(own), "its plan still stood")
}
