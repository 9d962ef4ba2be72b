package node_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/node/internal/statesync/swarm"
)

const skipping = "fetching the changes since its state"

// skipsAfter gives a node the chunked store, and has it count so many transactions as far behind.
func (p *process) skipsAfter(txs string) {
	p.keepBlocks = 500
	require.NoError(p.t, os.WriteFile(p.path("config", "app.toml"), []byte("[changeover]\nstore = 'chunked'\nswarm-port = 0\nskip-after-txs = "+txs+"\n"), 0o600))
}

func TestANodeThatStartsFarBehindABusyChainSkipsAheadByChangesets(t *testing.T) {
	nodes := newNetwork(t, 4, 0)
	witness, skipper := nodes[0], nodes[3]
	for _, p := range nodes {
		p.skipsAfter("1")
	}
	start(nodes...)
	payAndKill := func(account uint64, victims ...*process) (height int64) {
		skipper.awaitReady(3)
		for i := range uint64(5) {
			witness.submit(payment(t, account+i))
		}
		height = skipper.awaitSaved(payment(t, account+4))
		for _, p := range victims {
			p.kill()
		}
		return height
	}

	// In a stall its blocks may be needed, and there is nothing to gain.
	height := payAndKill(1, nodes...)
	start(nodes...)
	skipper.awaitReady(height + 2)
	require.Empty(t, skipper.logLines(skipping))

	height = payAndKill(10, skipper)
	witness.awaitReady(height + 30)
	start(skipper)
	skipper.awaitSignature(witness)
	require.NotEmpty(t, skipper.logLines(skipping))
	require.Empty(t, skipper.logLines("Fetching a checkpoint"))
}

// lastGivenFile, in a boaster's home, has the height of the last changeset that it gives.
const lastGivenFile = "last-given"

// A boaster says that it has every changeset and checkpoint, and gives only some changesets.
func init() {
	daemons["boaster"] = nodehooks.Hooks{WrapSwarm: func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if asked, ok := strings.CutPrefix(r.URL.Path, swarm.PathChangesets); ok {
				text, _ := os.ReadFile(filepath.Join(os.Args[slices.Index(os.Args, "--home")+1], lastGivenFile))
				last, _ := strconv.Atoi(string(text))
				first, _ := strconv.Atoi(asked)
				if first > last {
					return
				}
				count := strconv.Itoa(last - first + 1)
				r.Body, r.ContentLength = io.NopCloser(strings.NewReader(count)), int64(len(count))
			}
			if !strings.HasPrefix(r.URL.Path, swarm.PathChunks) {
				honest.ServeHTTP(w, r)
			}
		})
	}}
}

func TestANodeKeepsItsBlocksUnlessChangesetsBringItToTheTip(t *testing.T) {
	for name, c := range map[string]struct {
		given  int64
		killed bool
	}{
		"none come":                   {},
		"some come":                   {given: 25},
		"some come, and it is killed": {given: 25, killed: true},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			boaster, skipper := nodes[0], nodes[1]
			boaster.kind, boaster.config.Consensus.TimeoutCommit = "boaster", 150*time.Millisecond
			skipper.keepBlocks = 1000 // any more would be history, and it would not skip
			for _, p := range nodes {
				settings := "pruning = 'custom'\npruning-keep-recent = '2'\npruning-interval = '10'\n" +
					"[changeover]\nstore = 'chunked'\nswarm-port = 0\ncheckpoint-interval = 10\nskip-after-txs = 1\n"
				require.NoError(t, os.WriteFile(p.path("config", "app.toml"), []byte(settings), 0o600))
			}
			start(nodes...)
			skipper.await("have a block to trust", func() bool {
				_, err := os.Stat(skipper.path("config", "trust_anchor.json"))
				return err == nil
			})
			skipper.awaitReady(3)
			for i := range uint64(5) {
				boaster.submit(payment(t, 1+i))
			}
			height := skipper.awaitSaved(payment(t, 5))
			skipper.kill()
			if c.given > 0 {
				require.NoError(t, os.WriteFile(boaster.path(lastGivenFile), fmt.Append(nil, height+c.given), 0o600))
			}
			boaster.awaitReady(height + 60)

			start(skipper)
			skipper.awaitLog("Replayed changesets")
			require.Equal(t, c.given == 0, strings.Contains(skipper.logLines("Replayed changesets"), "blocks=0 "))
			if c.killed {
				skipper.kill()
				require.NoError(t, os.Remove(boaster.path(lastGivenFile)))
				start(skipper)
			}
			skipper.await("follow the chain", func() bool {
				require.NoDirExists(t, skipper.path("data", "set-aside"))
				return skipper.status().Stage == nodestatus.Ready
			})
			skipper.awaitReady(height + 60)
			saved, err := skipper.Tx(t.Context(), payment(t, 5).Hash(), true)
			require.NoError(t, err)
			require.Equal(t, height, saved.Height)
			for _, h := range []int64{1, height + 10} {
				_, err = skipper.BlockResults(t.Context(), &h)
				require.NoError(t, err)
			}
		})
	}
}

// An operator halts a node to export or to back up the state of one height, or to change its binary there.
func TestANodeDoesNotSkipPastItsHalt(t *testing.T) {
	for name, leftBehind := range map[string]bool{"far behind": false, "left behind": true} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			validator, sleeper := nodes[0], nodes[1]
			for _, p := range nodes {
				p.skipsAfter("1")
			}
			if leftBehind {
				validator.keepBlocks = 1
				sleeper.skipsAfter("0")
			}
			start(nodes...)
			sleeper.awaitReady(3)
			sleeper.awaitAnchor()
			for account := range uint64(5) {
				validator.submit(payment(t, 1+account))
			}
			sleeper.awaitSaved(payment(t, 5))
			sleeper.kill()
			halt := validator.status().Height + 5
			validator.await("go on", func() bool {
				status, err := validator.Status(t.Context())
				return err == nil && status.SyncInfo.LatestBlockHeight > halt+30 && (!leftBehind || status.SyncInfo.EarliestBlockHeight > halt)
			})

			settings, err := os.ReadFile(sleeper.path("config", "app.toml"))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(sleeper.path("config", "app.toml"), fmt.Appendf(nil, "halt-height = %d\n%s", halt, settings), 0o600))
			start(sleeper)
			const halted, waits = "halt per configuration", "remove that setting"
			sleeper.await("stop", func() bool { return sleeper.logLines(halted, waits) != "" || len(sleeper.exited) > 0 })
			if leftBehind {
				require.NotEmpty(t, sleeper.logLines(waits))
			} else {
				require.NotEmpty(t, sleeper.logLines(halted))
				require.Empty(t, sleeper.logLines(skipping))
			}
		})
	}
}
