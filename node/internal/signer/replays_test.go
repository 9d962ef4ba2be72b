package signer

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	changeover "example.org/changeover/x/changeover/types"
)

// Anyone can read these in a mempool, a block or a call.
func TestAProposalThatStandsForSomethingElseIsNoSignOfARival(t *testing.T) {
	for name, standIn := range map[string]func(h *tenant) *cmtproto.Proposal{
		"a claim to the lease": func(h *tenant) *cmtproto.Proposal {
			return (&changeover.MsgLease{Holder: h.lease.self, Height: h.height - 1, Time: h.view.Now.Add(time.Second)}).Proposal()
		},
		"a grant": func(h *tenant) *cmtproto.Proposal {
			return (&changeover.HeartbeatKeyGrant{Height: h.height - 1, Time: h.view.Now.Add(time.Second)}).Proposal()
		},
		"a warrant within a height": func(h *tenant) *cmtproto.Proposal {
			return (&warrant{Height: h.height, Round: 1, Time: h.view.Now.Add(time.Second).UnixNano()}).proposal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTenant(t, thisHome, keyNumber(0))
			proposal := standIn(h)
			require.NoError(t, types.NewMockPVWithParams(keyNumber(0), false, false).SignProposal(simChain, proposal))
			h.stranger = func() bulletin {
				return bulletin{Following: true, Sightings: []sighting{{h.voice.self, proposalProof(simChain, proposal)}}}
			}
			h.stall()
			require.NoError(t, h.vote())
			require.Zero(t, h.lastLost)
		})
	}
}

// The stranger's name comes first, so its copy is the one that is taken.
func TestNoFieldThatAStrangerAddsToACallKeepsItFromCounting(t *testing.T) {
	h := newHearing(t, Position{})
	h.say(present, 1, 2, 3, 4)
	h.stranger = func() bulletin {
		var marked struct {
			Calls []map[string]json.RawMessage `json:"calls"`
		}
		require.NoError(t, json.Unmarshal(h.peer.encode(), &marked))
		for _, c := range marked.Calls {
			c["lapsed"] = json.RawMessage("true")
		}
		encoded, err := json.Marshal(marked)
		require.NoError(t, err)
		b, err := decodeBulletin(encoded)
		require.NoError(t, err)
		return b
	}
	h.pass(settleTicks)
	require.NoError(t, h.permit(prevote))
}

func TestAWarrantHasOneFormWhoeverPassesItOn(t *testing.T) {
	c := callOf(keyNumber(1), present, 10, timeAt(0))
	c.Warrant = &warrant{Height: 9, Round: changeover.GrantRound}
	b, err := decodeBulletin(bulletin{Calls: []call{c}}.encode())
	require.NoError(t, err)
	require.Equal(t, &warrant{Height: 9}, b.Calls[0].Warrant, "or a node that takes it back would not know it for a grant")
}

// It is cleared in a long stall, and is then shown a vote that an earlier life gave.
func TestANodeDoesNotTakeItsOwnCallsForARivals(t *testing.T) {
	h := newTenant(t, thisHome, keyNumber(0))
	h.stall()
	require.NoError(t, h.guard.Doubt())
	var recorded []call
	for range 100 {
		h.pass(renewTicks)
		recorded = append(recorded, h.voice.last)
	}

	h.show(Position{h.height - 1, 0, stepPrecommit})
	h.stranger = func() bulletin {
		recorded = slices.DeleteFunc(recorded, func(c call) bool { return c.Time <= h.lease.rivalTime && h.age > h.lease.rivalAt+renewTicks })
		return bulletin{Following: true, Calls: recorded[:1]}
	}
	h.pass(1)
	require.Error(t, h.guard.Doubt())
	h.pass(longEnough)
	require.NoError(t, h.guard.Doubt())
}
