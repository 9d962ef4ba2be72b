package node_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/node/internal/signer"
)

// carryOnInACopy leaves a stopped node's home untouched, as a snapshot of its disk would bring it back. It returns the way there, which is by a reboot.
func (p *process) carryOnInACopy() (restore func()) {
	snapshot, copied := p.config.RootDir, p.t.TempDir()
	require.NoError(p.t, os.CopyFS(copied, os.DirFS(snapshot)))
	p.config.SetRoot(copied)
	// This life stands for the disk's own, so nothing may show that it is in a copy.
	require.NoError(p.t, os.Remove(p.config.NodeKeyFile()))
	require.NoError(p.t, os.Link(filepath.Join(snapshot, p.config.NodeKey), p.config.NodeKeyFile()))
	p.rewrite("config/last_signatures.json", `(?s)\n.*`, "")
	p.rewrite("config/signing_lock.json", `born [0-9.]+`, "")
	p.rewrite("data/signing_lock.json", `born [0-9.]+`, "")
	return func() {
		p.config.SetRoot(snapshot)
		p.reboot()
	}
}

// rewrite does nothing if the home has no such file.
func (p *process) rewrite(file, pattern, with string) {
	if content, err := os.ReadFile(p.path(file)); !errors.Is(err, fs.ErrNotExist) {
		require.NoError(p.t, err)
		content = regexp.MustCompile(`,"checksum":"\w+"`).ReplaceAll(content, nil) // or the change would count as damage
		require.NoError(p.t, os.WriteFile(p.path(file), regexp.MustCompile(pattern).ReplaceAll(content, []byte(with)), 0o600))
	}
}

// stayAway stands in for waiting: the stopped node's disk then says that it last ran so long ago.
func (p *process) stayAway(d time.Duration) {
	p.rewrite("data/signing_presence.json", `"time":"[^"]*"`, fmt.Sprintf(`"time":%q`, time.Now().Add(-d).Format(time.RFC3339)))
}

// reboot has a stopped node find nothing of its own in the machine's memory.
func (p *process) reboot() {
	var presence struct{ Memo string }
	encoded, err := os.ReadFile(p.path("data/signing_presence.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return // it runs no guard
	}
	require.NoError(p.t, errors.Join(err, json.Unmarshal(encoded, &presence)))
	memos, err := filepath.Glob(fmt.Sprintf("/dev/shm/changeover-signing-%.8x-*", sha256.Sum256([]byte(presence.Memo))))
	require.NoError(p.t, err)
	for _, memo := range memos {
		require.NoError(p.t, os.Remove(memo))
	}
}

func (p *process) listOnly(peers ...*process) {
	p.config.P2P.PersistentPeers = ""
	for _, peer := range peers {
		if peer != p {
			p.config.P2P.PersistentPeers += fmt.Sprintf("%s@%s,", peer.id, peer.config.P2P.ListenAddress)
		}
	}
}

func (p *process) lastSignBytes() []byte {
	return privval.LoadFilePV(p.config.PrivValidatorKeyFile(), p.config.PrivValidatorStateFile()).LastSignState.SignBytes
}

// slowServer answers as a node does, and later than validators take to find their quorum.
func slowServer(p *process) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.rpc})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(2500 * time.Millisecond)
		proxy.ServeHTTP(w, r)
	}))
	p.t.Cleanup(server.Close)
	return server.URL
}

// restoreApart takes snapshots of some nodes, lets the chain go on for nine blocks, and then restores them with only each other as
// peers. The others stay up to date, and are their RPC servers. It returns what each restored key had last signed.
func restoreApart(restored, others []*process) (signed [][]byte) {
	witness := others[len(others)-1]
	start(append(others[:len(others):len(others)], restored...)...)
	for _, p := range restored {
		p.await("have some blocks", func() bool {
			status, err := p.Status(p.t.Context())
			return err == nil && status.SyncInfo.LatestBlockHeight > 3
		})
	}
	for _, p := range restored {
		p.kill()
	}
	var restores []func()
	for _, p := range restored {
		restores = append(restores, p.carryOnInACopy())
	}
	left := witness.status().Height
	start(restored...)
	witness.awaitReady(left + 9)
	restored[0].awaitSignature(witness)
	for i, p := range restored {
		p.kill()
		restores[i]()
	}
	for _, p := range others {
		p.kill()
		p.listOnly(others...)
	}
	start(others...)
	witness.await("serve its blocks", func() bool { _, err := witness.Commit(witness.t.Context(), new(left)); return err == nil })
	slow := slowServer(witness)
	for _, p := range restored {
		p.listOnly(restored...)
		p.config.StateSync.RPCServers = []string{slow, slow}
		signed = append(signed, p.lastSignBytes())
	}
	return signed
}

// requireToWithhold waits until a restored validator says why it signs nothing, or has signed.
func (p *process) requireToWithhold(signed []byte) {
	p.t.Helper()
	const reason = "proven to have decided this height"
	p.await("withhold or sign", func() bool { return p.logLines(reason) != "" || string(p.lastSignBytes()) != string(signed) })
	require.Equal(p.t, signed, p.lastSignBytes(), "it signed at a height that the chain had passed")
}

func TestASetRestoredFromSnapshotsSignsNothingWhileItsServersAreAhead(t *testing.T) {
	nodes := newNetwork(t, 4, 1)
	validators := nodes[:4]
	signed := restoreApart(validators, nodes[4:])
	start(validators...)
	for i, p := range validators {
		p.requireToWithhold(signed[i])
	}
	time.Sleep(6 * time.Second) // longer than a quorum listens
	for i, p := range validators {
		p.requireToWithhold(signed[i])
		require.Equal(t, "catching_up", p.status().Signing.Cause)
	}
}

func TestAValidatorRestoredWithItsStockSentrySignsNothingWhileItsServersAreAhead(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, sentry := nodes[0], nodes[1]
	sentry.kind = stockDaemon
	signed := restoreApart(nodes[:2], nodes[2:])
	start(validator, sentry)
	validator.requireToWithhold(signed[0])
	time.Sleep(8 * time.Second) // longer than it listens behind a stock node
	validator.requireToWithhold(signed[0])
}

func TestASetResumesThoughAServerNeverAnswersOrNoneIsListed(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	nodes[0].config.StateSync.RPCServers = []string{"http://" + silent.Addr().String(), "http://" + nodes[1].rpc}
	nodes[1].config.StateSync.RPCServers = nil
	for range 2 {
		start(nodes...)
		nodes[0].awaitReady(1)
		nodes[0].awaitSignature(nodes[0])
		nodes[0].kill()
		nodes[1].kill()
	}
}

// restoreHalf stops one of four validators, and takes snapshots of two. They go on with the fourth, which then goes down for good.
// The two are restored, and start with the first. All three are each other's servers. Each of the lies is a further server's edit of the first's answers.
func restoreHalf(t *testing.T, age time.Duration, reboot bool, reason string, lies ...func(method string, answer []byte) []byte) {
	t.Helper()
	nodes := newNetwork(t, 4, 0)
	stopped, restored, gone := nodes[0], nodes[1:3], nodes[3]
	for _, p := range nodes {
		p.config.StateSync.RPCServers = []string{"http://" + stopped.rpc, "http://" + restored[0].rpc, "http://" + gone.rpc}
		for _, lie := range lies {
			p.config.StateSync.RPCServers = append(p.config.StateSync.RPCServers, frontOf(t, func(string, int64) *process { return stopped }, lie))
		}
	}
	start(nodes...)
	for _, p := range nodes {
		p.awaitReady(12)
	}
	// With no quorum, those that run come to rest at one height.
	gone.kill()
	restored[1].kill()
	time.Sleep(time.Second)
	stopped.kill()
	restored[0].kill()
	snapshots := []string{restored[0].config.RootDir, restored[1].config.RootDir}
	restored[0].carryOnInACopy()
	restored[1].carryOnInACopy()
	start(nodes[1:]...)
	gone.awaitReady(1)
	restored[0].awaitSignature(gone)
	gone.kill()
	var signed [][]byte
	for i, p := range restored {
		p.kill()
		if p.config.SetRoot(snapshots[i]); reboot {
			p.reboot()
		}
		p.stayAway(age)
		signed = append(signed, p.lastSignBytes())
	}

	start(nodes[:3]...)
	for i, p := range restored {
		p.await("withhold or sign", func() bool {
			return strings.Contains(p.status().Signing.Reason, reason) || string(p.lastSignBytes()) != string(signed[i])
		})
	}
	time.Sleep(6 * time.Second) // longer than a quorum listens
	for i, p := range restored {
		require.Equal(t, signed[i], p.lastSignBytes(), "it signed at a height that the chain had passed")
	}
}

func TestValidatorsRestoredFromSnapshotsOfTenMinutesAgoSignNothing(t *testing.T) {
	restoreHalf(t, 10*time.Minute, true, "may have been restored")
}

// The server has no key, and says only that it hears a third of the power wait.
func TestNoServersWordFreesValidatorsThatWereRestoredFromOldSnapshots(t *testing.T) {
	restoreHalf(t, 10*time.Minute, true, "may have been restored", func(_ string, answer []byte) []byte {
		return regexp.MustCompile(`"stalled":\s*false`).ReplaceAll(answer, []byte(`"stalled":true`))
	})
}

func TestValidatorsRestoredOnMachinesThatKeptRunningSignNothing(t *testing.T) {
	restoreHalf(t, 0, false, "catching up: this key signed at")
}

func TestValidatorsRestoredFromSnapshotsOfAMomentAgoSignNothing(t *testing.T) {
	if knownbug.Open(t, "K7", "it signed at a height that the chain had passed") {
		return
	}
	restoreHalf(t, 0, true, "may have been restored")
}

func TestAfterALongAbsenceASetResumesIfAThirdStayedOrIsOverridden(t *testing.T) {
	nodes := newNetwork(t, 3, 0)
	comeBack := func(away ...*process) {
		for _, p := range away {
			p.kill()
			p.stayAway(10 * time.Minute)
		}
		start(away...)
	}
	for _, p := range nodes {
		p.config.StateSync.RPCServers = nil
	}
	first := nodes[0]
	start(nodes...)
	first.awaitReady(12)
	comeBack(nodes[1:]...)
	first.awaitSignature(first)

	comeBack(nodes...)
	for _, p := range nodes {
		p.await("wait for its operator", func() bool { return p.status().Signing.Cause == "long_absence" })
	}
	first.await("log the command", func() bool {
		return first.logLines("unsafe-override-signing-guard "+first.status().Signing.Override) != ""
	})
	require.NoError(t, signer.Override(t.Context(), first.config, first.status().Signing.Override))
	first.awaitSignature(first)
}

func TestASetResumesAfterALongOutageIfItsMachinesKeptRunning(t *testing.T) {
	if knownbug.Open(t, "G67", "it waits for its operator") {
		return
	}
	nodes := newNetwork(t, 2, 0)
	start(nodes...)
	nodes[0].awaitReady(5)
	for _, p := range nodes {
		p.kill()
		p.stayAway(12 * time.Hour)
	}
	start(nodes...)
	nodes[0].await("sign, or wait for its operator", func() bool {
		signing := nodes[0].status().Signing
		require.NotEqual(t, "long_absence", signing.Cause, "it waits for its operator")
		return strings.Count(nodes[0].logLines("safe to sign"), "safe to sign") > 1
	})
	nodes[0].awaitReady(1)
	nodes[0].awaitSignature(nodes[0])
}
