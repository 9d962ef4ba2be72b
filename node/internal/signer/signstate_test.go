package signer

import (
	"bytes"
	"os"
	"testing"

	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

func TestASignStateIsBelievedOnlyIfItsSignatureBearsItOut(t *testing.T) {
	signedAt := Position{123, 4, stepPrecommit}
	for name, c := range map[string]struct {
		edit func([]byte) []byte
		want Position
	}{
		"sound":          {func(b []byte) []byte { return b }, signedAt},
		"flipped digit":  {func(b []byte) []byte { return bytes.Replace(b, []byte(`"123"`), []byte(`"923"`), 1) }, Position{}},
		"flipped name":   {func(b []byte) []byte { return bytes.Replace(b, []byte(`"signature"`), []byte(`"signatuse"`), 1) }, Position{}},
		"cut short":      {func(b []byte) []byte { return b[:len(b)/2] }, Position{}},
		"empty":          {func([]byte) []byte { return nil }, Position{}},
		"by an operator": {func([]byte) []byte { return []byte(`{"height":"200","round":1,"step":2}`) }, Position{200, 1, stepPrevote}},
	} {
		cfg := cmtcfg.DefaultConfig().SetRoot(t.TempDir())
		cmtcfg.EnsureRoot(cfg.RootDir)
		path := cfg.PrivValidatorStateFile()
		signer := privval.GenFilePV(cfg.PrivValidatorKeyFile(), path)
		signer.Save()
		require.NoError(t, signer.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 123, Round: 4}))
		sound, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, c.edit(sound), 0o600))

		opened, err := Open(cfg, simChain, log.NewNopLogger())
		require.NoError(t, err, name)
		require.Equal(t, c.want, opened.LastSigned, name)
		require.NoError(t, opened.Signer.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 201}), name)
	}
}
