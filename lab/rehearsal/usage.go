package rehearsal

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/layout"
)

// sampleUsage records what this host's processes cost, until ctx ends. The nodes'
// use of disk peaks between prunings, so the end alone would not do.
func (n *Network) sampleUsage(ctx context.Context) error {
	return poll(ctx, 10*time.Second, func() (bool, error) {
		for _, p := range n.own(n.Layout.Processes) {
			var stored int64
			if p.IsNode() && p.Chain == n.Layout.Chain.ID {
				stored = folderBytes(filepath.Join(n.Home(p), "data"))
			}
			n.writeUsage(p, stored)
		}
		strain := n.gauge.Read()
		n.record.Write(record.Entry{Node: n.host.Name, Strain: &record.Strain{Busy: strain.Busy, FreeBytes: int64(strain.FreeMemory)}})
		return false, nil
	})
}

// recordUsage is for a process that is about to end. It must not hold a fault up, so it skips the disk.
func (n *Network) recordUsage(p *layout.Process) { n.writeUsage(p, 0) }

func (n *Network) writeUsage(node *layout.Process, storedBytes int64) {
	if usage, ok := n.processes.Usage(node.Name); ok {
		n.record.Write(record.Entry{Chain: node.Chain, Node: node.Name, Usage: &record.Usage{
			CPU:         usage.CPU,
			Uptime:      usage.Uptime,
			RSSBytes:    usage.PeakRSSBytes,
			StoredBytes: storedBytes,
		}})
	}
}

// folderBytes passes over files that vanish as it goes: the node is running.
func folderBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil && info.Mode().IsRegular() {
			total += info.Size()
		}
		return nil
	})
	return total
}
