package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/exchange"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/relayer"
	"example.org/changeover/lab/rehearsal/scenario"
)

// binaries are the paths of the programs that a rehearsal runs.
type binaries struct{ tool, lab, chain, rogue, stock, hub, link, hermes string }

func findBinaries(options Options, s scenario.Scenario) (_ binaries, err error) {
	var missing []error
	findIn := func(dir, name string) string {
		path, err := filepath.Abs(filepath.Join(dir, name))
		if err == nil {
			path, err = exec.LookPath(path)
		}
		if err != nil {
			missing = append(missing, fmt.Errorf("%s is not in %s: run `make build`", name, dir))
		}
		return path
	}
	find := func(daemon string) string { return findIn(cmp.Or(options.DaemonDir, options.BinDir), daemon) }
	found := binaries{
		tool: findIn(options.BinDir, "changeover"), lab: findIn(options.BinDir, "changeover-lab"),
		chain: find("larkspurd"), hub: find("interchain-security-pd"), link: find("linkd"),
	}
	if s.Uses(rogueVerbs...) {
		found.rogue = find("larkspurd-rogue")
	}
	if s.Chain.StockSentries {
		found.stock = find("larkspurd-stock")
	}
	if slices.ContainsFunc(s.Relayers, func(g scenario.RelayerGroup) bool { return g.Style == scenario.Hermes }) {
		found.hermes, err = relayer.FindHermes()
		missing = append(missing, err)
	}
	return found, errors.Join(missing...)
}

// claimFolder refuses a folder that another run has used: the two records would mix.
// A machine that has been down may come back to the same run, and its nodes to their disks.
func (n *Network) claimFolder(ctx context.Context) error {
	if !exists(record.Dir(n.out)) && !exists(n.path("homes")) {
		return nil
	}
	if n.first() || !n.partOfThisRun(ctx) {
		return fmt.Errorf("%s holds an earlier rehearsal: remove it, or name another folder", n.out)
	}
	n.returning = true
	if !exists(record.Dir(n.out)) {
		return nil
	}
	// The first host has all of it but the last moment, and a loss of power may have torn the rest.
	return os.Rename(record.Dir(n.out), fmt.Sprint(record.Dir(n.out), "-until-", time.Now().Unix()))
}

func (n *Network) partOfThisRun(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var founded time.Time
	return exchange.Peek(ctx, n.Layout.Exchange, string(chainsFounded), &founded) == nil && exists(n.foundingMark(founded))
}

// foundingMark is an empty file, since a name outlasts a loss of power better than contents do.
func (n *Network) foundingMark(founded time.Time) string {
	return n.path("homes", fmt.Sprint("founded-", founded.UnixNano()))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// memoryShare is the heap at which each of the chain's nodes collects garbage sooner, so that
// together they do not push the machine into paging. It is never so low that they would do little else.
func (n *Network) memoryShare(node *layout.Process) int64 {
	const forTheChain = 0.6 // the rest is for the other processes, and the disk's cache
	least := 450e6          // twice what a node keeps alive under a light load
	if node.StockStore {
		least = 650e6
	}
	share := min(n.freeMemory, n.host.Has.MemoryBytes) * forTheChain / float64(max(1, len(n.own(n.Layout.Chain.Nodes))))
	return int64(max(share, least+layout.StateHeap(n.Scenario, node)))
}
