//go:build e2e

package e2e

import (
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/testing/testsigner"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/x/changeover/types"
)

func (s *adoptionStory) remoteSignersBecomeReady(t *testing.T) {
	// The second validator launches with a key that it will turn out to have lost.
	set := s.Governance.NewSet()
	set[1].Key = ed25519.GenPrivKey().PubKey()
	var err error
	s.consumer, err = s.Governance.LaunchConsumer(s.ctx, set)
	require.NoError(t, err)
	require.NoError(t, s.Governance.ApprovePlan(s.ctx, 0, s.consumer)) // which starts the new nodes

	nodes := s.Layout.Role(layout.NewNode)
	s.Fleet.Kill(nodes[0])
	s.moveKeyToRemoteSigner(t, nodes[0])
	s.rest = testport.Reserve(s.T)
	s.configure(t, nodes[0], "app.toml", "api", map[string]any{"enable": true, "address": "tcp://" + s.rest, "max-open-connections": 100})
	require.NoError(t, s.Fleet.Start(nodes[0]))

	// One has never signed, and the other is voting all the while.
	for _, node := range []*layout.Process{nodes[0], nodes[2]} {
		address := sdk.ConsAddress(node.ConsensusKey().PubKey().Address()).String()
		s.awaitStatus(t, node.Name+" is ready", func(status *types.QueryStatusResponse) bool {
			return slices.ContainsFunc(status.Next, func(m types.Member) bool { return m.Address == address && m.Ready })
		})
		require.NoFileExists(t, filepath.Join(s.Fleet.Home(node), "config", "priv_validator_key.json"))
	}
	require.False(t, s.status(t).Gate.Open)
}

func (s *adoptionStory) assignedKeyOpensTheGate(t *testing.T) {
	offer := s.Governance.NewSet()[1]
	operator, err := s.Chains.Account(s.Chains.Hub, offer.Validator.AccountKey())
	require.NoError(t, err)
	_, err = operator.Submit(s.ctx, &icsprovider.MsgAssignConsumerKey{
		ConsumerId: s.consumer, ProviderAddr: offer.Validator.Operator().String(), Signer: operator.Address(),
		ConsumerKey: fmt.Sprintf(`{"@type":"/cosmos.crypto.ed25519.PubKey","key":%q}`, base64.StdEncoding.EncodeToString(offer.Key.Bytes())),
	})
	require.NoError(t, err)

	s.awaitHubsSet(t, func(set *cmttypes.ValidatorSet) bool { return set.HasAddress(offer.Key.Address()) })
	s.waitBlocks(t, 5)
	require.Equal(t, types.PhaseSwitched, s.status(t).Changeover.Phase)
}

func (s *adoptionStory) awaitStatus(t *testing.T, what string, holds func(*types.QueryStatusResponse) bool) {
	t.Helper()
	s.await(t, what, func() (bool, error) {
		status, err := s.Chains.Status(s.ctx)
		return err == nil && holds(status), err
	})
}

// moveKeyToRemoteSigner takes effect at a node's next start. The signer is
// CometBFT's own, or the tmkms that $TMKMS names, built with softsign.
func (s *adoptionStory) moveKeyToRemoteSigner(t *testing.T, node *layout.Process) {
	address, dir, key := testport.Reserve(s.T), s.TempDir(), node.ConsensusKey()
	require.NoError(t, os.Remove(filepath.Join(s.Fleet.Home(node), "config", "priv_validator_key.json")))
	s.configure(t, node, "config.toml", "priv_validator_laddr", "tcp://"+address)
	if tmkms := os.Getenv("TMKMS"); tmkms != "" {
		s.startTmkms(t, tmkms, dir, address, key)
		return
	}
	dialer := privval.NewSignerDialerEndpoint(cmtlog.NewNopLogger(), privval.DialTCPFn(address, time.Minute, ed25519.GenPrivKey()),
		privval.SignerDialerEndpointConnRetries(10_000), privval.SignerDialerEndpointTimeoutReadWrite(time.Minute))
	server := testsigner.NewServer(dialer, s.Chains.Chain.ID(), privval.NewFilePV(key, "", filepath.Join(dir, "state.json")))
	require.NoError(t, server.Start())
	s.Cleanup(func() { _ = server.Stop() })
}

func (s *adoptionStory) startTmkms(t *testing.T, binary, dir, address string, key ed25519.PrivKey) {
	for name, content := range map[string]string{
		"consensus.key": base64.StdEncoding.EncodeToString(key[:ed25519.SeedSize]),
		"identity.key":  base64.StdEncoding.EncodeToString(ed25519.GenPrivKey()[:ed25519.SeedSize]),
		"tmkms.toml": fmt.Sprintf(`
			chain = [{ id = %[1]q, key_format = { type = "hex" }, state_file = "state.json" }]
			validator = [{ chain_id = %[1]q, addr = "tcp://%[2]s", secret_key = "identity.key", protocol_version = "v0.38" }]
			providers.softsign = [{ chain_ids = [%[1]q], key_type = "consensus", path = "consensus.key" }]`, s.Chains.Chain.ID(), address),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	cmd := exec.CommandContext(s.T.Context(), binary, "start", "-c", "tmkms.toml")
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, s.Output(), s.Output()
	require.NoError(t, cmd.Start())
	s.Cleanup(func() { _ = cmd.Wait() })
}

// configure sets one key at the top of one of a node's files.
func (s *adoptionStory) configure(t *testing.T, node *layout.Process, file, key string, value any) {
	path := filepath.Join(s.Fleet.Home(node), "config", file)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var settings map[string]any
	require.NoError(t, toml.Unmarshal(text, &settings))
	settings[key] = value
	text, err = toml.Marshal(settings)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text, 0o600))
}
