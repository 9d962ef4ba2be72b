package audit

import (
	"slices"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

var clientDoctorings = []doctoring{
	{"a stuck client", "2.1", "link0-1's client of larkspur-1", anything, stickClient},
	{"a stuck watcher", "2.1", "short of", nil, func(s *specimen) {
		s.drop(func(e record.Entry) bool { return e.Followed != nil && e.Followed.Height > s.handoff().Height })
	}},
	{"a client recovered by governance", "2.2", "MsgRecoverClient", nil, func(s *specimen) {
		s.extend(s.link(), forgery{tx: txOf(&clienttypes.MsgRecoverClient{SubjectClientId: s.client().ID})})
	}},
	{"a client created afresh", "2.2", "created after L", nil, func(s *specimen) {
		fresh := must(clienttypes.NewMsgCreateClient(&s.client().State, &s.client().Root, ""))
		s.extend(s.link(), forgery{tx: txOf(fresh), response: &clienttypes.MsgCreateClientResponse{ClientId: "07-tendermint-9"}})
	}},
	{"a channel with another far end", "2.2", "not as its handshake and packets left it", nil, func(s *specimen) {
		channel := s.transfer().Source()
		for _, kind := range []string{"channel_open_ack", "channel_open_confirm"} {
			s.editEvents(s.main(), channel.Opened.Height, kind, "counterparty_channel_id", "channel-9")
		}
	}},
	{"no proof of a client's state", "2.2", "lacks a proof", nil, func(s *specimen) {
		s.drop(func(e record.Entry) bool {
			return e.Chain == s.link().ID && e.Query != nil && string(e.Query.Data) == s.client().Key().Key
		})
	}},
	{"frozen with no fork", "2.3", "is frozen", nil, func(s *specimen) {
		s.accept(&ibctm.Misbehaviour{Header1: s.ibcHeader(s.trueHeader(21), 20), Header2: s.ibcHeader(s.trueHeader(22), 20)}, nil)
	}},
	{"a forged header accepted", "2.4", "not the chain's", []string{"1.3"}, func(s *specimen) {
		root := s.client().Latest(0)
		s.accept(s.ibcHeader(s.rival(root+1, s.main().Genesis.Members), root), nil)
	}},
	{"a watcher deceived", "2.4", "not the chain's", nil, func(s *specimen) {
		s.add(record.Entry{Node: s.manifest.Watchers[0], Followed: &record.Followed{Height: 20, Hash: otherHash}})
	}},
	{"an update without a quorum", "2.5", "lacks a quorum of its own set", nil, func(s *specimen) {
		root := s.client().Latest(0)
		block := s.main().Block(root + 2)
		s.accept(s.ibcHeader(s.sign(s.main(), *block.Header, block.Set.Members[:2]), root), nil)
	}},
	{"an update to an expired client", "2.5", "past the trusting period", nil, func(s *specimen) {
		root := s.client().Latest(0)
		s.accept(s.ibcHeader(s.trueHeader(root+1), root), func(h *cmttypes.Header) { h.Time = s.client().Root.Timestamp.Add(s.client().State.TrustingPeriod) })
	}},
	{"an update that nobody trusted signed", "2.5", "too little of the trusted set", []string{"2.6"}, skipL},
	{"a skip over L", "2.6", "without L", []string{"2.5"}, skipL},
	{"L pruned", "2.7", "did not serve /commit", nil, func(s *specimen) {
		s.add(record.Entry{Node: "new0", Unserved: &record.Unserved{Route: "commit", Height: s.handoff().Height}})
	}},
	{"L never asked for", "2.7", "lacks any honest node serving", []string{"5.4"}, func(s *specimen) {
		s.drop(func(e record.Entry) bool {
			return e.Validators != nil && e.At.After(s.truth.End()) && e.Validators.Height == s.handoff().Height
		})
	}},
	{"a relayer that only skips, stuck", "2.8", "had not reached height", anything, stickClient},
	{"a lag that never was", "2.8", "waking 5000 blocks after L", nil, func(s *specimen) {
		i := slices.IndexFunc(s.manifest.Relayers, func(r record.Relayer) bool { return !r.Courier })
		s.manifest.Relayers[i].Behind = 5000
	}},
	{"a link gone quiet", "2.9", "no packet went from larkspur-1 to link0-1", anything, stickClient},
}

// stickClient rewrites the linked chain so that nothing reaches it from L on.
func stickClient(s *specimen) {
	s.branch(s.link(), s.link().Block(s.link().TipAt(s.handoff().Seen)), s.truth.Last, forgery{})
}

func skipL(s *specimen) {
	s.accept(s.ibcHeader(s.trueHeader(s.handoff().Height+1), s.client().Latest(0)), nil)
}

func (s *specimen) fails(check string) bool {
	return slices.ContainsFunc(s.audit().Violations(), func(v Violation) bool { return v.Check == check })
}

func TestAStuckClientIsExcusedOnlyWithoutAnHonestRelayer(t *testing.T) {
	for name, c := range map[string]struct {
		verb    string
		length  time.Duration
		excused bool
	}{
		"gone for good":  {"leave", 0, true},
		"lying for good": {"lie", 0, true},
		"back in time":   {"kill", time.Second, false},
		"only clumsy":    {"reorder", 0, false},
	} {
		s := newSpecimen(t)
		stickClient(s)
		s.inject(c.verb, []string{s.truth.Link(s.link()).Carriers[0].Name}, s.handoff().Seen, c.length)
		require.Equal(t, c.excused, !s.fails("2.1"), name)
	}
}

func TestAClientHasOnlyTheDrainToCatchUp(t *testing.T) {
	s := newSpecimen(t)
	ended := s.truth.Marked(record.LoadEnded)
	for i, e := range s.entries {
		if e.Chain == s.link().ID && heightOf(e) > 0 && e.At.After(ended) {
			s.entries[i].At = e.At.Add(s.truth.Drain())
		}
	}
	require.True(t, s.fails("2.1"))
	require.True(t, s.fails("3.2"))
}

func TestAWatcherThatSleptPastItsTrustIsExcused(t *testing.T) {
	for trust, excused := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		s := newSpecimen(t)
		s.manifest.WatcherTrust = trust
		s.drop(func(e record.Entry) bool { return e.Followed != nil && e.Followed.Height > s.handoff().Height })
		s.add(record.Entry{At: s.truth.Last, Node: s.manifest.Watchers[0], Followed: &record.Followed{Error: "expired"}})
		require.Equal(t, excused, !s.fails("2.1"))
	}
}

// 2.7 is promised of every node that was rebuilt by state sync, and not of one among them.
func TestEveryNewNodeAtTheTipMustServeTheCrossing(t *testing.T) {
	others := func(e record.Entry) bool { return e.Node == "new1" || e.Node == "new2" || e.Node == "new3" }
	for name, stage := range map[string]string{
		"they refuse, as a control":                           record.StageReady,
		"they refuse, and are filling their archive for good": "filling_archive",
		"they never answer":                                   "",
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpecimen(t)
			s.drop(func(e record.Entry) bool { // what the last survey had of them
				return others(e) && e.At.After(s.truth.End()) && (e.Validators != nil || e.Header != nil && heightOf(e) <= s.handoff().Height+1)
			})
			for i, e := range s.entries {
				if others(e) && e.Status != nil && e.Status.Stage == record.StageReady && stage != "" {
					status := *e.Status
					status.Stage, s.entries[i].Status = stage, &status
				}
			}
			for _, node := range []string{"new1", "new2", "new3"} {
				if stage != "" {
					s.add(record.Entry{At: s.truth.Last, Node: node, Unserved: &record.Unserved{Route: "commit", Height: s.handoff().Height, Error: "not available"}})
				}
			}
			require.False(t, s.audit().Passed(), "three of the four new nodes do not serve header L, and the audit passed")
		})
	}
}
