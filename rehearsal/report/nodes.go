package report

import (
	"math"
	"time"

	"changeover/audit/history"
	"changeover/audit/record"
)

// Sync is how the first new set got its state.
type Sync struct {
	StateBytes     int64    `json:"state_bytes"`
	Leaves         int64    `json:"leaves"`
	StoredBytesMax int64    `json:"stored_bytes_max"`
	QuorumReady    *float64 `json:"quorum_ready_s"`
	AllReady       *float64 `json:"all_ready_s"`
	OldUploadShare *float64 `json:"old_upload_share"` // of all the state that nodes served
}

// Cost is what a validator of the chain used.
type Cost struct {
	CoresMedian *float64 `json:"validator_cores_median"`
	RSSBytesMax int64    `json:"validator_rss_bytes_max"`
}

func sync(run *history.Run) Sync {
	s := Sync{StateBytes: run.Manifest.StateBytes, Leaves: run.Manifest.StateLeaves, OldUploadShare: oldUploadShare(run)}
	for _, e := range run.Usage {
		s.StoredBytesMax = max(s.StoredBytesMax, e.Usage.StoredBytes)
	}
	if len(run.Legs) > 0 {
		leg := run.Legs[0]
		s.QuorumReady = between(leg.Approved, run.ClaimedReadyAt(leg, history.Quorum))
		s.AllReady = between(leg.Approved, run.ClaimedReadyAt(leg, history.All))
	}
	return s
}

func oldUploadShare(run *history.Run) *float64 {
	var old, all int64
	for _, node := range run.Manifest.Nodes {
		var served, last int64
		for _, e := range run.Statuses[node.Name] {
			if e.Status.StateServed < last { // it has restarted
				last = 0
			}
			served, last = served+e.Status.StateServed-last, e.Status.StateServed
		}
		if all += served; node.Old {
			old += served
		}
	}
	if all == 0 {
		return nil
	}
	return new(math.Round(1000*float64(old)/float64(all)) / 1000)
}

func cost(run *history.Run) Cost {
	var c Cost
	byNode := map[string][]record.Usage{}
	for _, e := range run.Usage {
		byNode[e.Node] = append(byNode[e.Node], *e.Usage)
	}
	var cpuPerSecond []time.Duration
	for _, node := range run.Manifest.Nodes {
		if node.Chain != run.Main.ID || !run.Main.EverValidates(node) {
			continue
		}
		var cpu, uptime time.Duration
		for i, usage := range byNode[node.Name] {
			c.RSSBytesMax = max(c.RSSBytesMax, usage.RSSBytes)
			if samples := byNode[node.Name]; i+1 == len(samples) || samples[i+1].Uptime < usage.Uptime { // the last of a process
				cpu, uptime = cpu+usage.CPU, uptime+usage.Uptime
			}
		}
		if uptime > 0 {
			cpuPerSecond = append(cpuPerSecond, time.Duration(float64(cpu)/uptime.Seconds()))
		}
	}
	c.CoresMedian = quantile(cpuPerSecond, 0.5)
	return c
}
