package node

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/mempool"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/txindex"
)

const (
	// codePatience is how long a refusal waits for the index to reach the last block, and how long it may search that.
	codePatience = 200 * time.Millisecond
	// vettingPatience is how long it waits for a place in vetting.
	vettingPatience = 2 * time.Second
	// signaturesSought is more than the SDK lets a transaction have by default.
	signaturesSought = 16
	// shortestSignature keeps a stranger from a search for nothing, which CometBFT takes for the start of many values.
	shortestSignature = 32
)

var (
	errNotYet     = fmt.Errorf("%w: this node cannot yet tell whether a block has run this very transaction", ErrCatchingUp)
	errUnsearched = errors.New("this very transaction may have been saved, or a copy of it, in a block that this node cannot search; ask one that has older blocks")
)

// vetting has a place for each refusal that is being looked into. They cost a stranger nothing, and the RPC gives broadcasts no turns.
// One that names a large transaction takes long, so the places are shared among addresses by time.
var vetting = fair.NewTurns(vettedAtOnce, time.Hour)

var vettedAtOnce = max(1, runtime.GOMAXPROCS(0)/4)

// vetCode is [seam.Host.VetCode]. A mempool remembers only what blocks have lately run, and nothing after a start.
func (f *follower) vetCode(from fair.Client, tx cmttypes.Tx, verdict *abci.ResponseCheckTx) error {
	if from == (fair.Client{}) {
		from = f.senders.of(tx)
	}
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		soon, err := f.vetCodeNow(from, tx, verdict)
		switch {
		case soon && time.Since(began) < codePatience:
		case errors.Is(err, errNotYet), errors.Is(err, errUnsearched):
			return fmt.Errorf("%w: %s", err, verdict.Log)
		default:
			return err
		}
	}
}

// vetCodeNow also says whether the index is about to know better.
func (f *follower) vetCodeNow(from fair.Client, tx cmttypes.Tx, verdict *abci.ResponseCheckTx) (soon bool, _ error) {
	patient, cancel := context.WithTimeout(context.Background(), vettingPatience)
	defer cancel()
	endTurn, err := vetting.Await(patient, from)
	if err != nil {
		return false, errNotYet
	}
	defer endTurn()
	var result txindex.Lookup
	if f.indexes() {
		result = f.finder.LookUp(context.Background(), tx.Hash())
	}
	switch {
	case result.Ran():
		return false, mempool.ErrTxInCache
	case result.Pending() && sequenceIsUsed(verdict.Log):
		return result.Unindexed, errNotYet
	}
	claims, signed := claimsOf(f.Home, tx)
	switch {
	case !signed || f.anyIsUnused(claims):
		return false, nil
	case !f.indexes():
		return false, errUnsearched
	}
	behind := f.index.Last() < f.tip.Last().Height
	rival, err := f.rivalOf(tx, claims)
	switch {
	case rival != nil && bytes.Equal(rival, tx):
		return false, mempool.ErrTxInCache
	case rival != nil && copies.IsCopy(rival, tx):
		return false, copies.ErrCopied
	case rival != nil:
		return false, nil
	case behind || errors.Is(err, txindex.ErrFilling):
		return behind, errNotYet
	case len(claims) == 0 && err == nil && (result.Found != nil || result.Certain): // unordered, so nothing need have taken its place
		return false, nil
	}
	return false, errUnsearched
}

// rivalOf returns what has used a transaction's first claim or, if it makes none, its signature; or nil. It goes by the ante handler's events.
func (f *follower) rivalOf(tx cmttypes.Tx, claims []claim) (cmttypes.Tx, error) {
	ctx, cancel := context.WithTimeout(context.Background(), codePatience)
	defer cancel()
	if len(claims) > 0 {
		return f.findByEvent(ctx, sdk.AttributeKeyAccountSequence, fmt.Sprintf("%s/%d", claims[0].account, claims[0].sequence), func(other cmttypes.Tx) bool {
			made, _ := claimsOf(f.Home, other) // a chain's own handler may leave that event of an unordered transaction too
			return slices.ContainsFunc(made, claims[0].equals)
		})
	}
	signatures := slices.DeleteFunc(copies.Signatures(tx), func(signature []byte) bool { return len(signature) < shortestSignature })
	for _, signature := range signatures[:min(len(signatures), signaturesSought)] {
		rival, err := f.findByEvent(ctx, sdk.AttributeKeySignature, base64.StdEncoding.EncodeToString(signature), func(other cmttypes.Tx) bool {
			return copies.IsCopy(other, tx)
		})
		if rival != nil || err != nil {
			return rival, err
		}
	}
	return nil, nil
}

func (f *follower) findByEvent(ctx context.Context, key, value string, fits func(cmttypes.Tx) bool) (cmttypes.Tx, error) {
	q, err := query.New(fmt.Sprintf("%s.%s='%s'", sdk.EventTypeTx, key, value))
	if err != nil {
		return nil, err
	}
	found, err := f.index.Txs(ctx, q)
	for _, other := range found {
		if fits(other.Tx) {
			return other.Tx, nil
		}
	}
	return nil, err
}

func sequenceIsUsed(complaint string) bool {
	match := sequenceMismatch.FindStringSubmatch(complaint)
	if match == nil {
		return false
	}
	expected, _ := strconv.ParseUint(match[2], 10, 64)
	got, _ := strconv.ParseUint(match[4], 10, 64)
	return got < expected
}

// servicesClient is the node as gRPC and REST reach it. The SDK makes codes of the mempool's errors,
// and a wallet takes any code for final. So a transaction that waits, or has run, gets code 0 there.
type servicesClient struct {
	rpcclient.Client
	f *follower
}

func (c servicesClient) BroadcastTxSync(ctx context.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	return c.broadcast(ctx, tx, c.Client.BroadcastTxSync)
}

func (c servicesClient) BroadcastTxAsync(ctx context.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	return c.broadcast(ctx, tx, c.Client.BroadcastTxAsync)
}

func (c servicesClient) broadcast(ctx context.Context, tx cmttypes.Tx, send func(context.Context, cmttypes.Tx) (*coretypes.ResultBroadcastTx, error)) (*coretypes.ResultBroadcastTx, error) {
	result, err := send(ctx, tx)
	if err == nil {
		return result, nil
	}
	cached := strings.Contains(err.Error(), mempool.ErrTxInCache.Error())
	if m, standard := c.f.mempool.(*stockMempool); cached && standard && c.f.Comet.Mempool.KeepInvalidTxsInCache {
		cached = m.holds(tx) // or else it may be there for having been refused
	}
	if cached || c.f.indexes() && c.f.finder.LookUp(ctx, tx.Hash()).Ran() {
		return &coretypes.ResultBroadcastTx{Hash: tx.Hash()}, nil
	}
	return nil, err
}
