package courier

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

const (
	// lookBack is how many blocks a courier that starts up searches for evidence that it missed.
	lookBack = 100_000
	// retryPruned is how often an endpoint is asked again for what is below its blocks, since its archive may be filling.
	retryPruned   = 10 * time.Second
	mostStretches = 16
)

var noEvidence = cmttypes.EvidenceList{}.Hash()

// witness is all that one endpoint has said. It can hide evidence by its headers, its history or its heights, and crowd
// evidence out with forgeries. So every endpoint is searched, and nothing that one says bears on another's search.
type witness struct {
	tip        int64           // every block up to here has been searched, or need not be, or is unsearched
	unsearched []stretch       // the lowest first
	charges    []*charge       // the next to be tried comes first
	reported   map[string]bool // the double votes that it last listed, and that have been charged

	history   []types.Changeover // as of the tip
	incumbent string
}

// A stretch of blocks is searched from its last downwards, since an endpoint that lacks one lacks those below it.
type stretch struct {
	first, last int64
	madeBy      time.Time
	failure     error // of the latest attempt at the last block
	retry       time.Time
}

// covers reports whether the endpoint has searched a block, or has yet to try.
func (w *witness) covers(height int64) bool {
	return height <= w.tip && !slices.ContainsFunc(w.unsearched, func(s stretch) bool { return s.failure != nil && s.first <= height && height <= s.last })
}

// search fails unless the endpoint gives the blocks that it claims to have.
func (w *witness) search(ctx context.Context, chain *ibcclient.Chain) (failures error) {
	turnEnds := time.Now().Add(witnessTurn)
	status, err := ibcclient.Call(ctx, chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultStatus, error) {
		return rpc.Status(ctx)
	})
	if err != nil {
		return err
	}
	if err := w.moveTo(ctx, chain, status.SyncInfo); err != nil {
		return err
	}
	failures = w.hearReports(ctx, chain)
	for i := range slices.Backward(w.unsearched) {
		s := &w.unsearched[i]
		for s.first <= s.last && len(w.charges) < maxCharges && time.Now().After(s.retry) && time.Now().Before(turnEnds) {
			if s.failure = w.searchPage(ctx, chain, s); s.failure == nil {
				continue
			}
			if s.last < status.SyncInfo.EarliestBlockHeight {
				s.retry = time.Now().Add(retryPruned)
			} else {
				failures = errors.Join(failures, s.failure)
			}
			break
		}
	}
	return failures
}

// moveTo notes the blocks up to an endpoint's tip as unsearched. A lower tip takes back what was said above it.
func (w *witness) moveTo(ctx context.Context, chain *ibcclient.Chain, shown coretypes.SyncInfo) error {
	tip := shown.LatestBlockHeight
	if tip == w.tip {
		return nil
	}
	// The heights came first, so the history covers all of them.
	history, err := readHistory(ctx, chain)
	if err != nil {
		return err
	}
	incumbent, err := incumbentConsumer(ctx, chain, history)
	if err != nil {
		return err
	}
	w.history, w.incumbent = history, incumbent
	lowest := max(w.ownUntil(tip), tip-lookBack, 0) + 1
	var kept []stretch
	for _, s := range append(w.unsearched, stretch{first: max(w.tip+1, lowest), last: tip, madeBy: shown.LatestBlockTime}) {
		if s.last = min(s.last, tip); s.last < max(s.first, lowest) {
			continue
		}
		if below := len(kept) - 1; below >= 0 && (kept[below].last+1 >= s.first || len(kept) == mostStretches) {
			s.first, kept = min(s.first, kept[below].first), kept[:below]
		}
		kept = append(kept, s)
	}
	w.tip, w.unsearched = tip, kept
	return nil
}

// ownUntil is the height up to which no provider's validator has signed.
func (w *witness) ownUntil(tip int64) int64 {
	if w.incumbent != "" {
		return 0
	}
	for _, changeover := range w.history {
		if _, joined := providertypes.TermsOf(changeover.Plan); joined && changeover.Phase.Swapped() {
			return changeover.HandoffHeight
		}
	}
	return tip
}

// searchPage takes blocks off the top of a stretch. It fetches only those whose headers say that they hold evidence.
func (w *witness) searchPage(ctx context.Context, chain *ibcclient.Chain, s *stretch) error {
	metas, err := chain.BlockMetas(ctx, max(s.first, s.last-ibcclient.MetasAtOnce+1), s.last)
	if err != nil {
		return err
	}
	if len(metas) == 0 {
		return fmt.Errorf("block %d is missing", s.last)
	}
	for _, meta := range metas {
		if meta.Header.Height != s.last {
			return fmt.Errorf("block %d is missing", s.last)
		}
		if err := w.hear(ctx, chain, &meta.Header); err != nil {
			return fmt.Errorf("the evidence in block %d: %w", s.last, err)
		}
		if s.last, s.madeBy = s.last-1, meta.Header.Time; meta.Header.LastBlockID.IsZero() { // the chain began here
			s.last = 0
			break
		}
	}
	return nil
}

func (w *witness) hear(ctx context.Context, chain *ibcclient.Chain, header *cmttypes.Header) error {
	if bytes.Equal(header.EvidenceHash, noEvidence) {
		return nil
	}
	found, err := chain.EvidenceAt(ctx, header.Height)
	if err != nil {
		return err
	}
	if err := checkEvidence(found, header.EvidenceHash); err != nil {
		return err
	}
	for _, evidence := range found {
		w.accuse(evidence)
	}
	return nil
}

// hearReports takes the double votes that came to the chain in transactions, since its validators had no header for them.
func (w *witness) hearReports(ctx context.Context, chain *ibcclient.Chain) (err error) {
	if w.ownUntil(w.tip) == w.tip {
		return nil
	}
	answer, err := types.NewQueryClient(chain).DoubleVotes(ctx, &types.QueryDoubleVotesRequest{})
	if lacksModule(err) { // or runs a release that takes no reports
		return nil
	} else if err != nil {
		return err
	}
	charged := w.reported
	w.reported = map[string]bool{}
	for _, encoded := range answer.Evidence {
		if !charged[string(encoded)] {
			var votes cmtproto.DuplicateVoteEvidence
			malformed := votes.Unmarshal(encoded)
			evidence, invalid := cmttypes.DuplicateVoteEvidenceFromProto(&votes)
			// The history covers no later height than the tip.
			if err = cmp.Or(err, malformed, invalid); malformed != nil || invalid != nil || evidence.Height() > w.tip || len(w.charges) >= maxCharges {
				continue
			}
			w.accuse(evidence)
		}
		w.reported[string(encoded)] = true
	}
	return err
}

// accuse passes over evidence for which no provider's validator answers.
func (w *witness) accuse(evidence cmttypes.Evidence) {
	consumerID, ok := consumerAt(w.incumbent, w.history, answersAsOf(w.history, evidence))
	i := infraction{evidence, consumerID}
	key := i.key()
	if ok && !slices.ContainsFunc(w.charges, func(c *charge) bool { return c.offence == key }) {
		w.charges = append(w.charges, &charge{infraction: i, offence: key})
	}
}

// checkEvidence makes sure that an endpoint's evidence is well formed, and is what the header says.
func checkEvidence(found cmttypes.EvidenceList, hash []byte) (err error) {
	defer admit.Recover(&err) // CometBFT's checks panic on gaps that JSON allows
	for _, evidence := range found {
		if err := evidence.ValidateBasic(); err != nil {
			return err
		}
	}
	if !bytes.Equal(found.Hash(), hash) {
		return errors.New("the evidence is not what the header commits to")
	}
	return nil
}
