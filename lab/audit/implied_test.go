package audit

import (
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

var impliedDoctorings = []doctoring{
	{"ready with the wrong state", "5.1", "called itself ready", nil, func(s *specimen) {
		height := s.main().TipAt(s.truth.End()) - 1
		s.add(record.Entry{At: s.main().SeenAt(height), Node: "new0", Status: &record.Status{Stage: record.StageReady, Height: height, AppHash: otherHash}})
	}},
	{"an answer from the wrong state", "5.1", "from state that is not the chain's", []string{"1.9"}, func(s *specimen) {
		answer := *s.main().LastProven(history.SupplyKey(s.main().Denom))
		answer.Response.Value = []byte("1")
		s.add(record.Entry{Node: "new0", Query: must(record.NewQuery(answer.Path, answer.Data, answer.Response))})
	}},
	{"an update applied again", "5.2", "goes back to the hub's set", nil, func(s *specimen) { handTo(s, s.handoff().NextSet) }},
	{"a set of the chain's own making", "5.2", "had not committed", nil, func(s *specimen) {
		members := slices.Clone(s.handoff().NextSet.Members)
		members[0].Power++
		handTo(s, must(verify.NewSet(members)))
	}},
	{"an update that never took effect", "5.3", "had not reached the hub's set", anything, func(s *specimen) {
		leg := s.truth.Legs[0]
		change := ccv.ValidatorSetChangePacketData{ValidatorUpdates: []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(leg.NewSet().Members[0].PubKey, 1)}, ValsetUpdateId: 999}
		s.extend(s.truth.Hub, forgery{events: []abci.Event{nextSend(leg.Channel, change.GetBytes(), len(leg.Channel.Sends)+1)}})
		s.mark(record.LoadEnded).At = s.truth.Last.Add(time.Millisecond)
		s.mark(record.DrainEnded).At = s.truth.Last.Add(2 * time.Millisecond)
	}},
	{"only old nodes keep the way across", "5.4", "no node of the new set", []string{"2.7"}, func(s *specimen) {
		newcomers := s.nodesOf(s.handoff().NextSet)
		s.drop(func(e record.Entry) bool {
			return e.At.After(s.truth.End()) && heightOf(e) == s.handoff().Height && slices.Contains(newcomers, e.Node)
		})
	}},
}

// handTo has the chain's last block name a set as its next.
func handTo(s *specimen, set *verify.Set) {
	s.add(record.Entry{Validators: &record.Validators{Members: set.Members}})
	s.extend(s.main(), forgery{edit: func(h *cmttypes.Header) { h.NextValidatorsHash = []byte(set.Hash) }})
}

func TestTheHubsSetsAreKnownThoughTheHubIsGone(t *testing.T) {
	s := newSpecimen(t)
	s.drop(func(e record.Entry) bool { return e.Chain == s.truth.Hub.ID && e.Query != nil })
	require.True(t, s.fails("2.2"), "a hub that is up must be asked")
	for _, node := range s.manifest.Nodes {
		if node.Chain == s.truth.Hub.ID {
			s.inject("leave", []string{node.Name}, s.truth.End().Add(-time.Millisecond), 0)
		}
	}
	require.Empty(t, s.audit().Violations())
}
