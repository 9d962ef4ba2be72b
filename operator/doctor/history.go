package doctor

import (
	"context"
	"slices"
	"sync"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
)

// A Holder is one of the chain's endpoints, and the blocks that it says it has.
type Holder struct {
	Name      string
	Validator string // the consensus address of its key, whether or not that validates
	First     int64
	Whole     bool // First is the chain's first block
}

// readHolders passes over an endpoint that does not answer.
func readHolders(ctx context.Context, p *overview.Picture, endpoints []string) []Holder {
	signing := p.Signing().Validators
	if len(signing) == 0 {
		return nil
	}
	holders := make([]Holder, len(endpoints))
	var asking sync.WaitGroup
	for i, endpoint := range endpoints {
		asking.Go(func() {
			if alone, err := ibcclient.Dial(p.Chain, endpoint); err == nil {
				holders[i], _ = ibcclient.Call(ctx, alone, func(ctx context.Context, rpc *rpchttp.HTTP) (Holder, error) {
					return askHolder(ctx, rpc, admit.Name(endpoint), signing[0].Address)
				})
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(holders, func(h Holder) bool { return h.First == 0 })
}

// askHolder spells the key's address as like is.
func askHolder(ctx context.Context, rpc *rpchttp.HTTP, name, like string) (Holder, error) {
	status, err := rpc.Status(ctx)
	if err != nil {
		return Holder{}, err
	}
	holder := Holder{Name: name, Validator: gather.Readdress(like, status.ValidatorInfo.Address), First: status.SyncInfo.EarliestBlockHeight}
	first, err := rpc.Header(ctx, &holder.First) // which fails if it has been pruned meanwhile
	holder.Whole = err == nil && first.Header != nil && first.Header.LastBlockID.IsZero()
	return holder, nil
}

func (f *Facts) knowsHolders() bool {
	return len(f.Holders) > 0 && (f.ahead() || f.Phase.Swapped() && f.Phase != handoff.Settled)
}

// history matters because every new node joins from a snapshot. Its archive has what relayers need, and no other transaction.
func history(f *Facts, found *findings) {
	in := func(set overview.Set, h Holder) bool {
		return slices.ContainsFunc(set.Validators, func(v overview.Validator) bool { return v.Address == h.Validator })
	}
	var leaving []string
	for _, h := range f.Holders {
		if h.Whole && (!in(f.Old, h) || in(f.New, h)) {
			return
		} else if h.Whole {
			leaving = append(leaving, h.Name)
		}
	}
	const cure = "Before the old set leaves, keep a node that has every block, with its index and min-retain-blocks = 0, and name it among the endpoints."
	if len(leaving) > 0 {
		found.add(Warning, "Of the endpoints, only old validators have every block: %s. New nodes cannot search the blocks from before they joined.", overview.Some(leaving, listed)).mend(cure)
		return
	}
	oldest := slices.MinFunc(f.Holders, func(a, b Holder) int { return int(a.First - b.First) })
	found.add(Warning, "None of the endpoints has the blocks below %d. New nodes cannot search the blocks from before they joined.", oldest.First).mend(cure)
}
