package rehearsal

import (
	"context"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/lab/rehearsal/layout"
)

// A Rival is another way of handing the chain to the hub, to be put through the same load, faults
// and audit on one machine. Its nodes must answer the module's Status and History queries, which time a run.
type Rival interface {
	// Proposal is what governance passes in place of a plan.
	Proposal(ctx context.Context, consumer string) ([]sdk.Msg, error)
	// Attend does, from then until ctx ends, whatever people must.
	Attend(ctx context.Context) error
	// Command is the program and arguments with which one of the chain's nodes is to start now.
	Command(node *layout.Process) (path string, args []string, err error)
	// Excuses reports whether one of those was meant to end, and if so does what its operator would.
	Excuses(node *layout.Process) bool
}

func (sh *share) rivalProposal(ctx context.Context, consumer string) ([]sdk.Msg, error) {
	msgs, err := sh.rival.Proposal(ctx, consumer)
	if err == nil {
		sh.life.Go(sh.playing, sh.rival.Attend)
	}
	return msgs, err
}

func (sh *share) rivalExcuses(p *layout.Process) bool {
	return sh.rival != nil && p.IsNode() && p.Chain == sh.Layout.Chain.ID && sh.rival.Excuses(p)
}
