package rehearsal

import (
	"context"
	"path/filepath"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/votelog"
)

// openVoteLogs prepares to copy the votes of this host's nodes of the chain. Listening to
// nodes is not enough: one that has been sent its forgotten vote by a peer signs the conflicting
// one, and then drops it unheard. Nor could anyone listen to all of a large network.
func (n *Network) openVoteLogs() {
	n.voteLogs = map[string]*votelog.Reader{}
	for _, node := range n.own(n.Layout.Chain.Nodes) {
		n.voteLogs[node.Name] = votelog.New(filepath.Join(n.Home(node), "data", "cs.wal"), node.ConsensusKey().PubKey().Address())
	}
}

// keepRecordingSigned goes on until ctx ends. A node keeps its log for half a minute at least.
func (n *Network) keepRecordingSigned(ctx context.Context) error {
	nodes := n.own(n.Layout.Chain.Nodes)
	return poll(ctx, 2*time.Second, func() (bool, error) {
		for _, node := range nodes {
			n.recordSigned(node, (*votelog.Reader).Fresh)
		}
		return false, nil
	})
}

// recordLastSigned is for a process that has been killed, and may be about to lose its disk.
func (n *Network) recordLastSigned(p *layout.Process) { n.recordSigned(p, (*votelog.Reader).Last) }

func (n *Network) recordSigned(p *layout.Process, read func(*votelog.Reader) []*cmttypes.Vote) {
	log := n.voteLogs[p.Name]
	if log == nil {
		return
	}
	for _, vote := range read(log) {
		if kept, err := record.NewVote(vote); err == nil {
			n.record.Write(record.Entry{Chain: p.Chain, Node: p.Name, Vote: kept})
		}
	}
}
