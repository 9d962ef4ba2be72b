//go:build e2e

package e2e

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/x/changeover/types"
)

// daemon runs the chain's command line, as a user with the key "proposer".
func (s *adoptionStory) daemon(args ...string) (string, error) {
	cmd := exec.CommandContext(s.ctx, s.release("after"), append(args, "--home", s.client)...)
	cmd.Env = append(os.Environ(), "HOME="+s.client)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func (s *adoptionStory) query(args ...string) []string {
	return slices.Concat([]string{"query"}, args, []string{"--node", "tcp://" + s.Layout.Chain.Nodes[0].RPC, "-o", "json"})
}

// proposal puts the arguments last, so that they can overrule the sound flags.
func (s *adoptionStory) proposal(verb string, args ...string) []string {
	return append([]string{
		"tx", "changeover", verb, "--title", "A title", "--summary", "A summary", "--deposit", "10000000" + layout.ChainDenom,
		"--from", "proposer", "--keyring-backend", "test", "--yes", "--gas-prices", s.Layout.Chain.GasPrice(),
		"--chain-id", s.Chains.Chain.ID(), "--node", "tcp://" + s.Layout.Chain.Nodes[0].RPC,
	}, args...)
}

func (s *adoptionStory) planFile(t *testing.T, connection, rules string) string {
	path := filepath.Join(s.TempDir(), "plan.json")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"source": {"@type": "/changeover.provider.v1.Terms",
		"consumer_id": "0", "connection_id": %q, "transfer_channel_id": %q}, "rules": %s}`,
		connection, s.Chains.HubLink.Transfer.A.ID, rules), 0o600))
	return path
}

func (s *adoptionStory) wrongCommandsFail(t *testing.T) {
	_, guest, err := s.Layout.Guest(s.Layout.Chain)
	require.NoError(t, err)
	output, err := s.daemon("keys", "import-hex", "proposer", hex.EncodeToString(guest.Bytes()), "--keyring-backend", "test")
	require.NoError(t, err, output)
	connection := s.Chains.HubLink.A.ConnectionID
	s.planned = s.planFile(t, connection, `{"patience": "1s"}`)

	for complaint, args := range map[string][]string{
		"no such file":              s.proposal("plan", "absent.json"),
		`unknown field "patiense"`:  s.proposal("plan", s.planFile(t, connection, `{"patiense": "1s"}`)),
		"margin":                    s.proposal("plan", s.planFile(t, connection, `{"margin": {"numerator": 1, "denominator": 2}}`)),
		"connection":                s.proposal("plan", s.planFile(t, "", "{}")),
		"needs --title":             s.proposal("plan", s.planned, "--title", ""),
		"key not found":             s.proposal("cancel", "--from", "nobody"),
		"insufficient fee":          s.proposal("cancel", "--gas-prices", ""),
		"deposit":                   s.proposal("cancel", "--deposit", "1"+layout.ChainDenom),
		"not a consensus address":   s.query("changeover", "validator-status", "nobody"),
		"accepts 1 arg":             s.query("changeover", "validator-status"),
		`unknown command "statues"`: {"query", "changeover", "statues"},
		"connection refused":        {"query", "changeover", "status", "--node", "tcp://127.0.0.1:1"},
	} {
		output, err := s.daemon(args...)
		require.Error(t, err, output)
		require.Contains(t, output, complaint)
	}
}

// pass proposes from the command line, and has the holder vote.
func (s *adoptionStory) pass(t *testing.T, reaching func(types.Phase) bool, verb string, args ...string) {
	// A rehearsal's vote lasts less than a block, so the proposal waits for the rest of its deposit, which comes with the vote.
	output, err := s.daemon(s.proposal(verb, append(args, "--deposit", "5000000"+layout.ChainDenom)...)...)
	require.NoError(t, err, output)
	var waiting *gov.Proposal
	s.await(t, "the proposal is in", func() (bool, error) {
		answer, err := gov.NewQueryClient(s.Chains.Chain).Proposals(s.ctx, &gov.QueryProposalsRequest{ProposalStatus: gov.StatusDepositPeriod})
		if len(answer.GetProposals()) > 0 {
			waiting = answer.Proposals[0]
		}
		return waiting != nil, err
	})
	holder, err := s.Chains.Account(s.Chains.Chain, s.Layout.HolderKey())
	require.NoError(t, err)
	_, err = holder.Submit(s.ctx,
		&gov.MsgDeposit{ProposalId: waiting.Id, Depositor: holder.Address(), Amount: waiting.TotalDeposit},
		&gov.MsgVote{ProposalId: waiting.Id, Voter: holder.Address(), Option: gov.OptionYes})
	require.NoError(t, err)
	s.awaitStatus(t, "the proposal has passed", func(status *types.QueryStatusResponse) bool { return reaching(status.Changeover.Phase) })
}

func (s *adoptionStory) planAndCancel(t *testing.T) {
	s.pass(t, types.Phase.Pending, "plan", s.planned)
	s.pass(t, func(phase types.Phase) bool { return phase == types.PhaseCancelled }, "cancel")
}

func (s *adoptionStory) queriesAnswer(t *testing.T) {
	get := func(path string) (int, string) {
		request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, "http://"+s.rest+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(body)
	}
	old := s.Layout.Role(layout.OldNode)[0].ConsensusKey().PubKey().Address().String()
	for _, c := range []struct {
		command      []string
		route, shows string
	}{
		{[]string{"changeover", "status"}, "/changeover/v1/status", "PHASE_SWITCHED"},
		{[]string{"changeover", "history"}, "/changeover/v1/history", "PHASE_CANCELLED"},
		{[]string{"changeover", "validator-status", old}, "/changeover/v1/validator_status/" + old, `"may_leave": ?true`},
		{[]string{"providersource", "consumer-record"}, "/changeover/provider/v1/consumer_record", `"channel_proven": ?true`},
	} {
		output, err := s.daemon(s.query(c.command...)...)
		require.NoError(t, err, output)
		require.Regexp(t, c.shows, output)
		code, body := get(c.route)
		require.Equal(t, http.StatusOK, code, body)
		require.Regexp(t, c.shows, body)
	}
	code, body := get("/changeover/v1/validator_status/nobody")
	require.Equal(t, http.StatusBadRequest, code, body)
	require.Contains(t, body, "not a consensus address")
}
