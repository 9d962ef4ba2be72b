package report

import (
	"math"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/verify"
)

// Sync is how the new set got its state.
type Sync struct {
	StateBytes     int64    `json:"state_bytes"`
	Leaves         int64    `json:"leaves"`
	StoredBytesMax int64    `json:"stored_bytes_max"`
	QuorumReady    *float64 `json:"quorum_ready_s"`
	AllReady       *float64 `json:"all_ready_s"`
	OldUploadShare *float64 `json:"old_upload_share"` // of all the state that nodes served
}

func sync(run *history.Run) Sync {
	s := Sync{StateBytes: run.Manifest.StateBytes, Leaves: run.Manifest.StateLeaves}
	for _, e := range run.Usage {
		s.StoredBytesMax = max(s.StoredBytesMax, e.Usage.StoredBytes)
	}
	return s
}

// oldUploadShare counts what was served from a plan's approval until the next one's.
func oldUploadShare(run *history.Run, leg *history.Leg) *float64 {
	during, incoming := history.Span{From: leg.Approved, To: history.Never}, leg.NewSet()
	if next := run.After(leg); next != nil {
		during.To = next.Approved
	}
	var old, all int64
	for _, node := range run.Manifest.Nodes {
		var served, last int64
		for _, e := range run.Statuses[node.Name] {
			if e.Status.StateServed < last { // it has restarted
				last = 0
			}
			if during.Holds(e.At) {
				served += e.Status.StateServed - last
			}
			last = e.Status.StateServed
		}
		if all += served; incoming == nil && node.Old || incoming != nil && !incoming.Has(verify.AddressOf(node.PubKey)) {
			old += served
		}
	}
	if all == 0 {
		return nil
	}
	return new(math.Round(1000*float64(old)/float64(all)) / 1000)
}
