package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// staleUsage is the age at which a sample no longer speaks for its process, which must have stopped. They come every 10 s.
const staleUsage = 30 * time.Second

// usageOfProduct is that of the chain's nodes and the couriers. The rest is stock software, or the rehearsal's own.
func usageOfProduct(run *history.Run) map[string]samples {
	usage := usageByProcess(run)
	maps.DeleteFunc(usage, func(name string, _ samples) bool {
		courier := slices.ContainsFunc(run.Manifest.Relayers, func(r record.Relayer) bool { return r.Courier && r.Name == name })
		ownNode := slices.ContainsFunc(run.Manifest.Nodes, func(n record.Node) bool { return n.Chain == run.Main.ID && n.Name == name })
		return !courier && !ownNode
	})
	return usage
}

// residentAt is the memory of each process that was running at a moment.
func residentAt(usage map[string]samples, moment time.Time) map[string]int64 {
	resident := map[string]int64{}
	for name, s := range usage {
		for _, e := range s {
			if age := moment.Sub(e.At); 0 <= age && age < staleUsage {
				resident[name] = e.Usage.ResidentBytes
			}
		}
	}
	return resident
}

// memoryParts is into how many the load's time is divided.
const memoryParts = 12

// memoryOverTime has the most that each process of the product had resident in each part of the load's time, or 0 if it was not running.
func memoryOverTime(run *history.Run) map[string][]int64 {
	load := history.Span{From: run.Marked(record.LoadBegan), To: history.Earliest(run.Marked(record.LoadEnded), run.End())}
	memory := map[string][]int64{}
	for name, s := range usageOfProduct(run) {
		memory[name] = make([]int64, memoryParts)
		for _, e := range s {
			if load.Holds(e.At) && load.Length() > 0 {
				part := min(memoryParts-1, memoryParts*e.At.Sub(load.From)/load.Length())
				memory[name][part] = max(memory[name][part], e.Usage.ResidentBytes)
			}
		}
	}
	return memory
}

// memoryInWords is for a load that lasted long enough to show whether memory levels off.
func (c Cost) memoryInWords() []Fact {
	largest := make([]string, memoryParts)
	for part := range largest {
		var most int64
		for _, parts := range c.Resident {
			most = max(most, parts[part])
		}
		if largest[part] = fmt.Sprint(most / 1e6); most == 0 {
			return nil
		}
	}
	return []Fact{{"Memory", "the largest process had " + strings.Join(largest, ", ") + " MB, in each twelfth of the load"}}
}
