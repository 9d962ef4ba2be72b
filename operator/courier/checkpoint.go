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
	// checkpointLife is within the usual unbonding period, after which a block's validators have nothing to lose by forging.
	checkpointLife = 14 * day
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
	newest Checkpoint
}

func (c *checkpoints) keepIn(book *spendingBook, chainID string, configured Checkpoint) {
	c.book, c.name = book, fmt.Sprintf("%s: verified from %s", chainID, configured)
	for block := range book.standing(c.name) {
		c.newest = Checkpoint(block)
	}
}

func (c *checkpoints) get() Checkpoint {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest
}

func (c *checkpoints) set(block Checkpoint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest = block; c.book != nil {
		c.book.setStanding(c.name, map[string]uint64{string(block): 0})
		c.book.enterAll(nil)
	}
}

// tipAfterCheckpoint is the tip, if a light client could get there from the checkpoint.
func (h *host) tipAfterCheckpoint(ctx context.Context) (*cmttypes.LightBlock, error) {
	height, hash, err := cmp.Or(h.checkpoints.get(), h.config.Trust).parse()
	if err != nil {
		return nil, err
	}
	trusted, err := h.chain.LightBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(trusted.Hash(), hash) || time.Since(trusted.Time) > checkpointLife {
		return nil, fmt.Errorf("block %d is not the checkpoint, or is too old", height)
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

func (h *host) renewCheckpoint(ctx context.Context) {
	for pause := time.Duration(0); h.config.Trust != "" && wait.Sleep(ctx, pause); {
		pause = surveyEvery
		if tips := fromEachEndpoint(ctx, h.chain, h.tipAfterCheckpoint); len(tips) > 0 {
			h.checkpoints.set(checkpointOf(slices.MaxFunc(tips, func(a, b *cmttypes.LightBlock) int { return cmp.Compare(a.Height, b.Height) })))
			pause = renewEvery
		}
	}
}

// agreedCheckpoint is a recent block that every endpoint has. All must answer, or a liar would need only to silence the rest.
func agreedCheckpoint(ctx context.Context, chain *ibcclient.Chain) (Checkpoint, error) {
	tips := fromEachEndpoint(ctx, chain, chain.Tip)
	if len(tips) < chain.Endpoints() {
		return "", errors.New("not every endpoint answers")
	}
	lowest := slices.MinFunc(tips, func(a, b *cmttypes.LightBlock) int { return cmp.Compare(a.Height, b.Height) })
	said := fromEachEndpoint(ctx, chain, func(ctx context.Context) (Checkpoint, error) {
		block, err := chain.LightBlock(ctx, lowest.Height)
		if err != nil {
			return "", err
		}
		return checkpointOf(block), nil
	})
	if len(said) < chain.Endpoints() || len(slices.Compact(said)) > 1 || time.Since(lowest.Time) > day {
		return "", errors.New("its endpoints do not all have the same recent block")
	}
	return said[0], nil
}
