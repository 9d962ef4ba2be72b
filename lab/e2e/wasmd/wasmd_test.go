//go:build slow

// Package wasmd takes CosmWasm's own daemon, with the patch in examples/wasmd, through a changeover. "make wasmd-test" runs it.
package wasmd

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"
)

func TestWasmdAdoptsTheModuleAndChangesHands(t *testing.T) {
	t.Parallel()
	s := &story{}
	for _, chapter := range []struct {
		name string
		play func(*testing.T)
	}{
		{"the released daemon runs a chain with a pinned contract", s.pinAContract},
		{"it takes the module in one upgrade", s.upgrade},
		{"new validators join by the swarm while code is uploaded", s.join},
		{"the chain changes hands", s.changeHands},
		{"the contracts work on every node", s.contractsWork},
		{"a validator discards contracts that were half compiled", s.halveModules},
		{"validators whose contracts are lost or damaged fetch them again", s.loseContracts},
		{"the data that is left is rehearsed", s.rehearseItsState},
	} {
		t.Log(chapter.name)
		chapter.play(t)
	}
}

type story struct {
	chain     string // if its id is not chainID
	old, new  []*node
	proposals uint64
	user      *node // whose keyring has the key that holds most of the stake
	entry     *node // to which transactions are sent
	gov       string
	queue     string // the pinned contract, which keeps a list of numbers
	queued    int
}

func (s *story) id() string { return cmp.Or(s.chain, chainID) }

func (s *story) all() []*node { return slices.Concat(s.old, s.new) }

func contract(name string) string { return filepath.Join(binDir, "wasmd", name+".wasm") }

func writeFile(t *testing.T, format string, values ...any) string {
	path := filepath.Join(t.TempDir(), "file.json")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, values...), 0o600))
	return path
}

var asOperator = []string{"--keyring-backend", "test"}

func (s *story) found(t *testing.T, daemon string) {
	s.old = []*node{newNode(t, "old-0", daemon), newNode(t, "old-1", daemon)}
	s.user, s.entry = s.old[0], s.old[0]
	var err error
	s.gov, err = bech32.ConvertAndEncode("wasm", authtypes.NewModuleAddress("gov"))
	require.NoError(t, err)

	s.user.edit("genesis.json", chainID, s.id(), `"voting_period": "172800s"`, `"voting_period": "3s"`, `"expedited_voting_period": "86400s"`, `"expedited_voting_period": "1s"`,
		`"max_age_duration": "172800000000000"`, `"max_age_duration": "1814400000000000"`)
	for _, n := range s.old {
		n.run(append([]string{"keys", "add", "operator"}, asOperator...)...)
		s.user.run("genesis", "add-genesis-account", n.run(append([]string{"keys", "show", "operator", "-a"}, asOperator...)...), "1000000000000stake")
	}
	require.NoError(t, os.Mkdir(s.user.path("config", "gentx"), 0o700))
	s.shareGenesis(t)
	for i, stake := range []string{"600000000stake", "400000000stake"} {
		s.old[i].run(append([]string{"genesis", "gentx", "operator", stake, "--chain-id", s.id(),
			"--output-document", s.user.path("config", "gentx", s.old[i].name+".json")}, asOperator...)...)
	}
	s.user.run("genesis", "collect-gentxs")
	s.shareGenesis(t)
	for _, n := range s.old {
		n.start(s.old, "start")
	}
	s.entry.await("make blocks", func() bool { return s.entry.height() > 1 })
}

func (s *story) shareGenesis(t *testing.T) {
	genesis, err := os.ReadFile(s.user.config.GenesisFile())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(s.old[1].config.GenesisFile(), genesis, 0o600))
}

func (s *story) tx(args ...string) string {
	return s.user.run(slices.Concat([]string{"tx"}, args, asOperator,
		[]string{"--from", "operator", "--chain-id", s.id(), "--node", s.entry.config.RPC.ListenAddress, "--gas", "20000000", "--yes", "-o", "json"})...)
}

// send waits for a transaction to succeed, and returns its events' attributes.
func (s *story) send(t *testing.T, args ...string) map[string]string {
	t.Helper()
	output := s.tx(args...)
	var sent struct {
		TxHash string
		Code   int
	}
	require.NoError(t, json.Unmarshal([]byte(output), &sent), output)
	require.Zero(t, sent.Code, output)
	hash, err := hex.DecodeString(sent.TxHash)
	require.NoError(t, err)
	var result abci.ExecTxResult
	s.entry.await(fmt.Sprint("save ", args), func() bool {
		found, err := s.entry.Tx(t.Context(), hash, false)
		if err == nil {
			result = found.TxResult
		}
		return err == nil
	})
	require.Zero(t, result.Code, result.Log)
	attributes := map[string]string{}
	for _, event := range result.Events {
		for _, attribute := range event.Attributes {
			attributes[attribute.Key] = attribute.Value
		}
	}
	return attributes
}

// pass has governance send a message. The vote is in the proposal's own transaction, so that it is never too late.
func (s *story) pass(t *testing.T, kind, fields string) {
	t.Helper()
	s.passAs(t, "authority", kind, fields)
}

// passAs is for a message that has another field for its sender.
func (s *story) passAs(t *testing.T, sender, kind, fields string) {
	t.Helper()
	var draft map[string]any
	require.NoError(t, json.Unmarshal([]byte(s.tx("gov", "submit-proposal", "--generate-only", writeFile(t,
		`{"title": "A title", "summary": "A summary", "deposit": "10000000stake", "messages": [{"@type": %q, %q: %q, %s}]}`, kind, sender, s.gov, fields))), &draft))
	s.proposals++
	body := draft["body"].(map[string]any)
	proposal := body["messages"].([]any)[0].(map[string]any)
	body["messages"] = []any{proposal, map[string]any{
		"@type": "/cosmos.gov.v1.MsgVote", "proposal_id": fmt.Sprint(s.proposals), "voter": proposal["proposer"], "option": "VOTE_OPTION_YES",
	}}
	unsigned, err := json.Marshal(draft)
	require.NoError(t, err)
	s.send(t, "broadcast", writeFile(t, "%s", s.tx("sign", writeFile(t, "%s", unsigned))))
	var answer govtypes.QueryProposalResponse
	s.entry.await("end the vote", func() bool {
		return s.entry.ask("/cosmos.gov.v1.Query/Proposal", &govtypes.QueryProposalRequest{ProposalId: s.proposals}, &answer) &&
			answer.Proposal.Status != govtypes.StatusVotingPeriod
	})
	require.Equal(t, govtypes.StatusPassed, answer.Proposal.Status, answer.Proposal.FailedReason)
}

func (s *story) instantiate(t *testing.T, code, message string) string {
	return s.send(t, "wasm", "instantiate", code, message, "--label", "a label", "--no-admin")["_contract_address"]
}

func (s *story) enqueue(t *testing.T) {
	s.send(t, "wasm", "execute", s.queue, `{"enqueue": {"value": 1}}`)
	s.queued++
}

func (s *story) pinAContract(t *testing.T) {
	s.found(t, before)
	code := s.send(t, "wasm", "store", contract("queue"))["code_id"]
	s.queue = s.instantiate(t, code, "{}")
	s.pass(t, "/cosmwasm.wasm.v1.MsgPinCodes", fmt.Sprintf(`"code_ids": [%q]`, code))
	s.enqueue(t)
}

func (s *story) passUpgrade(t *testing.T, name string) (height int64) {
	height = s.entry.height() + 90 // a vote lasts for at most 10 blocks, and sending it may be slow
	s.pass(t, "/cosmos.upgrade.v1beta1.MsgSoftwareUpgrade", fmt.Sprintf(`"plan": {"name": %q, "height": "%d"}`, name, height))
	return height
}

// swap restarts nodes on another daemon, once they have all stopped for an upgrade.
func (s *story) swap(upgrade, daemon string, nodes ...*node) {
	for _, n := range nodes {
		n.await("stop for the upgrade", func() bool {
			return n.logLines(`UPGRADE \"`+upgrade+`\" NEEDED`, `UPGRADE "`+upgrade+`" NEEDED`) != ""
		})
	}
	for _, n := range nodes {
		n.stop()
		n.daemon = daemon
		n.start(s.all(), "start")
	}
}

// upgrade also puts one of the old validators on the chunked store, and so in the swarm.
func (s *story) upgrade(t *testing.T) {
	height := s.passUpgrade(t, "changeover")
	s.swap("changeover", after, s.old...)
	s.entry.awaitReady(height + 3)

	source := s.old[1]
	source.stop()
	source.run("convert-store")
	source.start(s.old, "start")
	source.awaitReady(s.entry.height() + 3)
	s.enqueue(t)
}

func (s *story) join(t *testing.T) {
	trusted, err := s.entry.Header(t.Context(), nil)
	require.NoError(t, err)
	for i := range 3 {
		s.new = append(s.new, newNode(t, fmt.Sprint("new-", i), after))
		s.new[i].edit("app.toml", "swarm-port = 26661", "swarm-port = 0")
	}
	s.send(t, "wasm", "store", contract("hackatom")) // which no checkpoint may have yet
	for _, n := range s.new {
		n.start(s.all(), "join", "--chain-rpc", strings.Replace(s.entry.config.RPC.ListenAddress, "tcp", "http", 1),
			"--trust-height", strconv.FormatInt(trusted.Header.Height, 10), "--trust-hash", trusted.Header.Hash().String())
	}
	s.send(t, "wasm", "store", contract("burner"))
	for _, n := range s.new {
		n.awaitReady(s.entry.height())
		require.NotEmpty(t, n.logLines("Fetched a verified checkpoint"))
		require.NotEmpty(t, n.logLines("Fetched the snapshot extensions"))
		require.Empty(t, n.logLines("panic", "Fetching a snapshot"))
	}
}

func (s *story) changeHands(t *testing.T) {
	s.planList(t)
	for _, n := range s.old {
		n.await("be released", func() bool { return n.stage().MayLeave })
	}
}

func (s *story) planList(t *testing.T) {
	var members []string
	for _, n := range s.new {
		var key struct{ Key string }
		require.NoError(t, json.Unmarshal([]byte(n.run("comet", "show-validator")), &key))
		payee := s.user.run(append([]string{"keys", "show", "operator", "-a"}, asOperator...)...)
		members = append(members, fmt.Sprintf(`{"pub_key": {"ed25519": %q}, "power": "1", "payee": %q, "name": %q}`, key.Key, payee, n.name))
	}
	s.pass(t, "/changeover.v1.MsgPlan", fmt.Sprintf(
		`"plan": {"source": {"@type": "/changeover.v1.ListTerms", "validators": [%s], "pay": {"numerator": "1", "denominator": "10"}}}`, strings.Join(members, ",")))
}

// contractsWork sends a call through each node, and asks each what all have come to.
func (s *story) contractsWork(t *testing.T) {
	late := s.instantiate(t, "2", fmt.Sprintf(`{"verifier": %q, "beneficiary": %q}`, s.gov, s.gov))
	for _, s.entry = range s.all() {
		s.entry.awaitReady(s.user.height())
		s.enqueue(t)
	}
	for _, n := range s.all() {
		n.awaitReady(s.entry.height() + 1)
		var answer struct {
			Data struct {
				Count    int
				Verifier string
			}
		}
		require.NoError(t, n.query(&answer, "wasm", "contract-state", "smart", s.queue, `{"count": {}}`))
		require.NoError(t, n.query(&answer, "wasm", "contract-state", "smart", late, `{"verifier": {}}`))
		require.Equal(t, s.queued, answer.Data.Count, n.name)
		require.Equal(t, s.gov, answer.Data.Verifier, n.name)
	}
}

// halveModules looks through the whole home, so it fails if wasmd keeps them where the node does not look.
func (s *story) halveModules(t *testing.T) {
	victim, halves := s.new[2], map[string][]byte{}
	victim.stop()
	require.NoError(t, filepath.WalkDir(victim.path(), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".module" {
			return err
		}
		module, err := os.ReadFile(path)
		halves[path] = module[:len(module)/2]
		return errors.Join(err, os.WriteFile(path, halves[path], 0o600))
	}))
	require.NotEmpty(t, halves, "the VM names them otherwise")
	victim.start(s.all(), "start")
	victim.awaitReady(s.user.height() + 3)
	for path, half := range halves {
		left, _ := os.ReadFile(path) // it has gone, or was compiled again
		require.False(t, bytes.Equal(left, half), path)
	}
	s.entry = victim
	s.enqueue(t)
}

// The new set is of three, so the chain stalls until each is back.
func (s *story) loseContracts(t *testing.T) {
	victim := s.new[0]
	victim.stop()
	require.NoError(t, os.RemoveAll(victim.path("wasm")))
	victim.start(s.all(), "start")
	victim.awaitReady(s.entry.height() + 3)
	require.NotEmpty(t, victim.logLines("failed initialize pinned codes"))

	victim = s.new[1]
	victim.stop()
	code, err := os.ReadFile(contract("hackatom"))
	require.NoError(t, err)
	file := victim.path("wasm", "wasm", "state", "wasm", fmt.Sprintf("%x.wasm", sha256.Sum256(code)))
	require.FileExists(t, file)
	require.NoError(t, os.WriteFile(file, slices.Concat(code[:len(code)-1], []byte{^code[len(code)-1]}), 0o600))
	victim.start(s.all(), "start")
	victim.awaitReady(s.entry.height() + 3)
	mended, err := os.ReadFile(file)
	require.NoError(t, err)
	require.Equal(t, sha256.Sum256(code), sha256.Sum256(mended))

	for _, n := range s.old {
		n.stop()
	}
	s.entry = victim
	s.enqueue(t)
}
