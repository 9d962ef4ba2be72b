package signer

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

func TestOnlyAVoteThatIsWithheldInDoubtIsNoError(t *testing.T) {
	signer := privval.NewFilePV(ed25519.GenPrivKey(), "", filepath.Join(t.TempDir(), "state.json"))
	g, err := New(Config{ChainID: simChain, Signer: signer})
	require.NoError(t, err)
	logged := func() string {
		err := g.SignVote(simChain, &cmtproto.Vote{Height: 6, Type: cmtproto.PrevoteType})
		require.Error(t, err)
		var text strings.Builder
		Quiet(log.NewTMLogger(&text)).With("module", "consensus").Error("failed signing vote", "err", err)
		return text.String()
	}
	require.Regexp(t, `^I.*withheld a signature`, logged())
	g.policy.standing, signer.LastSignState.Height = sure, 10
	require.Regexp(t, `^E.*failed signing vote`, logged())
}
