package courier

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/light"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
)

const (
	// A block is trusted for its chain's unbonding period, after which its validators have nothing to lose by forging.
	longestLife, unprovenLife = 14 * day, day
	// renewEvery is well within the time for which pruned nodes keep blocks.
	renewEvery = 10 * time.Minute
)

// Checkpoint is a block that the operator trusts. It is written as "HEIGHT:HASH".
type Checkpoint string

func checkpointOf(block *cmttypes.LightBlock) Checkpoint {
	return Checkpoint(fmt.Sprintf("%d:%X", block.Height, block.Hash()))
}

func (c Checkpoint) parse() (height int64, hash []byte, _ error) {
	number, digits, _ := strings.Cut(string(c), ":")
	height, badHeight := strconv.ParseInt(number, 10, 64)
	hash, badHash := hex.DecodeString(digits)
	if badHeight != nil || badHash != nil || height <= 0 || len(hash) != tmhash.Size {
		return 0, nil, errors.New("it is not a block's height and hash, as HEIGHT:HASH")
	}
	return height, hash, nil
}

// checkpoints remembers the newest block that has been verified from the configured one, which endpoints will prune.
type checkpoints struct {
	book *spendingBook // nil to remember nothing
	name string

	mu     sync.Mutex
	newest trustedBlock
}

// trustedBlock is a checkpoint, with the unbonding period in its state. That is zero until it has been proven.
type trustedBlock struct {
	Checkpoint
	unbonding time.Duration
}

func (c *checkpoints) keepIn(book *spendingBook, chainID string, configured Checkpoint) {
	c.book, c.name = book, fmt.Sprintf("%s: verified from %s", chainID, configured)
	for block, unbonding := range book.standing(c.name) {
		c.newest = trustedBlock{Checkpoint(block), time.Duration(unbonding)}
	}
}

func (c *checkpoints) get() trustedBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest
}

func (c *checkpoints) set(block trustedBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest = block; c.book != nil {
		c.book.setStanding(c.name, map[string]uint64{string(block.Checkpoint): uint64(block.unbonding)})
		c.book.enterAll(nil)
	}
}

// tipAfterCheckpoint is the tip, if a light client could get there from the checkpoint.
func (h *host) tipAfterCheckpoint(ctx context.Context) (*cmttypes.LightBlock, error) {
	from := cmp.Or(h.checkpoints.get(), trustedBlock{Checkpoint: h.config.Trust})
	height, hash, err := from.parse()
	if err != nil {
		return nil, err
	}
	trusted, err := h.chain.LightBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(trusted.Hash(), hash) {
		return nil, fmt.Errorf("block %d is not the checkpoint", height)
	}
	if from.unbonding == 0 {
		from.unbonding = provenUnbonding(ctx, h.chain, trusted)
	}
	if time.Since(trusted.Time) > min(cmp.Or(from.unbonding, unprovenLife), longestLife) {
		return nil, fmt.Errorf("the validators of block %d may have unbonded", height)
	}
	tip, err := h.chain.Tip(ctx)
	if err != nil || bytes.Equal(tip.Hash(), hash) {
		return tip, err
	}
	next, err := h.chain.Validators(ctx, height+1, trusted.NextValidatorsHash)
	if err == nil {
		_, err = ibcclient.FindPath(ctx, h.chain, ibcclient.Trust{Height: height, Next: next, Level: light.DefaultTrustLevel}, tip, ibcclient.Bisect)
	}
	return tip, err
}

// renewCheckpoint has nothing to do for a single endpoint, which differs from nobody.
func (h *host) renewCheckpoint(ctx context.Context, line *line) {
	var trouble backoff
	for pause := time.Duration(0); h.chain.Endpoints() > 1 && wait.Sleep(ctx, pause); {
		err := h.moveCheckpoint(ctx)
		if pause = renewEvery; err != nil {
			pause = surveyEvery
		}
		if risk := riskOf(err); (err == nil || risk.Cause == NoTrust) && trouble.note(ctx, err) && h.config.Trust != "" { // the links report the rest
			line.report(risk)
		}
	}
}

// moveCheckpoint begins again as name-clients would, if the last one has lapsed or been pruned.
func (h *host) moveCheckpoint(ctx context.Context) error {
	blocks := fromEachEndpoint(ctx, h.chain, h.tipAfterCheckpoint)
	if len(blocks) == 0 {
		if _, err := h.chain.Tip(ctx); err != nil {
			return err
		}
		agreed, err := agreedBlock(ctx, h.chain)
		if err != nil {
			return knownRisk{NoTrust, fmt.Sprintf("no endpoint leads on from the trusted block, which may have lapsed or been pruned, and no other is trusted while %v", err)}
		}
		blocks = append(blocks, agreed)
	}
	newest := slices.MaxFunc(blocks, func(a, b *cmttypes.LightBlock) int { return cmp.Compare(a.Height, b.Height) })
	periods := fromEachEndpoint(ctx, h.chain, func(ctx context.Context) (time.Duration, error) { return provenUnbonding(ctx, h.chain, newest), nil })
	h.checkpoints.set(trustedBlock{checkpointOf(newest), slices.Max(periods)})
	return nil
}

func agreedCheckpoint(ctx context.Context, chain *ibcclient.Chain) (Checkpoint, error) {
	block, err := agreedBlock(ctx, chain)
	if err != nil {
		return "", err
	}
	return checkpointOf(block), nil
}

// agreedBlock is a recent block that every endpoint has. All must answer, or a liar would need only to silence the rest.
func agreedBlock(ctx context.Context, chain *ibcclient.Chain) (*cmttypes.LightBlock, error) {
	tips := fromEachEndpoint(ctx, chain, chain.Tip)
	if len(tips) < chain.Endpoints() {
		return nil, errors.New("not every endpoint answers")
	}
	lowest := slices.MinFunc(tips, func(a, b *cmttypes.LightBlock) int { return cmp.Compare(a.Height, b.Height) })
	said := fromEachEndpoint(ctx, chain, func(ctx context.Context) (Checkpoint, error) {
		block, err := chain.LightBlock(ctx, lowest.Height)
		if err != nil {
			return "", err
		}
		return checkpointOf(block), nil
	})
	if len(said) < chain.Endpoints() || len(slices.Compact(append(said, checkpointOf(lowest)))) > 1 || time.Since(lowest.Time) > day {
		return nil, errors.New("its endpoints do not all have the same recent block")
	}
	return lowest, nil
}
