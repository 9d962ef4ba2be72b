package fleet

import (
	"context"
	"path/filepath"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/votelog"
)

// openVoteLogs prepares to copy the votes of this host's nodes of the chain. Listening to
// nodes is not enough: one that has been sent its forgotten vote by a peer signs the conflicting
// one, and then drops it unheard. Nor could anyone listen to all of a large network.
func (f *Fleet) openVoteLogs() {
	f.voteLogs = map[string]*votelog.Reader{}
	for _, node := range f.Own(f.Layout.Chain.Nodes) {
		f.voteLogs[node.Name] = votelog.New(filepath.Join(f.Home(node), "data", "cs.wal"), node.ConsensusKey().PubKey().Address())
	}
}

// KeepRecordingSigned goes on until ctx ends. A node keeps its log for half a minute at least.
func (f *Fleet) KeepRecordingSigned(ctx context.Context) error {
	nodes := f.Own(f.Layout.Chain.Nodes)
	return waiting.Poll(ctx, 2*time.Second, func() (bool, error) {
		for _, node := range nodes {
			f.recordSigned(node, (*votelog.Reader).Fresh)
		}
		return false, nil
	})
}

// recordLastSigned is for a process that has been killed, and may be about to lose its disk.
func (f *Fleet) recordLastSigned(p *layout.Process) { f.recordSigned(p, (*votelog.Reader).Last) }

func (f *Fleet) recordSigned(p *layout.Process, read func(*votelog.Reader) []*cmttypes.Vote) {
	log := f.voteLogs[p.Name]
	if log == nil {
		return
	}
	for _, vote := range read(log) {
		if kept, err := record.NewVote(vote); err == nil {
			f.Record.Write(record.Entry{Chain: p.Chain, Node: p.Name, Vote: kept})
		}
	}
}
