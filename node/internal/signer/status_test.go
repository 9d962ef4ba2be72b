package signer

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
)

// An awaySigner answers no request for a proposal until it is back.
type awaySigner struct {
	types.PrivValidator
	asked, back chan struct{}
}

func (s awaySigner) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	close(s.asked)
	<-s.back
	return s.PrivValidator.SignProposal(chainID, proposal)
}

func TestTheStatusIsGivenWhileTheSignerIsAway(t *testing.T) {
	away := awaySigner{privval.NewFilePV(keyNumber(4), "", filepath.Join(t.TempDir(), "state.json")), make(chan struct{}), make(chan struct{})}
	g, err := New(Config{ChainID: simChain, Signer: away, CallKey: ed25519.GenPrivKey()})
	require.NoError(t, err)
	before, signed := g.Status(), make(chan error)
	require.NotEmpty(t, before.Cause)
	go func() {
		_, err := g.AttestAfter(1, nil)
		signed <- err
	}()
	<-away.asked

	status := make(chan nodestatus.Signing, 1)
	go func() { status <- g.StatusAtOnce() }()
	select {
	case got := <-status:
		require.Equal(t, before, got)
	case <-time.After(5 * time.Second):
		t.Error("the status waits for the signer")
	}
	close(away.back)
	require.NoError(t, <-signed)
}
