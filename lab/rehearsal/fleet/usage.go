package fleet

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/cluster"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/machine"
	"example.org/changeover/lab/rehearsal/process"
)

// Note says how this host and its load clients are getting on.
func (f *Fleet) Note() cluster.Note {
	said := cluster.Note{Strain: f.gauge.Read()}
	var files []string
	for _, p := range f.Own(f.Layout.Role(layout.Load)) {
		said.Loading = said.Loading || f.Running(p)
		files = append(files, f.LoadProgressFile(p))
	}
	said.Payments = load.ReadProgress(files...)
	return said
}

// SampleUsage records what this host's processes cost, until ctx ends. The nodes'
// use of disk peaks between prunings, so the end alone would not do.
func (f *Fleet) SampleUsage(ctx context.Context) error {
	return waiting.Poll(ctx, 10*time.Second, func() (bool, error) {
		for _, p := range f.Own(f.Layout.Processes) {
			var stored int64
			if p.IsNode() && p.Chain == f.Layout.Chain.ID {
				stored = folderBytes(filepath.Join(f.Home(p), "data"))
			}
			f.writeUsage(p, stored)
		}
		if usage, ok := process.OwnUsage(); ok {
			f.Record.Write(record.Entry{Node: record.Conductor(f.Host.Name), Usage: kept(usage, 0)})
		}
		strain, cores := f.gauge.Read(), record.CoreTime(machine.ReadCoreTime())
		f.Record.Write(record.Entry{Node: f.Host.Name, Strain: &record.Strain{Busy: strain.Busy, FreeBytes: int64(strain.FreeMemory), Time: &cores}})
		return false, nil
	})
}

// recordUsage is for a process that is about to end. It must not hold a fault up, so it skips the disk.
func (f *Fleet) recordUsage(p *layout.Process) { f.writeUsage(p, 0) }

func (f *Fleet) writeUsage(node *layout.Process, storedBytes int64) {
	if usage, ok := f.supervisor.Usage(node.Name); ok {
		f.Record.Write(record.Entry{Chain: node.Chain, Node: node.Name, Usage: kept(usage, storedBytes)})
	}
}

func kept(usage process.Usage, storedBytes int64) *record.Usage {
	return &record.Usage{CPU: usage.CPU, Uptime: usage.Uptime, RSSBytes: usage.PeakRSSBytes, ResidentBytes: usage.RSSBytes, StoredBytes: storedBytes}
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
