package watcher

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtmath "github.com/cometbft/cometbft/libs/math"
	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/light/provider"
	lighthttp "github.com/cometbft/cometbft/light/provider/http"
	"github.com/cometbft/cometbft/light/store"
	lightdb "github.com/cometbft/cometbft/light/store/db"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
)

const (
	defaultMaxSleep = time.Minute
	// wakeTimeout bounds one waking, with its retries.
	wakeTimeout = 10 * time.Second
	// At the end of a run all the watchers wake together, and a crowd of them queues at the endpoints.
	crowd, crowdedTimeout = 125, 25 * time.Second
	retryInterval         = time.Second
)

type watcher struct {
	Config
	trustLevel cmtmath.Fraction
	endpoint   provider.Provider
	trusted    store.Store
	record     *record.Writer
}

// Run follows the chain until ctx ends, and then wakes once more.
func Run(ctx context.Context, cfg Config) error {
	level, err := cmtmath.ParseFraction(cfg.TrustLevel)
	if err != nil {
		return fmt.Errorf("trust level: %w", err)
	}
	endpoint, err := lighthttp.New(cfg.ChainID, "http://"+cfg.RPC)
	if err != nil {
		return fmt.Errorf("endpoint: %w", err)
	}
	writer, err := record.Create(cfg.RecordDir, cfg.Name)
	if err != nil {
		return fmt.Errorf("start the record: %w", err)
	}
	w := &watcher{cfg, level, endpoint, lightdb.New(dbm.NewMemDB(), cfg.ChainID), writer}
	return errors.Join(w.follow(ctx), writer.Close())
}

func (w *watcher) follow(ctx context.Context) error {
	root, err := w.endpoint.LightBlock(ctx, 0)
	for err != nil {
		if !wait.Sleep(ctx, retryInterval) {
			return fmt.Errorf("no first header: %w", err)
		}
		root, err = w.endpoint.LightBlock(ctx, 0)
	}
	if err := w.trusted.SaveLightBlock(root); err != nil {
		return err
	}
	w.write(root, nil)

	draws := rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "watcher/%d/%s", w.Seed, w.Name))))
	for more := true; more; {
		more = wait.Sleep(ctx, time.Duration(draws.Int64N(int64(cmp.Or(w.MaxSleep, defaultMaxSleep)))))
		w.wake(context.WithoutCancel(ctx))
	}
	return nil
}

// wake tries to reach the tip, and records how each try ended.
func (w *watcher) wake(ctx context.Context) {
	timeout := wakeTimeout
	if w.Watchers > crowd {
		timeout = crowdedTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		block, err := w.catchUp(ctx)
		w.write(block, err)
		if err == nil || errors.As(err, new(light.ErrOldHeaderExpired)) || !wait.Sleep(ctx, retryInterval) {
			return
		}
	}
}

// catchUp uses a new client each time, since one gives up for good on an endpoint that failed it.
func (w *watcher) catchUp(ctx context.Context) (*cmttypes.LightBlock, error) {
	client, err := light.NewClientFromTrustedStore(w.ChainID, w.TrustingPeriod,
		w.endpoint, []provider.Provider{w.endpoint}, w.trusted, light.SkippingVerification(w.trustLevel))
	if err != nil {
		return nil, err
	}
	if _, err := client.Update(ctx, time.Now()); err != nil {
		return nil, err
	}
	return client.TrustedLightBlock(0)
}

func (w *watcher) write(block *cmttypes.LightBlock, err error) {
	var followed record.Followed
	if err != nil {
		followed.Error = err.Error()
	} else {
		followed.Height, followed.Hash = block.Height, block.Hash()
	}
	w.record.Write(record.Entry{Chain: w.ChainID, Node: w.Name, Followed: &followed})
}
