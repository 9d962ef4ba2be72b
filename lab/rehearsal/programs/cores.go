package programs

import (
	"fmt"
	"slices"

	"github.com/prometheus/procfs"

	"example.org/changeover/lab/rehearsal/layout"
)

// coresOf gives each of the chain's nodes cores of its own, if the scenario asks for that, and all other processes the rest.
func (pr *Programs) coresOf(p *layout.Process) ([]uint64, error) {
	each, nodes := pr.Scenario.Chain.Cores, pr.Own(pr.Layout.Chain.Nodes)
	if each == 0 {
		return nil, nil
	}
	self, err := procfs.Self()
	if err != nil {
		return nil, fmt.Errorf("chain.cores needs Linux: %w", err)
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, fmt.Errorf("chain.cores: %w", err)
	}
	allowed := status.CpusAllowedList
	if each*len(nodes) >= len(allowed) {
		return nil, fmt.Errorf("chain.cores: %d nodes of %d cores leave none of the %d for the rest", len(nodes), each, len(allowed))
	}
	if i := slices.Index(nodes, p); i >= 0 {
		return allowed[i*each : (i+1)*each], nil
	}
	return allowed[each*len(nodes):], nil
}
