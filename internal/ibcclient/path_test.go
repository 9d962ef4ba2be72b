package ibcclient

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtmath "github.com/cometbft/cometbft/libs/math"
	"github.com/cometbft/cometbft/light"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// history signs light blocks on demand for any sequence of validator sets.
type history struct {
	powers  func(height int64) map[int]int64 // by validator
	fetched int
}

func validatorKey(i int) ed25519.PrivKey { return ed25519.GenPrivKeyFromSecret(fmt.Append(nil, i)) }

func (h *history) set(height int64) (*cmttypes.ValidatorSet, map[string]ed25519.PrivKey) {
	var members []*cmttypes.Validator
	keys := make(map[string]ed25519.PrivKey)
	for i, power := range h.powers(height) {
		key := validatorKey(i)
		members = append(members, cmttypes.NewValidator(key.PubKey(), power))
		keys[key.PubKey().Address().String()] = key
	}
	return cmttypes.NewValidatorSet(members), keys
}

func (h *history) Validators(_ context.Context, height int64, _ []byte) (*cmttypes.ValidatorSet, error) {
	set, _ := h.set(height)
	return set, nil
}

func (h *history) LightBlock(_ context.Context, height int64) (*cmttypes.LightBlock, error) {
	h.fetched++
	set, keys := h.set(height)
	next, _ := h.set(height + 1)
	header := &cmttypes.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: "alder-1", Height: height, Time: time.Unix(height, 0),
		ValidatorsHash: set.Hash(), NextValidatorsHash: next.Hash(), ProposerAddress: set.Proposer.Address,
	}
	commit := &cmttypes.Commit{Height: height, BlockID: cmttypes.BlockID{Hash: header.Hash(), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: tmhash.Sum(nil)}}}
	for i, member := range set.Validators {
		commit.Signatures = append(commit.Signatures, cmttypes.CommitSig{BlockIDFlag: cmttypes.BlockIDFlagCommit, ValidatorAddress: member.Address, Timestamp: header.Time})
		var err error
		if commit.Signatures[i].Signature, err = keys[member.Address.String()].Sign(commit.VoteSignBytes(header.ChainID, int32(i))); err != nil {
			return nil, err
		}
	}
	return &cmttypes.LightBlock{SignedHeader: &cmttypes.SignedHeader{Header: header, Commit: commit}, ValidatorSet: set}, nil
}

func (h *history) Landmarks(context.Context) ([]Landmark, error) { return nil, nil }

func (h *history) path(from, to int64, level cmtmath.Fraction, style Style) ([]Hop, error) {
	next, _ := h.set(from + 1)
	target, err := h.LightBlock(context.Background(), to)
	if err != nil {
		return nil, err
	}
	h.fetched = 0
	return FindPath(context.Background(), h, Trust{from, next, level}, target, style)
}

func heights(path []Hop) (all []int64) {
	for _, hop := range path {
		all = append(all, hop.To.Height)
	}
	return all
}

var third, twoThirds = cmtmath.Fraction{Numerator: 1, Denominator: 3}, cmtmath.Fraction{Numerator: 2, Denominator: 3}

// handoffAt is three equal validators that give way to others, but for those that stay.
func handoffAt(handoff int64, stay int) *history {
	return &history{powers: func(height int64) map[int]int64 {
		if height <= handoff {
			return map[int]int64{0: 1, 1: 1, 2: 1}
		}
		powers := map[int]int64{10: 5, 11: 5}
		for i := range stay {
			powers[i] = 1
		}
		return powers
	}}
}

func TestThePathAcrossAHandoffIsLAndTheTip(t *testing.T) {
	h := handoffAt(130, 0)
	path, err := h.path(100, 5130, third, Bisect)
	require.NoError(t, err)
	require.Equal(t, []int64{130, 5130}, heights(path))
	require.LessOrEqual(t, h.fetched, 13)

	_, err = h.path(100, 5130, third, Skip)
	require.ErrorIs(t, err, ErrNoPath)
	require.Zero(t, h.fetched)
}

func TestTheClientsOwnTrustLevelDecides(t *testing.T) {
	for _, c := range []struct {
		stay  int
		level cmtmath.Fraction
		want  []int64
	}{
		{1, third, []int64{30, 90}}, // exactly a third is not enough
		{2, third, []int64{90}},
		{2, twoThirds, []int64{30, 90}},
		{3, twoThirds, []int64{90}},
	} {
		path, err := handoffAt(30, c.stay).path(10, 90, c.level, Bisect)
		require.NoError(t, err)
		require.Equal(t, c.want, heights(path), "%+v", c)
	}
}

func TestAClientOfAnotherChainHasNoPath(t *testing.T) {
	h := handoffAt(0, 0)
	strangers, _ := h.set(0)
	target, err := h.LightBlock(t.Context(), 50)
	require.NoError(t, err)
	_, err = FindPath(t.Context(), h, Trust{10, strangers, third}, target, Bisect)
	require.ErrorIs(t, err, ErrNoPath)
}

func TestCometAcceptsEveryHopUnderAnyChurn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sets := rapid.SliceOfN(rapid.MapOfN(rapid.IntRange(0, 7), rapid.Int64Range(1, 9), 1, 4), 1, 8).Draw(t, "sets")
		era := rapid.Int64Range(1, 20).Draw(t, "blocks for each set")
		level := rapid.SampledFrom([]cmtmath.Fraction{third, twoThirds}).Draw(t, "level")
		h := &history{powers: func(height int64) map[int]int64 { return sets[min(int(height/era), len(sets)-1)] }}
		tip := rapid.Int64Range(2, 200).Draw(t, "tip")

		path, err := h.path(1, tip, level, Bisect)
		require.NoError(t, err)
		trusted, err := h.LightBlock(context.Background(), 1)
		require.NoError(t, err)
		for _, hop := range path {
			require.Equal(t, []byte(trusted.NextValidatorsHash), hop.From.Next.Hash())
			require.NoError(t, light.Verify(trusted.SignedHeader, hop.From.Next, hop.To.SignedHeader, hop.To.ValidatorSet,
				time.Hour, time.Unix(tip, 0), time.Second, level))
			trusted = hop.To
		}
		require.Equal(t, tip, trusted.Height)
	})
}

// stingy shows a search only the block after the client's, and forges all beyond it.
type stingy struct {
	*history
	trusted int64
}

func (s *stingy) Validators(ctx context.Context, height int64, hash []byte) (*cmttypes.ValidatorSet, error) {
	s.trusted = height - 1
	return s.history.Validators(ctx, height, hash)
}

func (s *stingy) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	if height > s.trusted+1 {
		return handoffAt(0, 0).LightBlock(ctx, height)
	}
	return s.history.LightBlock(ctx, height)
}

func TestASourceCannotPadAPathWithHeadersThatTheClientCouldSkip(t *testing.T) {
	source := &stingy{history: handoffAt(1000, 0), trusted: 1}
	trusted, _ := source.set(2)
	forged, err := source.LightBlock(t.Context(), 300)
	require.NoError(t, err)
	path, err := FindPath(t.Context(), source, Trust{1, trusted, third}, forged, Bisect)
	require.ErrorIs(t, err, ErrLongPath)
	require.Equal(t, []int64{1 + maxHops}, heights(path))
}

// impatient gives up once a search has found its first hop.
type impatient struct {
	*history
	giveUp func()
}

func (s impatient) Validators(ctx context.Context, height int64, hash []byte) (*cmttypes.ValidatorSet, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s.giveUp()
	return s.history.Validators(ctx, height, hash)
}

func TestASearchThatRunsOutOfTimeGivesWhatItHasFound(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	source := impatient{&history{powers: func(height int64) map[int]int64 { return map[int]int64{int(height / 10): 1} }}, giveUp}
	trusted, _ := source.set(2)
	tip, err := source.LightBlock(ctx, 50)
	require.NoError(t, err)
	path, err := FindPath(ctx, source, Trust{1, trusted, third}, tip, Bisect)
	require.ErrorIs(t, err, ErrLongPath)
	require.Equal(t, []int64{9}, heights(path))
}
