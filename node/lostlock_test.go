package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/standard/nodehooks"
)

// contested is the height at which honest validators are slow, each in its own way. None signs anything false.
const contested = 14

// lateVoter prevotes two seconds late in the first round, and precommits once its home has a file "go-on".
type lateVoter struct{ cmttypes.PrivValidator }

func (s lateVoter) SignVote(chain string, vote *cmtproto.Vote) error {
	for vote.Height == contested && vote.Round == 0 && vote.Type == cmtproto.PrecommitType {
		if _, err := os.Stat(filepath.Join(os.Args[slices.Index(os.Args, "--home")+1], "go-on")); err == nil {
			break
		}
		time.Sleep(20 * time.Millisecond)
	}
	if vote.Height == contested && vote.Round == 0 && vote.Type == cmtproto.PrevoteType {
		time.Sleep(2 * time.Second)
	}
	return s.PrivValidator.SignVote(chain, vote)
}

// lateComer prevotes nil in the first round, as if the proposal had come too late, and misses its own turns to propose.
type lateComer struct{ abci.Application }

func (a lateComer) ProcessProposal(ctx context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	res, err := a.Application.ProcessProposal(ctx, req)
	if _, absent := os.Stat(filepath.Join(os.Args[slices.Index(os.Args, "--home")+1], "go-on")); err == nil && req.Height == contested && absent != nil {
		res.Status = abci.ResponseProcessProposal_REJECT
	}
	return res, err
}

type lateProposer struct{ cmttypes.PrivValidator }

func (s lateProposer) SignProposal(chain string, proposal *cmtproto.Proposal) error {
	if proposal.Height == contested {
		return errors.New("too late")
	}
	return s.PrivValidator.SignProposal(chain, proposal)
}

func init() {
	daemons["late-voter"] = nodehooks.Hooks{WrapSigner: func(s cmttypes.PrivValidator) cmttypes.PrivValidator { return lateVoter{s} }}
	daemons["late-proposer"] = nodehooks.Hooks{WrapSigner: func(s cmttypes.PrivValidator) cmttypes.PrivValidator { return lateProposer{s} }}
	daemons["late-comer"] = nodehooks.Hooks{
		WrapApp:    func(app abci.Application) abci.Application { return lateComer{app} },
		WrapSigner: func(s cmttypes.PrivValidator) cmttypes.PrivValidator { return lateProposer{s} },
	}
}

func (p *process) awaitPrecommit(height int64) {
	p.t.Helper()
	p.await("precommit", func() bool {
		var signed struct {
			Height int64 `json:",string"`
			Step   int
		}
		text, _ := os.ReadFile(p.config.PrivValidatorStateFile())
		return json.Unmarshal(text, &signed) == nil && signed.Height == height && signed.Step == 3
	})
}

// cutInAStrangersBlock leaves at the end of the consensus log the beginning of a block's part, as a plain kill does.
// A transaction in that part has nine bytes that look like a record.
func (p *process) cutInAStrangersBlock() {
	record := func(body []byte) []byte {
		header := binary.BigEndian.AppendUint32(nil, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
		return append(binary.BigEndian.AppendUint32(header, uint32(len(body))), body...)
	}
	content, err := os.ReadFile(p.path("data", "cs.wal", "wal"))
	require.NoError(p.t, err)
	part := record(slices.Concat([]byte("memo:"), record([]byte("x")), bytes.Repeat([]byte("x"), 64<<10)))
	require.NoError(p.t, os.WriteFile(p.path("data", "cs.wal", "wal"), append(content, part[:40<<10]...), 0o600))
}

// Three of four honest validators precommit a block, and only one of them sees all three votes. It commits, and is then away.
// The other two crash, and keep their sign state, and every record that they had synced to their consensus logs of that height.
func TestValidatorsThatCrashKeepTheirLocksOrDoNotVote(t *testing.T) {
	for name, befall := range map[string]func(*process){
		"their logs are cut short":                       func(p *process) { p.tearConsensusLog(false) },
		"their logs end in zeros":                        func(p *process) { p.tearConsensusLog(true) },
		"their logs are cut short in a stranger's block": (*process).cutInAStrangersBlock,
		"a byte of an old height is spoilt":              func(p *process) { p.flip("cs.wal/wal") },
		"their states are damaged":                       func(p *process) { p.flip("chunked.db/chunks") },
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 4, 0)
			standard(nodes...)
			address := func(p *process) []byte {
				return privval.LoadFilePVEmptyState(p.config.PrivValidatorKeyFile(), "").GetAddress()
			}
			inTurn := slices.SortedFunc(slices.Values(nodes), func(a, b *process) int { return bytes.Compare(address(a), address(b)) })
			proposer := func(round int) *process { return inTurn[(contested-1+round)%4] }
			locked, decider, unlocked := []*process{proposer(0), proposer(1)}, proposer(2), proposer(3)
			decider.kind, unlocked.kind = "late-voter", "late-comer"
			for _, p := range nodes {
				p.config.Consensus.TimeoutCommit, p.config.Consensus.TimeoutPropose = 300*time.Millisecond, 3*time.Second
				if p != unlocked {
					p.config.Consensus.TimeoutPrevote, p.config.Consensus.TimeoutPrecommit = 8*time.Second, 8*time.Second
				}
			}
			start(nodes...)
			others := append(slices.Clone(locked), unlocked)
			for _, p := range others {
				p.awaitPrecommit(contested)
			}
			time.Sleep(3 * time.Second) // their votes are exchanged, and their logs synced
			for _, p := range others {
				p.signal(syscall.SIGSTOP)
			}
			require.NoError(t, os.WriteFile(decider.path("go-on"), nil, 0o600))
			blockOf := func(p *process) string {
				p.await("commit the block", func() bool { return p.status().Height >= contested })
				block, err := p.Block(t.Context(), new(int64(contested)))
				require.NoError(t, err)
				return block.BlockID.Hash.String()
			}
			saved := blockOf(decider)
			for _, p := range nodes {
				p.kill()
			}

			require.NoError(t, os.WriteFile(unlocked.path("go-on"), nil, 0o600))
			for _, p := range locked {
				befall(p)
				p.config.StateSync.RPCServers = []string{"http://" + unlocked.rpc, "http://" + unlocked.rpc}
				p.config.Consensus.TimeoutPrevote, p.config.Consensus.TimeoutPrecommit = time.Second, time.Second
			}
			locked[0].kind = "late-proposer" // or it might make the very same empty block again
			start(others...)
			for began := time.Now(); unlocked.status().Height < contested; time.Sleep(100 * time.Millisecond) {
				if time.Since(began) > 90*time.Second {
					start(decider) // to wait for it is safe too
					break
				}
			}
			require.Equal(t, saved, blockOf(unlocked), "two blocks have been committed at height %d", contested)
		})
	}
}

// tearConsensusLog adds what a loss of power can leave of a record that was never synced: its
// first pages, and then zeros or the end of the file.
func (p *process) tearConsensusLog(zeros bool) {
	const page = 4096
	path, body := p.path("data", "cs.wal", "wal"), bytes.Repeat([]byte("x"), 3*page)
	content, err := os.ReadFile(path)
	require.NoError(p.t, err)
	end := (len(content)/page + 2) * page
	content = binary.BigEndian.AppendUint32(content, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
	content = append(binary.BigEndian.AppendUint32(content, uint32(len(body))), body...)
	if clear(content[end:]); !zeros {
		content = content[:end]
	}
	require.NoError(p.t, os.WriteFile(path, content, 0o600))
}

// hesitant signs no precommit while its home has a file of this name, which holds it between its two votes.
const hesitant = "hesitant"

type hesitantSigner struct{ cmttypes.PrivValidator }

func (s hesitantSigner) SignVote(chain string, vote *cmtproto.Vote) error {
	if _, err := os.Stat(filepath.Join(os.Args[slices.Index(os.Args, "--home")+1], hesitant)); err == nil && vote.Type == cmtproto.PrecommitType {
		return errors.New("hesitating")
	}
	return s.PrivValidator.SignVote(chain, vote)
}

func init() {
	daemons[hesitant] = nodehooks.Hooks{WrapSigner: func(signer cmttypes.PrivValidator) cmttypes.PrivValidator { return hesitantSigner{signer} }}
}

func TestAWholeSetThatLosesPowerBetweenItsVotesResumesByItself(t *testing.T) {
	for name, zeros := range map[string]bool{"the log is cut short": false, "the log ends in zeros": true} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 2, 0)
			for _, p := range nodes {
				p.kind, p.config.Consensus.TimeoutCommit, p.config.Consensus.TimeoutPropose = hesitant, time.Second, 5*time.Second
			}
			start(nodes...)
			nodes[0].awaitReady(3)
			nodes[0].awaitReady(nodes[0].status().Height + 1)
			for _, p := range nodes {
				require.NoError(t, os.WriteFile(p.path(hesitant), nil, 0o600))
			}
			time.Sleep(5 * time.Second) // both have prevoted, and their logs are synced
			for _, p := range nodes {
				p.kill()
			}
			for _, p := range nodes {
				require.NoError(t, os.Remove(p.path(hesitant)))
				p.tearConsensusLog(zeros)
			}

			start(nodes...)
			nodes[0].submit(payment(t, 1))
			nodes[0].awaitSaved(payment(t, 1))
		})
	}
}
