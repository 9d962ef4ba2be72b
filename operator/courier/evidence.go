package courier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
)

const (
	// lookBack is how many blocks a courier that starts up searches for evidence that it missed.
	lookBack      = 100_000
	headersAtOnce = 20 // the most that CometBFT gives
	witnessPace   = time.Second
	maxCharges    = 1000
)

var noEvidence = cmttypes.EvidenceList{}.Hash()

// evidenceWatcher brings the provider the evidence that the chain's blocks hold against the provider's validators.
// The chain cannot punish them, and the provider does so only when someone shows it the signatures.
type evidenceWatcher struct {
	chain, provider *host
	feed            *feed
	line            *line

	scanned     int64                 // every block up to here has been searched
	infractions map[string]infraction // not yet settled by the provider
}

func newEvidenceWatcher(chain, provider *host, feed *feed, statusBoard *statusBoard) *evidenceWatcher {
	return &evidenceWatcher{chain: chain, provider: provider, feed: feed, line: statusBoard.line(provider.chain.ID(), "evidence"), infractions: make(map[string]infraction)}
}

func (w *evidenceWatcher) run(ctx context.Context) {
	var trouble backoff
	w.feed.each(ctx, func(v view) {
		err := errors.Join(w.scan(ctx, v), w.submit(ctx))
		if trouble.note(ctx, err) {
			w.line.report(riskOf(err))
		}
		trouble.backOff(ctx, w.chain, w.provider)
		wait.Sleep(ctx, witnessPace)
	})
}

// scan searches the blocks that are new since the last scan.
func (w *evidenceWatcher) scan(ctx context.Context, v view) error {
	if len(v.handoffs) == 0 || w.scanned == v.tip.Height {
		return nil
	}
	changeovers, err := readHistory(ctx, w.chain.chain)
	if err != nil {
		return err
	}
	oldest, err := ibcclient.Call(ctx, w.chain.chain, func(ctx context.Context, rpc *rpchttp.HTTP) (int64, error) {
		status, err := rpc.Status(ctx)
		if err != nil {
			return 0, err
		}
		return status.SyncInfo.EarliestBlockHeight, nil
	})
	if err != nil {
		return err
	}
	// The tip may be false, so only a search that succeeds moves the mark up, and a lower tip moves it back.
	w.scanned = min(w.scanned, v.tip.Height)
	first := max(w.scanned, v.handoffs[0].Height, oldest-1, v.tip.Height-lookBack) + 1
	for ; first <= v.tip.Height && len(w.infractions) < maxCharges; first += headersAtOnce {
		last := min(first+headersAtOnce-1, v.tip.Height)
		found, err := w.evidenceIn(ctx, first, last)
		if err != nil {
			return err
		}
		for _, evidence := range found {
			if consumerID, ok := consumerAt(changeovers, evidence.Height()); ok {
				c := infraction{evidence, consumerID}
				w.infractions[c.key()] = c
			}
		}
		w.scanned = last
	}
	return nil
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

// submit puts each open charge to the provider.
func (w *evidenceWatcher) submit(ctx context.Context) error {
	var failures []error
	for _, key := range slices.Sorted(maps.Keys(w.infractions)) {
		switch err := w.infractions[key].submit(ctx, w.chain, w.provider); {
		case err == nil:
			w.line.paid("the provider punished", "offence", key)
			delete(w.infractions, key)
		case nobodyLeftToPunish(err):
			delete(w.infractions, key)
		default:
			failures = append(failures, fmt.Errorf("%s: %w", key, err))
		}
	}
	return errors.Join(failures...)
}
