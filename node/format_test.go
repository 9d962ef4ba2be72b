package node_test

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/testing/releases"
	"example.org/changeover/node"
	"example.org/changeover/node/internal/checkedjson"
	"example.org/changeover/node/nodetest"
)

// answers returns the node's own text for each question.
func (p *process) answers(questions []string) map[string]string {
	answers := map[string]string{}
	for _, question := range questions {
		p.await("answer "+question, func() bool {
			request, err := http.NewRequestWithContext(p.t.Context(), http.MethodGet, "http://"+p.rpc+"/"+question, nil)
			require.NoError(p.t, err)
			response, err := http.DefaultClient.Do(request)
			require.NoError(p.t, err)
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			require.NoError(p.t, err)
			answers[question] = string(text)
			return !strings.Contains(string(text), node.ErrCatchingUp.Error())
		})
		require.NotContains(p.t, answers[question], `"error":`, question)
	}
	return answers
}

// questionsUpTo are about all that a chain has done by some height.
func questionsUpTo(t *testing.T, last int64, payments uint64) (questions []string) {
	balance, err := banktypes.NewQueryBalanceRequest(people.Address(0), larkspur.Denom).Marshal()
	require.NoError(t, err)
	for height := int64(1); height <= last; height++ {
		for _, route := range []string{
			"block?", "block_results?", "header?", "commit?", "validators?", "consensus_params?",
			fmt.Sprintf(`abci_query?path="/cosmos.bank.v1beta1.Query/Balance"&data=0x%x&`, balance),
			fmt.Sprintf(`abci_query?path="/store/acc/key"&data=0x01%x&prove=true&`, people.Address(1).Bytes()),
		} {
			if height > 1 || !strings.Contains(route, "prove") { // the SDK proves nothing there
				questions = append(questions, fmt.Sprint(route, "height=", height))
			}
		}
	}
	search := func(query string, values ...any) string {
		return "tx_search?per_page=100&query=" + url.QueryEscape(`"`+fmt.Sprintf(query, values...)+`"`)
	}
	for account := uint64(1); account <= payments; account++ {
		questions = append(questions, fmt.Sprintf("tx?prove=true&hash=0x%x", payment(t, account).Hash()), search("message.sender='%s'", people.Address(account)))
	}
	return append(questions, search("tx.height>=1 AND tx.height<=%d", last), "genesis")
}

// Each kind of node is on each store. Every home's first start on this binary is killed as it begins to migrate.
func TestTheHomesOfEachReleaseOpenWholeAndGoOn(t *testing.T) {
	t.Parallel()
	for _, release := range releases.All {
		t.Run(release.String(), func(t *testing.T) {
			const payments = 8
			nodes := newNetwork(t, 2, 2)
			configure := func(halt int64) {
				for i, p := range nodes {
					store := []node.StoreKind{node.ChunkedStore, node.StockStore, node.StockStore, node.ChunkedStore}[i]
					text, err := toml.Marshal(table{"pruning": "nothing", "halt-height": halt,
						"changeover": table{"store": store, "swarm-port": 0, "fast": nodetest.FastSwitches(i%2 == 0)}})
					require.NoError(t, err)
					require.NoError(t, os.WriteFile(p.path("config", "app.toml"), text, 0o600))
				}
			}
			configure(0)
			for _, p := range nodes {
				p.program, p.config.Consensus.TimeoutCommit = release.Daemon(t), 250*time.Millisecond
			}
			start(nodes...)
			var last int64
			for account := uint64(1); account <= payments; account++ {
				p := nodes[account%4]
				p.submit(payment(t, account))
				last = p.awaitSaved(payment(t, account))
			}
			questions := questionsUpTo(t, last, payments)
			var before []map[string]string
			for _, p := range nodes {
				p.awaitReady(last + 2)
				before = append(before, p.answers(questions))
			}

			nodes[1].stop() // which stalls the chain
			halt := nodes[0].status().Height + 5
			for _, p := range nodes {
				p.kill()
			}
			configure(halt)
			start(nodes...)
			for _, p := range nodes {
				p.awaitLog("halt per configuration")
			}
			configure(0)
			for _, p := range nodes {
				p.kill()
				p.program = ""
			}
			for _, p := range nodes {
				mark := p.path("data", "format.json")
				if release != releases.First && release != releases.Second { // which have this format, and nothing to migrate
					require.FileExists(t, mark)
					continue
				}
				require.NoFileExists(t, mark)
				start(p)
				for deadline := time.Now().Add(patience); !exists(mark); time.Sleep(100 * time.Microsecond) {
					require.True(t, len(p.exited) == 0 && time.Now().Before(deadline), "it never began to migrate")
				}
				p.kill()
			}

			start(nodes...)
			for i, p := range nodes {
				p.awaitReady(halt + 2)
				after := p.answers(questions)
				for _, question := range questions {
					require.JSONEq(t, before[i][question], after[question], "node %d: %s", i, question)
				}
				require.Empty(t, p.logLines("damaged", "state is wrong", "Looking for state"))
				mark := must(checkedjson.ReadFile[table](p.path("data", "format.json")))
				delete(mark, "checksum")
				require.Equal(t, table{"format": 2.0}, mark)
			}
			for i, p := range nodes {
				tx := payment(t, payments+1+uint64(i))
				p.submit(tx)
				p.awaitSaved(tx)
			}
		})
	}
}

func TestNoCommandTouchesAHomeOfANewerFormat(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.useStore(node.StockStore)
	start(p)
	p.awaitReady(3)
	p.trust(p)
	p.stop()
	files := func() map[string]string {
		found := map[string]string{}
		require.NoError(t, filepath.WalkDir(p.config.RootDir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				var text []byte
				text, err = os.ReadFile(path)
				found[path] = string(text)
			}
			return err
		}))
		return found
	}
	for _, mark := range []string{p.path("data", "format.json"), p.path("data", "state.db", "format.json")} { // the second, as from a backup
		present, err := os.ReadFile(mark)
		require.NoError(t, err)
		require.NoError(t, checkedjson.WriteFile(mark, table{"format": 3, "migrating_from": 2}))
		before := files()
		for _, command := range []string{
			"start --minimum-gas-prices=0ulark", "start --check --minimum-gas-prices=0ulark", "join --trust-height=1 --trust-hash=" + p.config.StateSync.TrustHash,
			"export", "rollback", "rollback --hard", "convert-store", "snapshots list", "snapshots export", "comet bootstrap-state",
		} {
			_, said := p.refusal(strings.Fields(command)...)
			require.Contains(t, said, "the home is in a newer format than this binary knows", command)
		}
		require.Equal(t, before, files())
		require.NoError(t, os.WriteFile(mark, present, 0o600))
	}
	start(p)
	p.awaitReady(4)
}
