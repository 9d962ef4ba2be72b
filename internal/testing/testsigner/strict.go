package testsigner

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/privval"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/wait"
)

// A Strict signer has tmkms's rules. It hangs up on a request below its last, refuses a second block anywhere
// in a round, and dials again whenever its connection ends. It keeps its state from one [Strict.Dial] to the next.
type Strict struct {
	ChainID string
	Key     crypto.PrivKey

	mu       sync.Mutex
	last     [3]int64 // height, round and step
	block    []byte   // that it has signed for in that round
	refusals []string
	dir      string
}

// Refusals lists the requests that it would not sign.
func (s *Strict) Refusals() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	refusals := slices.Clone(s.refusals)
	log, _ := os.ReadFile(filepath.Join(s.dir, "tmkms.log")) // only a real tmkms has one
	for line := range strings.Lines(string(log)) {
		if strings.Contains(line, "regression") || strings.Contains(line, "double sign") {
			refusals = append(refusals, line)
		}
	}
	return refusals
}

// Dial serves the node at a host:port until stop is called, or the test ends. If $TMKMS names a tmkms that was built with softsign, that does.
func (s *Strict) Dial(t *testing.T, address string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	stop = func() { cancel(); running.Wait() }
	if binary := os.Getenv("TMKMS"); binary != "" {
		cmd := s.startTmkms(ctx, t, binary, address)
		running.Go(func() { _ = cmd.Wait() })
	} else {
		running.Go(func() {
			for ; ctx.Err() == nil; wait.Sleep(ctx, 100*time.Millisecond) {
				if conn, err := privval.DialTCPFn(address, 10*time.Second, ed25519.GenPrivKey())(); err == nil {
					s.serve(ctx, conn)
				}
			}
		})
	}
	t.Cleanup(stop)
	return stop
}

func (s *Strict) serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for conn.SetDeadline(time.Now().Add(10*time.Second)) == nil {
		var request privvalproto.Message
		if _, err := protoio.NewDelimitedReader(conn, 1<<20).ReadMsg(&request); err != nil {
			return
		}
		key := &judged{MockPV: types.NewMockPVWithParams(s.Key, false, false), signer: s}
		reply, _ := privval.DefaultValidationRequestHandler(key, request, s.ChainID) // the reply has the error
		if key.regressed {
			return
		}
		if refusal := cmp.Or(reply.GetSignedVoteResponse().GetError(), reply.GetSignedProposalResponse().GetError()); refusal != nil {
			refusal.Code = 2 // tmkms's, for a double sign
		}
		if _, err := protoio.NewDelimitedWriter(conn).WriteMsg(&reply); err != nil {
			return
		}
	}
}

// judged signs one request, if the rules allow.
type judged struct {
	types.MockPV
	signer    *Strict
	regressed bool
}

func (j *judged) SignVote(chainID string, vote *cmtproto.Vote) error {
	if err := j.judge([3]int64{vote.Height, int64(vote.Round), int64(vote.Type)}, vote.BlockID.Hash); err != nil {
		return err
	}
	return j.MockPV.SignVote(chainID, vote)
}

func (j *judged) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if err := j.judge([3]int64{proposal.Height, int64(proposal.Round), 0}, proposal.BlockID.Hash); err != nil {
		return err
	}
	return j.MockPV.SignProposal(chainID, proposal)
}

func (j *judged) judge(at [3]int64, block []byte) (err error) {
	s := j.signer
	s.mu.Lock()
	defer s.mu.Unlock()
	sameRound, other := at[0] == s.last[0] && at[1] == s.last[1], !slices.Equal(block, s.block)
	bothAreBlocks := len(block) > 0 && len(s.block) > 0
	switch j.regressed = slices.Compare(at[:], s.last[:]) < 0; {
	case j.regressed:
		err = fmt.Errorf("a regression to %v from %v", at, s.last)
	case sameRound && other && (bothAreBlocks || at == s.last):
		err = fmt.Errorf("a double sign at %v", at)
	default:
		s.last, s.block = at, block
		return nil
	}
	s.refusals = append(s.refusals, err.Error())
	return err
}

func (s *Strict) startTmkms(ctx context.Context, t *testing.T, binary, address string) *exec.Cmd {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dir = cmp.Or(s.dir, t.TempDir())
	for name, content := range map[string]string{
		"consensus.key": base64.StdEncoding.EncodeToString(s.Key.Bytes()[:ed25519.SeedSize]),
		"identity.key":  base64.StdEncoding.EncodeToString(ed25519.GenPrivKey()[:ed25519.SeedSize]),
		"tmkms.toml": fmt.Sprintf(`
			chain = [{ id = %[1]q, key_format = { type = "hex" }, state_file = "state.json" }]
			validator = [{ chain_id = %[1]q, addr = "tcp://%[2]s", secret_key = "identity.key", protocol_version = "v0.38" }]
			providers.softsign = [{ chain_ids = [%[1]q], key_type = "consensus", path = "consensus.key" }]`, s.ChainID, address),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(s.dir, name), []byte(content), 0o600))
	}
	log, err := os.OpenFile(filepath.Join(s.dir, "tmkms.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	cmd := exec.CommandContext(ctx, binary, "start", "-c", "tmkms.toml")
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.dir, log, log
	require.NoError(t, cmd.Start())
	return cmd
}
