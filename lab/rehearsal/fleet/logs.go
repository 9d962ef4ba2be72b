package fleet

import (
	"fmt"
	"os"
	"strings"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
)

// LogTail is the last few lines of a process's log.
func (f *Fleet) LogTail(p *layout.Process) string { return f.supervisor.Tail(p.Name) }

// RecordEnd keeps what is known of each process as the run ends.
func (f *Fleet) RecordEnd() error {
	for _, p := range f.Own(f.Layout.Processes) {
		f.recordUsage(p)
		f.recordLastSigned(p)
		f.recordPanics(p)
		f.recordRefusals(p)
		f.recordTrace(p)
	}
	return f.writeTails()
}

func (f *Fleet) recordPanics(p *layout.Process) {
	if first, count := f.supervisor.Panics(p.Name); count > 0 {
		f.Record.Write(record.Entry{Chain: p.Chain, Node: p.Name, Panics: &record.Panics{Count: count, First: first}})
	}
}

func (f *Fleet) recordRefusals(p *layout.Process) {
	if !p.IsNode() || p.Chain != f.Layout.Chain.ID {
		return
	}
	for _, line := range f.supervisor.Refusals(p.Name) {
		f.Record.Write(record.Entry{Chain: p.Chain, Mark: &record.Mark{Kind: record.ProposalRefused, Who: p.Name, Note: line}})
	}
}

// writeTails keeps the ends of this host's logs where the first host will get a copy. The whole of them would be too much.
func (f *Fleet) writeTails() error {
	if len(f.Hosts) == 1 {
		return nil
	}
	var tails strings.Builder
	for _, p := range f.Own(f.Layout.Processes) {
		size := int64(4 << 10)
		if p.Chain == f.Layout.Chain.ID || p.Role == layout.Courier || p.IsService() {
			size = 32 << 10
		}
		if text := f.supervisor.End(p.Name, size); text != "" {
			fmt.Fprintf(&tails, "==> %s <==\n%s\n", p.Name, text)
		}
	}
	return os.WriteFile(f.Path("logs", f.Host.Name+site.TailsExtension), []byte(tails.String()), 0o600)
}
