package report

import (
	"maps"
	"slices"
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
