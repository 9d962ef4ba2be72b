package failures

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/txsearch"
)

// Servers are asked for so long, and each so many questions at a time.
const askServersFor, askedAtOnce = 20 * time.Second, 16

// A server that says catchingUp is asked again, since one late block has it say so.
const catchingUp, askAgainAfter = "catching up", 500 * time.Millisecond

// Fate is what some blocks made of a transaction.
type Fate int

// A server's word for a later one of these counts over another's for an earlier.
const (
	Unknown Fate = iota
	LeftWaiting
	Included // whether it ran or failed
)

// AskServers is for a node that has skipped some blocks. It returns once some server has spoken for each transaction, or none can.
//
// No hash covers a server's index. But one that would lie to revive a payment could as well send it itself.
func AskServers(ctx context.Context, addresses []string, txs cmttypes.Txs, skipped txsearch.Span) map[cmttypes.TxKey]Fate {
	ctx, done := context.WithTimeout(ctx, askServersFor)
	defer done()
	var mu sync.Mutex
	fates := map[cmttypes.TxKey]Fate{}
	note := func(key cmttypes.TxKey, fate Fate) {
		mu.Lock()
		defer mu.Unlock()
		if fate > fates[key] {
			fates[key] = fate
		}
		if len(fates) == len(txs) {
			done()
		}
	}
	var servers sync.WaitGroup
	for _, address := range addresses {
		if server, err := admit.Dial(address); err == nil && len(txs) > 0 {
			servers.Go(func() { ask(ctx, server, txs, skipped, note) })
		}
	}
	servers.Wait()
	return fates
}

func ask(ctx context.Context, server *rpchttp.HTTP, txs cmttypes.Txs, skipped txsearch.Span, note func(cmttypes.TxKey, Fate)) {
	var held txsearch.Span
	if status, err := server.Status(ctx); err == nil {
		// Its last block may not be indexed yet.
		held = txsearch.Span{First: status.SyncInfo.EarliestBlockHeight, Last: status.SyncInfo.LatestBlockHeight - 1}
	}
	var questions errgroup.Group
	questions.SetLimit(askedAtOnce)
	for _, tx := range txs {
		questions.Go(func() error {
			found, err := server.Tx(ctx, tx.Hash(), false)
			for err != nil && strings.Contains(err.Error(), catchingUp) && wait.Sleep(ctx, askAgainAfter) {
				found, err = server.Tx(ctx, tx.Hash(), false)
			}
			if err != nil {
				note(tx.Key(), fateIn(err.Error(), tx, held, skipped))
			} else if found.Height >= skipped.First { // an earlier failure hides any later one
				note(tx.Key(), Included)
			}
			return nil
		})
	}
	_ = questions.Wait()
}

// These are the words of a node of ours.
var (
	perhapsARepeat = regexp.MustCompile(`changed nothing in block (\d+)`)
	notFound       = regexp.MustCompile(`not found (?:up to height|in blocks (\d+) to) (\d+)`)
)

// fateIn reads a server's error. A stock one does not say where it has searched, so that is taken to be the blocks that it holds.
func fateIn(answer string, tx cmttypes.Tx, held, skipped txsearch.Span) Fate {
	height := func(digits string) int64 {
		number, _ := strconv.ParseInt(digits, 10, 64)
		return number
	}
	var searched txsearch.Span
	if match := perhapsARepeat.FindStringSubmatch(answer); match != nil && height(match[1]) >= skipped.First {
		return Included
	} else if match := notFound.FindStringSubmatch(answer); match != nil {
		searched = txsearch.Span{First: height(match[1]), Last: height(match[2])}
	} else if strings.HasSuffix(answer, fmt.Sprintf("tx (%X) not found", tx.Hash())) {
		searched = held
	}
	if covers(searched, skipped) {
		return LeftWaiting
	}
	return Unknown
}

func covers(a, b txsearch.Span) bool { return a.First <= b.First && b.Last <= a.Last }
