package courier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

const (
	// lookBack is how many blocks a courier that starts up searches for evidence that it missed.
	lookBack      = 100_000
	headersAtOnce = 20 // the most that CometBFT gives
	witnessPace   = time.Second
	maxCharges    = 1000 // on the word of one endpoint
	// witnessTurn is how long one endpoint's blocks are searched at a time, so that a slow one holds up no other for long.
	witnessTurn = 30 * time.Second
)

var noEvidence = cmttypes.EvidenceList{}.Hash()

// evidenceWatcher brings the provider the evidence that the chain's blocks hold against the provider's validators.
// The chain cannot punish them, and the provider does so only when someone shows it the signatures.
type evidenceWatcher struct {
	chain, provider *host
	line            *line
	witnesses       []witness // by the chain's endpoints
}

// witness is all that one endpoint has said. It can hide evidence by its headers, its history or its heights, and crowd
// evidence out with forgeries. So every endpoint is searched, and nothing that one says bears on another.
type witness struct {
	scanned int64     // every block up to here has been searched
	charges []*charge // the next to be tried comes first
}

func newEvidenceWatcher(chain, provider *host, statusBoard *statusBoard) *evidenceWatcher {
	return &evidenceWatcher{
		chain: chain, provider: provider, line: statusBoard.line(provider.chain.ID(), "evidence"),
		witnesses: make([]witness, chain.chain.Endpoints()),
	}
}

func (w *evidenceWatcher) run(ctx context.Context) {
	var trouble backoff
	for wait.Sleep(ctx, witnessPace) {
		err := w.scan(ctx)
		for i := range w.witnesses {
			err = errors.Join(err, w.submit(ctx, &w.witnesses[i]))
		}
		if trouble.note(ctx, err) {
			w.line.report(riskOf(err))
		}
		trouble.backOff(ctx, w.chain)
	}
}

// scan searches each endpoint's new blocks. It fails only if all of them do.
func (w *evidenceWatcher) scan(ctx context.Context) error {
	failures := make([]error, len(w.witnesses))
	var scanning sync.WaitGroup
	for i := range w.witnesses {
		scanning.Go(func() { failures[i] = w.search(w.chain.chain.Only(ctx, i), &w.witnesses[i]) })
	}
	scanning.Wait()
	if slices.Contains(failures, nil) {
		return nil
	}
	return errors.Join(failures...)
}

func (w *evidenceWatcher) search(ctx context.Context, of *witness) error {
	began := time.Now()
	// The heights come first, so that the history covers all of them.
	status, err := ibcclient.Call(ctx, w.chain.chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultStatus, error) {
		return rpc.Status(ctx)
	})
	if err != nil || status.SyncInfo.LatestBlockHeight == of.scanned {
		return err
	}
	changeovers, err := readHistory(ctx, w.chain.chain)
	if err != nil {
		return err
	}
	incumbent, err := incumbentConsumer(ctx, w.chain.chain, changeovers)
	swapped := slices.IndexFunc(changeovers, func(c types.Changeover) bool { return c.Phase.Swapped() })
	if err != nil || swapped < 0 && incumbent == "" {
		return err
	}
	var ownUntil int64 // no provider's validator signed up to here
	if incumbent == "" {
		ownUntil = changeovers[swapped].HandoffHeight
	}
	// Only a search that succeeds moves the mark up, and a lower tip moves it back.
	oldest, tip := status.SyncInfo.EarliestBlockHeight, status.SyncInfo.LatestBlockHeight
	of.scanned = min(of.scanned, tip)
	first := max(of.scanned, ownUntil, oldest-1, tip-lookBack) + 1
	for ; first <= tip && len(of.charges) < maxCharges && time.Since(began) < witnessTurn; first += headersAtOnce {
		last := min(first+headersAtOnce-1, tip)
		found, err := w.evidenceIn(ctx, first, last)
		if err != nil {
			return err
		}
		for _, evidence := range found {
			if consumerID, ok := consumerAt(incumbent, changeovers, evidence.Height()); ok {
				of.accuse(infraction{evidence, consumerID})
			}
		}
		of.scanned = last
	}
	return nil
}

func (w *witness) accuse(i infraction) {
	key := i.key()
	if !slices.ContainsFunc(w.charges, func(c *charge) bool { return c.offence == key }) {
		w.charges = append(w.charges, &charge{infraction: i, offence: key})
	}
}

// evidenceIn fetches only those blocks whose headers say that they hold evidence.
func (w *evidenceWatcher) evidenceIn(ctx context.Context, first, last int64) ([]cmttypes.Evidence, error) {
	return ibcclient.Call(ctx, w.chain.chain, func(ctx context.Context, rpc *rpchttp.HTTP) ([]cmttypes.Evidence, error) {
		result, err := rpc.BlockchainInfo(ctx, first, last)
		if err != nil {
			return nil, err
		}
		if len(result.BlockMetas) != int(last-first+1) || slices.Contains(result.BlockMetas, nil) {
			return nil, fmt.Errorf("some of the blocks from %d to %d are missing", first, last)
		}
		var found []cmttypes.Evidence
		for _, meta := range result.BlockMetas {
			if bytes.Equal(meta.Header.EvidenceHash, noEvidence) {
				continue
			}
			block, err := rpc.Block(ctx, &meta.Header.Height)
			if err != nil {
				return nil, err
			}
			if err := checkEvidence(block.Block, meta.Header.EvidenceHash); err != nil {
				return nil, fmt.Errorf("block %d: %w", meta.Header.Height, err)
			}
			found = append(found, block.Block.Evidence.Evidence...)
		}
		return found, nil
	})
}

// checkEvidence makes sure that an endpoint's evidence is well formed, and is what the header says.
func checkEvidence(block *cmttypes.Block, hash []byte) (err error) {
	// CometBFT's checks assume evidence decoded from protobuf, and panic on gaps that JSON allows.
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("malformed evidence: %v", p)
		}
	}()
	for _, evidence := range block.Evidence.Evidence {
		if err := evidence.ValidateBasic(); err != nil {
			return err
		}
	}
	if !bytes.Equal(block.Evidence.Evidence.Hash(), hash) {
		return errors.New("the evidence is not what the header commits to")
	}
	return nil
}

// submit puts a witness's charges to the provider, as many as there is time for.
func (w *evidenceWatcher) submit(ctx context.Context, of *witness) error {
	var failures []error
	began := time.Now()
	for left := len(of.charges); left > 0 && time.Since(began) < witnessTurn; left-- {
		c := of.charges[0]
		err := c.press(ctx, w.provider, func(ctx context.Context) error {
			err := c.submit(ctx, w.chain, w.provider)
			if err == nil {
				w.line.paid("the provider punished", "offence", c.offence)
			}
			return err
		})
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", c.offence, err))
		}
		if of.charges = of.charges[1:]; !c.closed(w.provider) {
			of.charges = append(of.charges, c)
		}
	}
	return errors.Join(failures...)
}
