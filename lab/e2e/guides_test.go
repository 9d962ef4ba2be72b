//go:build e2e && slow

package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/machine"
)

const (
	guidesDir      = "../../docs/guides"
	practiceScript = "../../examples/practice/practice.sh"
)

// The steps are those of docs/guides/practice.md, and every command that changes anything is read from the guides.
func TestTheGuidesLeadThroughAChangeover(t *testing.T) {
	t.Parallel()
	all := readGuides(t)
	stories := map[string]func(*testing.T, guides, *practice){"provider": toAProvider, "follow": toFollowAChain, "linked": toAListWithLinks, "alone": toAListAlone, "stock": toAListOnStockNodes}
	stories["stock-afterwards"], stories["expiring"] = afterwardsOnStockNodes, afterwardsWithALink
	var told atomic.Int32
	t.Cleanup(func() {
		if int(told.Load()) == len(stories) {
			require.Empty(t, all.untaken(), "these were not run")
		}
	})
	for network, story := range stories {
		t.Run(network, func(t *testing.T) {
			t.Parallel()
			story(t, guides{t, all.commands, all.taken}, startPractice(t, strings.TrimSuffix(network, "-afterwards")))
			told.Add(1)
		})
	}
}

func toAProvider(t *testing.T, guides guides, p *practice) {
	olds, news := []string{"old1", "old2", "old3"}, []string{"new1", "new2", "new3"}

	p.startView(guides, "With a provider")
	p.do(guides.take("chain-team.md", "1. Check"), "team")
	p.announce("CONSUMER", p.do(guides.take("chain-team.md", "2. Register with the provider"), "team"))
	p.do(guides.take("new-validator.md", "1. Make a key, and opt in"), news...)
	p.do(guides.take("courier.md", "1. Configure"), "courier")
	p.do(guides.take("courier.md", "With a provider"), "courier")
	p.leaveRunning(guides.take("courier.md", "2. Run"), "courier")
	p.announce("PROPOSAL", p.do(guides.take("chain-team.md", "3. Propose"), "team"))
	p.do(guides.take("old-validator.md", "1. Read, and vote"), olds...)
	p.makeMistakes() // while the vote lasts
	p.await("the plan", func(s *overview.Picture) bool { return s.Phase == handoff.Planned })
	p.do(guides.take("chain-team.md", "4. Launch"), "team")

	join := guides.take("new-validator.md", "2. Join")
	p.leaveRunning(join, "new1", "new2")
	p.await("two of three to be ready", func(s *overview.Picture) bool {
		return s.Phase == handoff.AwaitingReadiness && slices.Equal(names(s.New.Those(overview.Missing)), []string{"new3"})
	})
	p.do(`grep -q MsgCreateValidator .larkspur/config/genesis.json`, "new1") // the chain's file, and not init's
	p.do(guides.take("new-validator.md", "3. See that the chain hears from you"), "new1", "new2")
	require.Contains(t, p.do(guides.take("old-validator.md", "2. Stay"), "old1"), "Not yet")
	require.Contains(t, p.do(guides.take("waiting.md", "When it waits or stalls"), "team"), "Not ready: new3")

	p.leaveRunning(join, "new3")
	p.do(guides.take("old-validator.md", "3. Leave"), olds...)
	p.script(append([]string{"down", p.dir}, olds...)...)
	left := p.await("the links to follow", func(s *overview.Picture) bool {
		return len(s.Links) == 2 && s.Links[0].State == overview.Following && s.Links[1].State == overview.Following
	})
	require.Equal(t, handoff.Switched, left.Phase)
	require.ElementsMatch(t, news, names(left.Signing().Validators))
	p.requireShown(1, news...)

	p.do(guides.take("practice.md", "Send a packet across"), "relayer2")
	require.Contains(t, p.do(guides.take("chain-team.md", "5. Watch"), "team"), "switched")
	p.do(guides.take("chain-team.md", "6. Afterwards"), "team")
	p.do(guides.take("courier.md", "3. Check the links"), "courier")
	require.Contains(t, p.do(guides.take("delivering-the-header.md", "Find those links, before the vote"), "courier"), "✓ A courier may update")
	p.do("TRUSTED=2\n"+guides.take("delivering-the-header.md", "Export the header")+"jq -e '.updates[0].header' handoff.json", "team")
	p.tryRecovery(guides)
}

// makeMistakes gives larkspurd's own commands wrong addresses, files, flags and keys.
func (p *practice) makeMistakes() {
	const (
		join    = `larkspurd join --home "$(mktemp -dp .)" --wait 1ms `
		byHub   = ` --provider-rpc $PROVIDER_RPC --provider-client 07-tendermint-0`
		byHash  = ` --trust-height 2 --trust-hash $(printf %064d 0)`
		cancel  = `larkspurd tx changeover cancel --title t --summary s --yes `
		nowhere = `http://127.0.0.1:1`
	)
	var group errgroup.Group
	group.SetLimit(4)
	for command, said := range map[string]string{
		join + `--chain-rpc $CHAIN_RPC`:           `name one thing to trust`,
		join + `--nope`:                           `unknown flag.*see .larkspurd join --help`,
		join + byHub:                              `name an RPC server of the chain with --chain-rpc`,
		join + `--trust-height 2 --trust-hash zz`: `64 hexadecimal digits`,
		join + `--provider-rpc $PROVIDER_RPC --provider-client 7`:                                        `an id such as 07-tendermint-7`,
		join + `--peers x --chain-rpc $CHAIN_RPC` + byHub:                                                `write each as id@host:port`,
		join + `--chain-rpc ` + nowhere + byHub:                                                          `refused.*see that --chain-rpc is`,
		join + `--chain-rpc $LINK_RPC` + byHub:                                                           `follows larkspur-1.*sorrel-1.*see that`,
		join + `--chain-rpc $CHAIN_RPC` + byHash:                                                         `block 2 has another hash: give --trust-height`,
		join + `--chain-rpc $CHAIN_RPC --provider-rpc $PROVIDER_RPC --provider-client 07-tendermint-9`:   `not found.*see that --provider-rpc is`,
		join + `--chain-rpc $CHAIN_RPC --provider-rpc ` + nowhere + ` --provider-client 07-tendermint-0`: `refused.*see that --provider-rpc is`,

		`larkspurd convert-store`: `no state in stock IAVL: name the --home`,

		`larkspurd query changeover status --node ` + nowhere:    `refused.*give --node the RPC address`,
		`larkspurd query changeover status --node $PROVIDER_RPC`: `give --node a node of this chain`,
		`larkspurd query changeover validator-status`:            `see .larkspurd query changeover validator-status --help`,
		`larkspurd query changeover validator-status me`:         `comet show-address`,

		`larkspurd tx changeover plan absent.json`:                            `no such file.*name a file such as`,
		`larkspurd tx changeover plan plan.json`:                              `is not a plan.*tx gov submit-proposal`,
		cancel + `--from nobody`:                                              `key not found.*larkspurd keys list`,
		cancel + `--from proposer --deposit 1ulark`:                           `give --deposit`,
		cancel + `--from proposer --deposit 10000000ulark --chain-id wrong`:   `give --chain-id`,
		`larkspurd keys add poor > /dev/null 2>&1; ` + cancel + `--from poor`: `fund that account`,
	} {
		group.Go(func() error {
			output, err := p.shell(command, "team").CombinedOutput()
			if err == nil || p.ctx.Err() != nil || !regexp.MustCompile(`(?s)larkspurd: .*`+said).Match(output) {
				p.t.Errorf("%s\nshould fail and say %q, but ended with %v:\n%s", command, said, err, output)
			}
			return nil
		})
	}
	_ = group.Wait()
	p.do(`test -z "$(find tmp.* -name genesis.json)"`, "team") // which the corrected command would trip on
}

// guides holds the sh blocks, by file and heading.
type guides struct {
	t        *testing.T
	commands map[[2]string]string
	taken    *sync.Map
}

func readGuides(t *testing.T) guides {
	g := guides{t, map[[2]string]string{}, &sync.Map{}}
	files, err := os.ReadDir(guidesDir)
	require.NoError(t, err)
	for _, file := range files {
		text, err := os.ReadFile(filepath.Join(guidesDir, file.Name()))
		require.NoError(t, err)
		var heading, fence string
		for line := range strings.Lines(string(text)) {
			switch {
			case strings.HasPrefix(line, "```") && fence == "":
				fence = strings.TrimSpace(line)
			case strings.HasPrefix(line, "```"):
				fence = ""
			case fence == "```sh":
				g.commands[[2]string{file.Name(), heading}] += line
			case fence == "" && strings.HasPrefix(line, "#"):
				heading = strings.Trim(line, "# \n")
			}
		}
	}
	return g
}

func (g guides) take(file, heading string) string {
	g.t.Helper()
	key := [2]string{file, heading}
	commands := g.commands[key]
	require.NotEmpty(g.t, commands, "%s has no commands under %q", file, heading)
	g.taken.Store(key, true)
	return commands
}

func (g guides) untaken() [][2]string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(g.commands)), func(key [2]string) bool {
		_, taken := g.taken.Load(key)
		return taken || slices.Contains(incumbentsSteps, key)
	})
}

// practice is the practice network. Its context ends if something that should keep running does not.
type practice struct {
	t    *testing.T
	ctx  context.Context
	fail context.CancelCauseFunc
	dir  string
	env  []string
	// chains are the flags by which the tools find every chain.
	chains string
	// running has the process group that each machine was last left with.
	running map[string]int
	// prelude comes before the commands that do runs.
	prelude string
}

func startPractice(t *testing.T, network string, env ...string) *practice {
	addresses := leaseAddresses(t)
	p := &practice{t: t, dir: filepath.Join(outDir(t), "practice"), chains: "--node $CHAIN_RPC $LINKS", running: map[string]int{}}
	if network == "provider" || network == "follow" {
		p.chains += " --provider $PROVIDER_RPC"
	}
	p.env = append(slices.Concat(os.Environ(), env), "PRACTICE_NET="+addresses)
	limited, release := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(release)
	p.ctx, p.fail = context.WithCancelCause(limited)
	t.Cleanup(func() { p.script("down", p.dir) })
	p.script("up", p.dir, network)
	return p
}

// leaseAddresses returns loopback addresses on which a network can use the usual ports. No other test holds their lease,
// and no node is left on them by one that was interrupted.
func leaseAddresses(t *testing.T) (prefix string) {
	for {
		lease, err := machine.LeasePorts("127.0.0.1", 1)
		require.NoError(t, err)
		t.Cleanup(lease.Release)
		prefix = fmt.Sprint("127.77.", lease.First/256)
		for host := 1; host < 255 && err == nil; host++ {
			err = machine.CheckPorts(fmt.Sprint(prefix, ".", host), 26656, 2)
		}
		if err == nil {
			return prefix
		}
	}
}

func (p *practice) script(args ...string) {
	p.t.Helper()
	cmd := exec.Command(practiceScript, args...)
	cmd.Env = p.env
	output, err := cmd.CombinedOutput()
	require.NoError(p.t, err, "%s", output)
}

// shell is a terminal on a machine, which ends at the first command that fails.
func (p *practice) shell(commands, name string) *exec.Cmd {
	cmd := exec.CommandContext(p.ctx, "bash", "-euo", "pipefail", "-c", "source \"$0\"\n"+commands, filepath.Join(p.dir, name, "env"))
	cmd.Env, cmd.SysProcAttr = p.env, &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

// do runs commands on some machines at once, and returns what the first of them printed.
func (p *practice) do(commands string, machines ...string) string {
	p.t.Helper()
	var group errgroup.Group
	outputs := make([][]byte, len(machines))
	for i, name := range machines {
		group.Go(func() (err error) {
			outputs[i], err = p.shell(daemonFunction+p.prelude+commands, name).CombinedOutput()
			return err
		})
	}
	err := group.Wait()
	p.t.Logf("%s on %v:\n%s\n%s", time.Now().Format(time.TimeOnly), machines, commands, bytes.Join(outputs, nil))
	require.NoError(p.t, context.Cause(p.ctx))
	require.NoError(p.t, err)
	return string(outputs[0])
}

func (p *practice) leaveRunning(commands string, machines ...string) {
	p.t.Helper()
	for _, name := range machines {
		log, err := os.Create(filepath.Join(p.dir, name, "terminal.log"))
		require.NoError(p.t, err)
		cmd, ended := p.shell(commands, name), make(chan struct{})
		cmd.Stdout, cmd.Stderr = log, log
		require.NoError(p.t, cmd.Start())
		p.running[name] = cmd.Process.Pid
		go func() {
			defer close(ended)
			p.fail(fmt.Errorf("what %s was to keep running has ended: %w", name, cmd.Wait()))
			_ = log.Close()
		}()
		p.t.Cleanup(func() { <-ended })
	}
}

// announce tells every machine the id that the team has printed.
func (p *practice) announce(variable, printed string) {
	p.t.Helper()
	id := regexp.MustCompile(`id is (\d+)`).FindStringSubmatch(printed)
	require.NotNil(p.t, id)
	p.env = append(slices.Clone(p.env), variable+"="+id[1])
}

func (p *practice) await(what string, wanted func(*overview.Picture) bool) *overview.Picture {
	p.t.Helper()
	for {
		var picture overview.Picture
		text, err := p.shell("changeover status --json "+p.chains, "team").Output()
		if err == nil && json.Unmarshal(text, &picture) == nil && wanted(&picture) {
			return &picture
		}
		require.True(p.t, wait.Sleep(p.ctx, 500*time.Millisecond), "waiting for %s: %v\n%s", what, context.Cause(p.ctx), text)
	}
}
