package failures

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/txindex"
)

const (
	// A server is asked for so long, and so many questions at a time.
	askServersFor, askedAtOnce = 20 * time.Second, 16
	// It earns more time as it answers, or a liar would have the only word on the end of a long list.
	earnedByAWord, askAtMostFor = 30 * time.Millisecond, 2 * time.Minute
	// A server that says catchingUp is asked again, since one late block has it say so.
	catchingUp, askAgainAfter = "catching up", 500 * time.Millisecond
)

// Fate is what some blocks made of a transaction.
type Fate int

// The fates that servers can speak for.
const (
	Unknown Fate = iota
	LeftWaiting
	Included // whether it ran or failed
)

// Servers are those whom a node asks about blocks that it has skipped.
//
// No hash covers a server's index, and an honest one may have pruned the block that would prove its word. So they are
// counted, and only a dispute calls for the block.
type Servers struct {
	Addresses []string
	// Header returns one that the node has verified. It is nil if the node will never have those of skipped blocks.
	Header func(height int64) (*cmttypes.Header, error)
	// MayHaveRun reports whether the node's state leaves it open that some block ran a transaction.
	MayHaveRun func(tx []byte) bool
}

// A tally is what the servers have said of one transaction.
type tally struct {
	leftWaiting, included int
}

// A witness is a server, with the transactions that it has placed in each block.
type witness struct {
	*rpchttp.HTTP
	placed map[int64]cmttypes.Txs
}

// Ask returns the fates that a block proves, or that more servers speak for than against, leaving out those that a block refutes.
func (s Servers) Ask(ctx context.Context, txs cmttypes.Txs, skipped txindex.Span) map[cmttypes.TxKey]Fate {
	var witnesses []witness
	for _, address := range slices.Compact(slices.Sorted(slices.Values(s.Addresses))) { // config.toml must name a lone server twice
		if server, err := admit.Dial(address); err == nil && len(txs) > 0 {
			witnesses = append(witnesses, witness{server, map[int64]cmttypes.Txs{}})
		}
	}
	tallies := s.hear(ctx, witnesses, txs, skipped)
	if s.Header != nil {
		s.checkDisputed(ctx, witnesses, tallies)
	}
	fates := map[cmttypes.TxKey]Fate{}
	for key, said := range tallies {
		if said.included > said.leftWaiting {
			fates[key] = Included
		} else if said.leftWaiting > said.included {
			fates[key] = LeftWaiting
		}
	}
	return fates
}

// hear returns once most of the servers say that each transaction was left waiting, or none has more to say.
// No number of words for "included" ends it, since that drops a yes, and a liar is always the quickest.
func (s Servers) hear(ctx context.Context, witnesses []witness, txs cmttypes.Txs, skipped txindex.Span) map[cmttypes.TxKey]tally {
	ctx, done := context.WithTimeout(ctx, askAtMostFor)
	defer done()
	var mu sync.Mutex
	var asking sync.WaitGroup
	tallies, settled := map[cmttypes.TxKey]tally{}, map[cmttypes.TxKey]bool{}
	for _, w := range witnesses {
		asking.Go(func() {
			ctx, giveUp := context.WithCancel(ctx)
			deadline, timer := time.Now().Add(askServersFor), time.AfterFunc(askServersFor, giveUp)
			defer timer.Stop()
			s.question(ctx, w, txs, skipped, func(tx cmttypes.Tx, fate Fate, height int64) {
				key := tx.Key()
				mu.Lock()
				defer mu.Unlock()
				deadline = deadline.Add(earnedByAWord)
				timer.Reset(time.Until(deadline))
				said := tallies[key]
				if fate == Included {
					said.included++
				} else {
					said.leftWaiting++
				}
				if height > 0 {
					w.placed[height] = append(w.placed[height], tx)
				}
				if tallies[key] = said; 2*said.leftWaiting > len(witnesses) {
					settled[key] = true
				}
				if len(settled) == len(txs) {
					done()
				}
			})
		})
	}
	asking.Wait()
	return tallies
}

// question notes each fate that a server speaks for, with the block that it gives for an included one, or 0.
func (s Servers) question(ctx context.Context, w witness, txs cmttypes.Txs, skipped txindex.Span, note func(cmttypes.Tx, Fate, int64)) {
	var held txindex.Span
	if status, err := w.Status(ctx); err == nil {
		// Its last block may not be indexed yet.
		held = txindex.Span{First: status.SyncInfo.EarliestBlockHeight, Last: status.SyncInfo.LatestBlockHeight - 1}
	}
	var questions errgroup.Group
	questions.SetLimit(askedAtOnce)
	for _, tx := range txs {
		questions.Go(func() error {
			found, err := w.find(ctx, tx)
			for err != nil && strings.Contains(err.Error(), catchingUp) && wait.Sleep(ctx, askAgainAfter) {
				found, err = w.find(ctx, tx)
			}
			if err == nil {
				// A server that has only been told the hash cannot give the bytes. An earlier failure hides any later one, and the node reads later blocks itself.
				if bytes.Equal(found.Tx, tx) && covers(skipped, txindex.Span{First: found.Height, Last: found.Height}) {
					note(tx, Included, found.Height)
				}
			} else if fate := fateIn(err.Error(), tx, held, skipped); fate == LeftWaiting || fate == Included && s.MayHaveRun(tx) {
				note(tx, fate, 0)
			}
			return nil
		})
	}
	_ = questions.Wait()
}

// find also finds a failure that the server withholds from wallets. Its block may be pruned, as the node's need to skip suggests.
func (w witness) find(ctx context.Context, tx cmttypes.Tx) (*coretypes.ResultTx, error) {
	found, err := w.Tx(ctx, tx.Hash(), false)
	if match := withheld.FindStringSubmatch(fmt.Sprint(err)); match != nil && strings.HasSuffix(err.Error(), Fingerprint(tx)) {
		height, _ := strconv.ParseInt(match[1], 10, 64)
		return &coretypes.ResultTx{Height: height, Tx: tx}, nil
	}
	return found, err
}

// checkDisputed holds each word for "included" that some server denies against its block, whoever shows that.
// A word that the block refutes is struck out, and one that it bears out ends the dispute.
func (s Servers) checkDisputed(ctx context.Context, witnesses []witness, tallies map[cmttypes.TxKey]tally) {
	ctx, done := context.WithTimeout(ctx, askServersFor)
	defer done()
	disputed := map[int64][]cmttypes.TxKey{} // a key for each server's word
	for _, w := range witnesses {
		for height, placed := range w.placed {
			for _, tx := range placed {
				if key := tx.Key(); tallies[key].leftWaiting > 0 {
					disputed[height] = append(disputed[height], key)
				}
			}
		}
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	heights := slices.Collect(maps.Keys(disputed))
	for _, w := range witnesses {
		asking.Go(func() {
			// Its own first, so that a liar's many heights cannot keep it from proving them.
			turn := slices.Clone(heights)
			slices.SortFunc(turn, func(a, b int64) int { return len(w.placed[b]) - len(w.placed[a]) })
			for _, height := range turn {
				held, shown := s.shownBy(ctx, w, height)
				if !shown {
					continue
				}
				mu.Lock()
				for _, key := range disputed[height] {
					said := tallies[key]
					if held[key] {
						said.leftWaiting = 0
					} else {
						said.included--
					}
					tallies[key] = said
				}
				if delete(disputed, height); len(disputed) == 0 {
					done()
				}
				mu.Unlock()
			}
		})
	}
	asking.Wait()
}

// shownBy returns a block's transactions, if the server shows those that the header vouches for.
func (s Servers) shownBy(ctx context.Context, w witness, height int64) (map[cmttypes.TxKey]bool, bool) {
	shown, err := w.Block(ctx, &height)
	if err != nil || shown.Block == nil {
		return nil, false
	}
	header, err := s.Header(height)
	for err != nil && wait.Sleep(ctx, askAgainAfter) { // the archive is still being filled in
		header, err = s.Header(height)
	}
	if err != nil || !bytes.Equal(shown.Block.Txs.Hash(), header.DataHash) {
		return nil, false
	}
	held := map[cmttypes.TxKey]bool{}
	for _, tx := range shown.Block.Txs {
		held[tx.Key()] = true
	}
	return held, true
}

// These are the words of a node of ours.
var (
	perhapsARepeat = regexp.MustCompile(`changed nothing in block (\d+)`)
	withheld       = regexp.MustCompile(`in block (\d+),.* may still take effect`)
	notFound       = regexp.MustCompile(`not found (?:up to height|in blocks (\d+) to) (\d+)`)
)

// fateIn reads a server's error. A stock one does not say where it has searched, so that is taken to be the blocks that it holds.
func fateIn(answer string, tx cmttypes.Tx, held, skipped txindex.Span) Fate {
	height := func(digits string) int64 {
		number, _ := strconv.ParseInt(digits, 10, 64)
		return number
	}
	var searched txindex.Span
	if match := perhapsARepeat.FindStringSubmatch(answer); match != nil && height(match[1]) >= skipped.First {
		return Included
	} else if match := notFound.FindStringSubmatch(answer); match != nil {
		searched = txindex.Span{First: height(match[1]), Last: height(match[2])}
	} else if strings.HasSuffix(answer, fmt.Sprintf("tx (%X) not found", tx.Hash())) {
		searched = held
	}
	if covers(searched, skipped) {
		return LeftWaiting
	}
	return Unknown
}

func covers(a, b txindex.Span) bool { return a.First <= b.First && b.Last <= a.Last }

// Fingerprint ends an error that withholds a failure. It shows that the server has the transaction's bytes, and does not give them away.
func Fingerprint(tx []byte) string {
	return fmt.Sprintf(" (fingerprint %.16X)", sha256.Sum256(slices.Concat([]byte("withheld"), tx)))
}
