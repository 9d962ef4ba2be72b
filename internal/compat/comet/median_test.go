package comet_test

import (
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/testing/knownbug"
)

// A block that is no later than its parent is invalid, and its proposer can give it no other time.
func TestOneValidatorOfFourCannotDateABlock(t *testing.T) {
	if version.TMCoreSemVer == "0.39.4" && knownbug.Open(t, "K4-13", "one vote has dated it") {
		return
	}
	set, _ := cmttypes.RandValidatorSet(4, 1)
	parent, commit := time.Now(), &cmttypes.Commit{}
	for i, after := range []time.Duration{-time.Hour, time.Second, time.Second} {
		commit.Signatures = append(commit.Signatures,
			cmttypes.CommitSig{BlockIDFlag: cmttypes.BlockIDFlagCommit, ValidatorAddress: set.Validators[i].Address, Timestamp: parent.Add(after)})
	}
	dated, err := comet.MedianTime(commit, set)
	require.NoError(t, err)
	require.True(t, dated.After(parent), "one vote has dated it")
}
