package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/rehearsal/machine"
)

// A Machine is how one's cores spent their time under load, in shares of it.
type Machine struct {
	Name  string  `json:"name"`
	Cores int     `json:"cores"`
	Busy  float64 `json:"busy"`
	Disk  float64 `json:"disk"` // idle, with a thread waiting for the disk
	// Steal is what the machine's host withheld. StealMax is that of the worst ten seconds.
	Steal    float64 `json:"steal"`
	StealMax float64 `json:"steal_max"`
}

// machines lists first those whose hosts withheld most.
func machines(run *history.Run) []Machine {
	readings, load := map[string][]machine.CoreTime{}, underLoad(run)
	for _, e := range run.Strain {
		if e.Strain.Time != nil && load.Holds(e.At) {
			readings[e.Node] = append(readings[e.Node], machine.CoreTime(*e.Strain.Time))
		}
	}
	all := []Machine{}
	for _, name := range slices.Sorted(maps.Keys(readings)) {
		read := readings[name]
		if len(read) < 2 {
			continue
		}
		whole := read[len(read)-1].SharesSince(read[0])
		m := Machine{Name: name, Cores: whole.Cores, Busy: rounded(whole.Busy), Disk: rounded(whole.Disk), Steal: rounded(whole.Steal)}
		for i := 1; i < len(read); i++ {
			m.StealMax = max(m.StealMax, rounded(read[i].SharesSince(read[i-1]).Steal))
		}
		all = append(all, m)
	}
	slices.SortStableFunc(all, func(a, b Machine) int { return cmp.Compare(b.Steal, a.Steal) })
	return all
}

func (r *Report) stealInWords() []Fact {
	if len(r.Machines) == 0 {
		return nil
	}
	worst := r.Machines[0]
	text := fmt.Sprintf("the host withheld %s of %s's %d cores, and %s in the worst ten seconds; they were %s busy",
		percent(worst.Steal), worst.Name, worst.Cores, percent(worst.StealMax), percent(worst.Busy))
	if len(r.Machines) > 1 {
		text += fmt.Sprintf(". That is the most of %d machines; the median was %s", len(r.Machines), percent(r.Machines[len(r.Machines)/2].Steal))
	}
	return []Fact{{"Steal", text}}
}

func (r *Report) machineTable() Table {
	table := Table{{"A machine's cores", "cores", "busy", "on disk", "steal", "at worst"}}
	for _, m := range r.Machines {
		table = append(table, []string{m.Name, count(m.Cores), percent(m.Busy), percent(m.Disk), percent(m.Steal), percent(m.StealMax)})
	}
	return table
}
