package node_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/module/listing"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/textfile/textfiletest"
	"example.org/changeover/node/internal/configfile"
)

// refusal runs a command that is to fail, and returns its two outputs.
func (p *process) refusal(arguments ...string) (stdout, stderr string) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, os.Args[0], append(arguments, "--home", p.config.RootDir)...)
	var out, errs bytes.Buffer
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), daemonVariable+"="+p.kind), &out, &errs
	require.Error(p.t, cmd.Run(), "%s", arguments)
	require.Equal(p.t, 1, cmd.ProcessState.ExitCode(), "%s: %s%s", arguments, &out, &errs)
	return out.String(), errs.String()
}

func TestANodeWithNoStateRefusesAtOnceWhatCometBFTWould(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(3)
	joiner.trust(validator)
	joiner.writeConfig()
	before, err := os.ReadFile(joiner.path("config", "config.toml"))
	require.NoError(t, err)

	trust := joiner.config.StateSync
	for _, command := range [][]string{{"start"}, {"join", fmt.Sprint("--trust-height=", trust.TrustHeight), "--trust-hash", trust.TrustHash}} {
		for flag, cause := range map[string]string{
			"--moniker=Oak 🌳":               "moniker: it must be ASCII",
			"--p2p.persistent_peers=nobody": "persistent_peers",
			"--p2p.laddr=" + joiner.rpc:     "has that port too",
		} {
			_, said := joiner.refusal(append(command, flag, "--minimum-gas-prices=0ulark", "--grpc.address", joiner.grpc)...)
			require.Contains(t, said, cause)
		}
	}
	after, err := os.ReadFile(joiner.path("config", "config.toml"))
	require.NoError(t, err)
	require.Equal(t, string(before), string(after))
	require.NoDirExists(t, joiner.path("data", "blockstore.db"))
}

func TestJoinTakesLooseListsAndKeepsTheOperatorsFile(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(3)
	block, err := validator.Header(t.Context(), nil)
	require.NoError(t, err)
	joiner.config.P2P.PersistentPeers, joiner.config.StateSync.RPCServers = "", nil
	joiner.writeConfig()
	path := joiner.path("config", "config.toml")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	const comment, moniker = "# Ask before changing this.\n", `The "Oak" \ Co`
	require.NoError(t, os.WriteFile(path, append([]byte(comment), text...), 0o600))

	peer := fmt.Sprintf("%s@%s", validator.id, validator.config.P2P.ListenAddress)
	absent := newProcess(t)
	other := fmt.Sprintf("%s@%s", absent.id, absent.config.P2P.ListenAddress)
	joiner.launch(exec.Command(os.Args[0], "join", "--home", joiner.config.RootDir, "--log_no_color", "--grpc.address", joiner.grpc, "--minimum-gas-prices=0ulark",
		"--moniker", moniker, "--chain-rpc", validator.rpc+", ", "--peers", peer+", "+other+",",
		"--chain-rpc", "\nhttp://me:pass,word@"+strings.TrimPrefix(validator.rpc, "tcp://"),
		fmt.Sprint("--trust-height=", block.Header.Height), "--trust-hash", block.Header.Hash().String()))
	joiner.await("be ready", func() bool { return joiner.status().Stage == nodestatus.Ready })

	saved, err := configfile.Read(path)
	require.NoError(t, err)
	require.Equal(t, []any{moniker, peer + "," + other, true}, []any{saved["moniker"], saved["p2p.persistent_peers"], saved["statesync.enable"]})
	require.Contains(t, saved["statesync.rpc_servers"], ",http://me:pass%2Cword@")
	text, err = os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(string(text), comment))
}

func TestABadKeyFileGetsOneErrorAndNoListing(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.writeConfig()
	good, err := os.ReadFile(p.config.PrivValidatorKeyFile())
	require.NoError(t, err)
	seed := base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{7}, 32))
	for content, cause := range map[string]string{
		"":                "it is empty",
		string(good[:40]): "priv_validator_key.json: ",
		strings.Replace(string(good), `"priv_key"`, `"other"`, 1):                      "it has no priv_key",
		`{"priv_key": {"type": "tendermint/PrivKeyEd25519", "value": "` + seed + `"}}`: "has 32 bytes",
	} {
		require.NoError(t, os.WriteFile(p.config.PrivValidatorKeyFile(), []byte(content), 0o600))
		for _, command := range [][]string{{"listing", "--chain-id", "larkspur-1", "--name", "Oak"}, {"start", "--minimum-gas-prices=0ulark"}} {
			published, said := p.refusal(command...)
			require.Empty(t, published)
			require.Contains(t, said, cause)
			require.NotContains(t, said, seed)
		}
	}
}

func TestAValidatorSignsHoweverItsFilesWereSaved(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.writeConfig()
	list := func() *listing.Listing {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "listing", "--home", p.config.RootDir, "--chain-id", "larkspur-1", "--name", "Oak 🌳 ", "--peer", "tcp://oak.example:26656")
		var complaints bytes.Buffer
		cmd.Env, cmd.Stderr = append(os.Environ(), daemonVariable+"="+p.kind), &complaints
		text, err := cmd.Output()
		require.NoError(t, err, "%s", &complaints)
		entry, err := listing.Read(bytes.NewReader(text), "larkspur-1")
		require.NoError(t, err)
		entry.Proof = listing.Proof{}
		return entry
	}
	clean := list()
	require.Equal(t, []string{"Oak 🌳", fmt.Sprint(p.id, "@oak.example:26656")}, []string{clean.Name, clean.Peer})

	ways := map[string]map[string]string{}
	for _, name := range []string{"config.toml", "app.toml", "client.toml", "node_key.json", "priv_validator_key.json"} {
		text, err := os.ReadFile(p.path("config", name))
		require.NoError(t, err)
		ways[name] = textfiletest.Ways(string(text))
	}
	save := func(way string) {
		for name, saved := range ways {
			require.NoError(t, os.WriteFile(p.path("config", name), []byte(saved[way]), 0o600))
		}
	}
	save("marked")
	require.Equal(t, clean, list())
	save("UTF-16LE")
	p.launch(exec.Command(os.Args[0], "start", "--home", p.config.RootDir, "--log_no_color", "--grpc.address", p.grpc, "--minimum-gas-prices=0ulark"))
	p.awaitReady(3)
	key, err := os.ReadFile(p.config.PrivValidatorKeyFile())
	require.NoError(t, err)
	require.Equal(t, ways["priv_validator_key.json"]["UTF-16LE"], string(key))
}
