package node

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/mempool"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/node/internal/txsearch"
)

// codePatience is how long a refusal waits for the index to reach the last block.
const codePatience = 200 * time.Millisecond

// vetCode is [seam.Host.VetCode]. A mempool remembers only what blocks have lately run, and nothing after a start.
func (f *follower) vetCode(tx cmttypes.Tx, verdict *abci.ResponseCheckTx) error {
	if !f.indexes() {
		return f.vetCodeByState(tx, verdict)
	}
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		switch result := f.lookUp(context.Background(), tx.Hash()); {
		case result.ran():
			return mempool.ErrTxInCache
		case result.pending() && sequenceIsUsed(verdict.Log):
			if !result.unindexed || time.Since(began) > codePatience {
				return fmt.Errorf("%w: this node cannot yet tell whether a block has run this very transaction: %s", ErrCatchingUp, verdict.Log)
			}
		case result.found != nil || result.certain:
			return nil
		default:
			return f.vetCodeByState(tx, verdict)
		}
	}
}

// vetCodeByState is for a node that lacks some blocks in its index. The code stands if the state or the index shows that these bytes never ran.
func (f *follower) vetCodeByState(tx cmttypes.Tx, verdict *abci.ResponseCheckTx) error {
	claims, signed := f.claimsOf(tx)
	if !signed || slices.ContainsFunc(claims, f.isUnused) || len(claims) > 0 && f.usedByAnother(claims[0], tx) {
		return nil
	}
	return fmt.Errorf("this very transaction may have been saved, in a block that this node cannot search; ask one that has older blocks: %s", verdict.Log)
}

// usedByAnother goes by the event that the ante handler leaves of each sequence that it uses.
func (f *follower) usedByAnother(c claim, tx cmttypes.Tx) bool {
	q, err := query.New(fmt.Sprintf("%s.%s='%s/%d'", sdk.EventTypeTx, sdk.AttributeKeyAccountSequence, c.account, c.sequence))
	if err != nil || !f.indexes() {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), codePatience)
	defer cancel()
	found, _ := f.index.Txs(ctx, q)
	return len(found) == 1 && !bytes.Equal(found[0].Tx, tx)
}

func (l lookup) ran() bool { return l.found != nil && !txsearch.ChangedNothing(l.found) }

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
	*rpchttp.HTTP
	f *follower
}

func (c servicesClient) BroadcastTxSync(ctx context.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	return c.broadcast(ctx, tx, c.HTTP.BroadcastTxSync)
}

func (c servicesClient) BroadcastTxAsync(ctx context.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	return c.broadcast(ctx, tx, c.HTTP.BroadcastTxAsync)
}

func (c servicesClient) broadcast(ctx context.Context, tx cmttypes.Tx, send func(context.Context, cmttypes.Tx) (*coretypes.ResultBroadcastTx, error)) (*coretypes.ResultBroadcastTx, error) {
	result, err := send(ctx, tx)
	if err == nil {
		return result, nil
	}
	cached := strings.Contains(err.Error(), mempool.ErrTxInCache.Error())
	if m, standard := c.f.mempool.(*stockMempool); cached && standard && c.f.comet.Mempool.KeepInvalidTxsInCache {
		cached = m.holds(tx) // or else it may be there for having been refused
	}
	if cached || c.f.indexes() && c.f.lookUp(ctx, tx.Hash()).ran() {
		return &coretypes.ResultBroadcastTx{Hash: tx.Hash()}, nil
	}
	return nil, err
}
