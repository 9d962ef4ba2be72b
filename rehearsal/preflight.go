package rehearsal

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"changeover/audit/record"
	"changeover/rehearsal/layout"
	"changeover/rehearsal/machine"
	"changeover/rehearsal/relayer"
	"changeover/rehearsal/scenario"
)

// binaries are the paths of the programs that a rehearsal runs.
type binaries struct{ tool, chain, rogue, hub, link, hermes string }

func findBinaries(dir string, s scenario.Scenario) (binaries, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return binaries{}, err
	}
	var missing []error
	find := func(name string) string {
		path, err := exec.LookPath(filepath.Join(dir, name))
		if err != nil {
			missing = append(missing, fmt.Errorf("%s is not in %s: run `make build`", name, dir))
		}
		return path
	}
	found := binaries{tool: find("changeover"), chain: find("larkspurd"), hub: find("interchain-security-pd"), link: find("linkd")}
	if s.Uses(rogueVerbs...) {
		found.rogue = find("larkspurd-rogue")
	}
	if slices.ContainsFunc(s.Relayers, func(g scenario.RelayerGroup) bool { return g.Style == scenario.Hermes }) {
		found.hermes, err = relayer.FindHermes()
		missing = append(missing, err)
	}
	return found, errors.Join(missing...)
}

// claimFolder refuses a folder that another run has used: the two records would mix.
func claimFolder(dir string) (string, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return "", err
	}
	for _, used := range []string{record.Dir(dir), filepath.Join(dir, "homes")} {
		if _, err := os.Stat(used); err == nil {
			return "", fmt.Errorf("%s holds an earlier rehearsal: remove it, or name another folder", dir)
		}
	}
	return filepath.Abs(dir)
}

// memoryShare is the heap at which each of the chain's nodes collects garbage sooner, so that
// together they do not push the machine into paging. It is never so low that they would do little else.
func (n *Network) memoryShare() int64 {
	const (
		forTheChain = 0.6 // the rest is for the other processes, and the disk's cache
		least       = 650e6
	)
	free, known := machine.FreeMemory()
	if !known {
		return math.MaxInt64
	}
	share := min(free, n.host.Has.MemoryBytes) * forTheChain / float64(max(1, len(n.own(n.Layout.Chain.Nodes))))
	return int64(max(share, least+layout.MemoryPerState*float64(n.Scenario.Chain.StateBytes)))
}
