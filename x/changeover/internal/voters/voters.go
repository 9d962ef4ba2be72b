// Package voters lets a module that reads votes or evidence keep its turn in a block, and see only those of the validators that it knows.
//
// x/changeover begins the block before such a module. The source that answers for a commit or an offence shows it to its own modules, and the others see none.
package voters

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"cosmossdk.io/core/appmodule"
	"cosmossdk.io/core/comet"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// Voter is such a module. It stands in for it while a block begins.
type Voter struct {
	appmodule.HasBeginBlocker

	Name string
}

type shownKey struct{}

type shown struct {
	votes    map[string][]abci.VoteInfo
	offences map[string][]comet.Evidence
}

// Begin returns the context in which a block's modules begin. Nothing outlives it, so a block that is abandoned leaves no trace.
func Begin(ctx sdk.Context) sdk.Context {
	return ctx.WithValue(shownKey{}, shown{map[string][]abci.VoteInfo{}, map[string][]comet.Evidence{}})
}

func shownIn(ctx sdk.Context) (shown, error) {
	s, begun := ctx.Value(shownKey{}).(shown)
	if !begun {
		return s, fmt.Errorf("block %d began without the BeginBlock of the modules that read its votes", ctx.BlockHeight())
	}
	return s, nil
}

// ShowVotes has the module see the context's votes in its turn.
func (v Voter) ShowVotes(ctx sdk.Context) error {
	s, err := shownIn(ctx)
	if err == nil {
		s.votes[v.Name] = ctx.VoteInfos()
	}
	return err
}

// ShowEvidence has the module see the context's evidence in its turn, unless a trial shows that it would fail the block on it.
func (v Voter) ShowEvidence(ctx sdk.Context) (err error) {
	defer func() {
		if thrown := recover(); thrown != nil { // as x/evidence does, on a key that has no signing info
			err = fmt.Errorf("x/%s panicked: %v", v.Name, thrown)
		}
	}()
	s, err := shownIn(ctx)
	if err != nil {
		return err
	}
	offences, evidence := s.offences[v.Name], ctx.CometInfo().GetEvidence()
	for i := range evidence.Len() {
		offences = append(offences, evidence.Get(i))
	}
	trial, _ := WithEvidence(ctx.WithVoteInfos(nil), offences...).CacheContext() // with the block's earlier ones, which may remove this offender
	if err := v.HasBeginBlocker.BeginBlock(trial); err != nil {
		return err
	}
	s.offences[v.Name] = offences
	return nil
}

// WillSee reports whether a module has been shown an offence of this validator, for its turn in the block.
func WillSee(ctx sdk.Context, offender []byte) bool {
	s, _ := ctx.Value(shownKey{}).(shown)
	for _, offences := range s.offences {
		if slices.ContainsFunc(offences, func(e comet.Evidence) bool { return bytes.Equal(e.Validator().Address(), offender) }) {
			return true
		}
	}
	return false
}

// BeginBlock is the module's turn.
func (v Voter) BeginBlock(goCtx context.Context) error {
	ctx := sdk.UnwrapSDKContext(goCtx)
	s, err := shownIn(ctx)
	if err != nil {
		return err
	}
	return v.HasBeginBlocker.BeginBlock(WithEvidence(ctx.WithVoteInfos(s.votes[v.Name]), s.offences[v.Name]...))
}

// WithEvidence replaces the evidence of the context's block.
func WithEvidence(ctx sdk.Context, offences ...comet.Evidence) sdk.Context {
	return ctx.WithCometInfo(block{ctx.CometInfo(), offences})
}

type block struct {
	comet.BlockInfo
	offences []comet.Evidence
}

func (b block) GetEvidence() comet.EvidenceList { return b }
func (b block) Len() int                        { return len(b.offences) }
func (b block) Get(i int) comet.Evidence        { return b.offences[i] }
