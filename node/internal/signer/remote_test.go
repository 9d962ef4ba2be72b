package signer

import (
	"path/filepath"
	"testing"

	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testsigner"
)

// openOn opens a new home whose remote signer serves a key.
func openOn(t *testing.T, key types.PrivValidator) Config {
	t.Helper()
	socket := filepath.Join(t.TempDir(), "s")
	server := testsigner.NewServer(privval.NewSignerDialerEndpoint(log.NewNopLogger(), privval.DialUnixFn(socket), privval.SignerDialerEndpointConnRetries(10_000)), simChain, key)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Stop() })
	return openAt(t, "unix://"+socket)
}

func openAt(t *testing.T, address string) Config {
	t.Helper()
	cfg := cmtcfg.DefaultConfig().SetRoot(t.TempDir())
	cmtcfg.EnsureRoot(cfg.RootDir)
	_, err := p2p.LoadOrGenNodeKey(cfg.NodeKeyFile())
	require.NoError(t, err)
	cfg.PrivValidatorListenAddr = address
	opened, err := Open(cfg, simChain, log.NewNopLogger())
	require.NoError(t, err)
	return opened
}

func keyWithMemory(t *testing.T) *privval.FilePV {
	return privval.NewFilePV(keyNumber(0), "", filepath.Join(t.TempDir(), "state.json"))
}

func TestATerseAnswerIsRecordedAsAsked(t *testing.T) {
	opened := openOn(t, keyWithMemory(t))
	requireState := func(signed proof, at Position) {
		state, err := readSignState(opened.SignStateFile, simChain, keyNumber(0).PubKey())
		require.NoError(t, err)
		require.Equal(t, at, state.At)
		require.Equal(t, state, signed)
	}
	for height := int64(1); height <= 5; height++ {
		proposal := &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: height, BlockID: blockNumber(1), Timestamp: timeAt(0)}
		require.NoError(t, opened.Signer.SignProposal(simChain, proposal))
		requireState(proposalProof(simChain, proposal), Position{height, 0, stepPropose})
		vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: height, BlockID: blockNumber(1), Timestamp: timeAt(0), Extension: []byte("a price")}
		require.NoError(t, opened.Signer.SignVote(simChain, vote))
		requireState(voteProof(simChain, vote), Position{height, 0, stepPrecommit})
		require.Equal(t, "a price", string(vote.Extension))
	}
}

// A mistaken signer answers with no error, and spoils one of its signatures.
type mistaken struct{ types.PrivValidator }

func (s mistaken) SignVote(chainID string, vote *cmtproto.Vote) error {
	if isExtended(vote) {
		vote.Extension = []byte("another price")
	} else {
		vote.Round++
	}
	return s.PrivValidator.SignVote(chainID, vote)
}

func (s mistaken) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	proposal.BlockID = blockNumber(2)
	return s.PrivValidator.SignProposal(chainID, proposal)
}

func TestAFalseSignatureIsARefusal(t *testing.T) {
	opened := openOn(t, mistaken{keyWithMemory(t)})
	g, err := New(opened)
	require.NoError(t, err)
	_, err = g.AttestAfter(1, []byte("a receipt"))
	require.ErrorIs(t, err, errFalseSignature)
	require.NoFileExists(t, opened.WarrantFile)
	for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		asked := cmtproto.Vote{Type: kind, Height: 2 + int64(kind), BlockID: blockNumber(1), Timestamp: timeAt(0)}
		vote := asked
		require.ErrorIs(t, opened.Signer.SignVote(simChain, &vote), errFalseSignature)
		require.Equal(t, asked, vote)
	}
}
