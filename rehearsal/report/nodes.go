package report

import (
	"math"

	"changeover/audit/history"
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
