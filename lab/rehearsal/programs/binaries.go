package programs

import (
	"cmp"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"

	"example.org/changeover/lab/rehearsal/relayer"
	"example.org/changeover/lab/rehearsal/scenario"
)

// rogueVerbs are those that a node can't suffer, but must commit.
var rogueVerbs = []scenario.Verb{scenario.Lie, scenario.Equivocate, scenario.Skew}

// WasmDaemon is the program of the example CosmWasm chain.
const WasmDaemon = "larkspurd-wasm"

var hubDaemons = map[scenario.HubApp]string{scenario.ICSProvider: "interchain-security-pd", scenario.StockChain: "linkd", scenario.Adopter: "larkspurd"}

// Binaries are the paths of the programs that a rehearsal runs.
type Binaries struct {
	Chain, Hub, Link string

	tool, lab, rogue, stock, hermes string
}

// FindBinaries looks for what a scenario needs in one folder, and for the nodes' programs in another, if that is named.
func FindBinaries(s scenario.Scenario, own, nodes string) (_ Binaries, err error) {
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
	find := func(daemon string) string { return findIn(cmp.Or(nodes, own), daemon) }
	found := Binaries{
		tool: findIn(own, "changeover"), lab: findIn(own, "changeover-lab"),
		Hub: find(hubDaemons[s.HubApp()]), Link: find("linkd"),
	}
	findNode := find
	if s.Chain.App == scenario.Wasm { // one program plays every part
		daemon := find(WasmDaemon)
		findNode = func(string) string { return daemon }
	}
	if s.Daemon != nil {
		findNode = func(string) string { return s.Daemon.Path }
	}
	found.Chain = findNode("larkspurd")
	if s.Uses(rogueVerbs...) {
		found.rogue = findNode("larkspurd-rogue")
	}
	if s.Chain.StockSentries || s.Chain.Node.HasStock() || s.Chain.FullNode {
		found.stock = findNode("larkspurd-stock")
	}
	if slices.ContainsFunc(s.Relayers, func(g scenario.RelayerGroup) bool { return g.Style == scenario.Hermes }) {
		found.hermes, err = relayer.FindHermes()
		missing = append(missing, err)
	}
	return found, errors.Join(missing...)
}

// Daemons lists the programs of the nodes.
func (b Binaries) Daemons() []string {
	return slices.DeleteFunc([]string{b.Chain, b.rogue, b.stock, b.Hub, b.Link}, func(path string) bool { return path == "" })
}
