package gather

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
)

// precommitStep is the number that /consensus_state gives the step after the prevotes.
const precommitStep = 6

// voter finds the first six bytes of an address, in a vote as /consensus_state prints it.
var voter = regexp.MustCompile(`^Vote\{\d+:([0-9A-F]{12}) `)

// readStall asks a node whose votes it has for the block that is not being made. The last commit cannot show who has gone since.
func (g *Gatherer) readStall(ctx context.Context, p *overview.Picture) {
	answer, err := ibcclient.Call(ctx, g.Chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultConsensusState, error) {
		return rpc.ConsensusState(ctx)
	})
	if err != nil {
		p.Unread = append(p.Unread, "who is voting: "+Brief(err))
		return
	}
	if voters := votersIn(answer.RoundState, p.Height+1); len(voters) > 0 {
		p.Stall(func(address string) bool {
			_, raw, _ := bech32.DecodeAndConvert(address)
			return voters[fmt.Sprintf("%.6X", raw)]
		})
	}
}

// votersIn lists those who have cast the vote that a node waits for, or a later one. It is empty if the node is at another height.
func votersIn(roundState json.RawMessage, height int64) map[string]bool {
	var state struct {
		Position string `json:"height/round/step"`
		Rounds   []struct {
			Round                int32
			Prevotes, Precommits []string
		} `json:"height_vote_set"`
	}
	var at int64
	var round, step int32
	_ = json.Unmarshal(roundState, &state) // what cannot be read names nobody
	if _, err := fmt.Sscanf(state.Position, "%d/%d/%d", &at, &round, &step); err != nil || at != height {
		return nil
	}
	voters := map[string]bool{}
	for _, votes := range state.Rounds {
		cast := votes.Precommits
		if votes.Round > round || step < precommitStep {
			cast = append(cast, votes.Prevotes...)
		}
		for _, vote := range cast {
			if found := voter.FindStringSubmatch(vote); found != nil && votes.Round >= round {
				voters[found[1]] = true
			}
		}
	}
	return voters
}
