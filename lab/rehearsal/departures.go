package rehearsal

import (
	"errors"
	"os"
	"path/filepath"

	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/scenario"
)

// departures is a folder on each host with an empty file for every process that has left for good.
// The load's fixed wallets go by it, as people go by an operator's notice.
type departures string

func departuresIn(out string) departures { return departures(filepath.Join(out, "homes", "gone")) }

func (d departures) announce(names []string) error {
	err := os.MkdirAll(string(d), 0o700)
	for _, name := range names {
		err = errors.Join(err, os.WriteFile(filepath.Join(string(d), name), nil, 0o600))
	}
	return err
}

// fixedWallets dial their nodes directly, so they still reach one that a fault has cut off from its peers.
func fixedWallets(s scenario.Scenario, chain layout.Chain, gone departures) load.Fixed {
	fixed := load.Fixed{Share: s.Load.Fixed, Wallets: s.Load.FixedWallets(), GoneDir: string(gone)}
	for _, node := range chain.Public() {
		if fixed.Share > 0 {
			fixed.Nodes = append(fixed.Nodes, load.Node{Name: node.Name, RPC: node.RPC, Joins: node.Joins()})
		}
	}
	return fixed
}
