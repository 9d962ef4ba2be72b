package testsigner

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Tmkms is a key that is kept by the rules of tmkms 0.15, which differ from CometBFT's in three ways. It hangs up when asked to go back.
// It refuses a second block anywhere in a round, with an error of its own. And asked for its last vote again, it signs anew.
type Tmkms struct {
	key  types.PrivValidator
	mu   sync.Mutex
	last request
}

// A request is what tmkms remembers of one.
type request struct {
	height int64
	round  int32
	step   cmtproto.SignedMsgType // zero for a proposal
	block  []byte
}

// NewTmkms has signed nothing.
func NewTmkms(key crypto.PrivKey) *Tmkms {
	return &Tmkms{key: types.NewMockPVWithParams(key, false, false)}
}

// NoteVote has it remember a vote that was given to another node.
func (s *Tmkms) NoteVote(vote *cmtproto.Vote) {
	s.admit(request{vote.Height, vote.Round, vote.Type, vote.BlockID.Hash})
}

func (s *Tmkms) admit(next request) (goesBack, conflicts bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.last
	round, step := cmp.Or(cmp.Compare(next.height, last.height), cmp.Compare(next.round, last.round)), cmp.Compare(next.step, last.step)
	bothNameBlocks := len(next.block) > 0 && len(last.block) > 0
	switch {
	case cmp.Or(round, step) < 0:
		return true, false
	case round == 0 && !bytes.Equal(next.block, last.block) && (step == 0 || bothNameBlocks):
		return false, true
	}
	s.last = next
	return false, false
}

// NewServer serves the key to one node, and dials again whenever the connection ends.
func (s *Tmkms) NewServer(dial privval.SocketDialer, chainID string) *privval.SignerServer {
	var conn net.Conn // only the server's goroutine touches it
	redial := func() (_ net.Conn, err error) {
		conn, err = dial()
		return Redialling{conn}, err
	}
	endpoint := privval.NewSignerDialerEndpoint(log.NewNopLogger(), redial, privval.SignerDialerEndpointConnRetries(10_000))
	server := privval.NewSignerServer(endpoint, chainID, s.key)
	server.SetRequestHandler(func(key types.PrivValidator, asked privvalproto.Message, chainID string) (privvalproto.Message, error) {
		var next request
		var refusal privvalproto.Message
		conflict := &privvalproto.RemoteSignerError{Code: 2}
		if v := asked.GetSignVoteRequest().GetVote(); v != nil {
			next = request{v.Height, v.Round, v.Type, v.BlockID.Hash}
			refusal.Sum = &privvalproto.Message_SignedVoteResponse{SignedVoteResponse: &privvalproto.SignedVoteResponse{Error: conflict}}
		} else if p := asked.GetSignProposalRequest().GetProposal(); p != nil {
			next = request{p.Height, p.Round, 0, p.BlockID.Hash}
			refusal.Sum = &privvalproto.Message_SignedProposalResponse{SignedProposalResponse: &privvalproto.SignedProposalResponse{Error: conflict}}
		} else {
			return privval.DefaultValidationRequestHandler(key, asked, chainID)
		}
		switch goesBack, conflicts := s.admit(next); {
		case goesBack:
			return refusal, conn.Close() // which is never sent
		case conflicts:
			conflict.Description = fmt.Sprint("double signing requested at height: ", next.height)
			return refusal, nil
		}
		return privval.DefaultValidationRequestHandler(key, asked, chainID)
	})
	return server
}

// Redialling makes CometBFT's server dial again after a hang-up, as tmkms does. By itself it does so only after a timeout.
type Redialling struct{ net.Conn }

// SetReadDeadline leaves it to Read to find that the connection has ended.
func (c Redialling) SetReadDeadline(deadline time.Time) error {
	_ = c.Conn.SetReadDeadline(deadline)
	return nil
}

func (c Redialling) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	if err != nil {
		err = os.ErrDeadlineExceeded
	}
	return n, err
}
