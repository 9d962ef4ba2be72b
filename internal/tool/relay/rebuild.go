package relay

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
)

const (
	shortestRebuild = 100 // packets: the events of fewer cost less than the further requests
	// blockBytesPerSend is how much of a block is worth reading in place of one transfer's events.
	blockBytesPerSend = 8 << 10
	mostVouchers      = 100 // that are looked up in one rebuild
	longestPath       = 4 << 10
	heightsAtOnce     = 20 * ibcclient.MetasAtOnce
	// fruitless is how long a rebuild goes on while it finds nothing.
	fruitless = 10 * time.Second
)

func (s *sends) mayBeTransfers() bool {
	return s != nil && (s.source.IsV2() || s.source.Port == transfertypes.PortID)
}

// rebuild makes packets from the transfers in blocks, which a node gives for a small part of what their events cost it.
// A packet is kept only if it has the hash that state holds, so neither a transfer that failed nor a false block can mislead.
type rebuild struct {
	sends
	cache    *eventCache
	protocol protocol
	wanted   map[ibcclient.Commitment][]eventKey // equal transfers have one hash
	found    func()

	mu    sync.Mutex
	paths map[string]string // of vouchers
}

// rebuildSends reads the blocks from lowest to highest, but for those that seem to be mostly of other transactions.
func (c *eventCache) rebuildSends(ctx context.Context, of sends, missing []eventKey, lowest, highest int64) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	idle := time.AfterFunc(fruitless, giveUp)
	defer idle.Stop()
	r := &rebuild{
		sends: of, cache: c, protocol: missing[0].protocol, found: func() { idle.Reset(fruitless) },
		wanted: map[ibcclient.Commitment][]eventKey{}, paths: map[string]string{},
	}
	for _, key := range missing {
		hash := of.committed[key.sequence]
		r.wanted[hash] = append(r.wanted[hash], key)
	}
	largest := blockBytesPerSend * len(missing) / int(highest-lowest+1)
	requests := newFanOut(ctx, c.chain, parallelRequests)
	for first := lowest; first <= highest && ctx.Err() == nil; first += heightsAtOnce {
		metas := make([][]*cmttypes.BlockMeta, min(highest-first, heightsAtOnce-1)/ibcclient.MetasAtOnce+1)
		requests.each(len(metas), func(i int) {
			from := first + int64(i)*ibcclient.MetasAtOnce
			metas[i], _ = c.chain.BlockMetas(ctx, from, min(from+ibcclient.MetasAtOnce-1, highest)) // later ones may not be pruned
		})
		worthReading := slices.DeleteFunc(slices.Concat(metas...), func(meta *cmttypes.BlockMeta) bool { return meta.NumTxs <= 0 || meta.BlockSize > largest })
		requests.each(len(worthReading), func(i int) { r.read(ctx, worthReading[i].Header.Height) })
	}
}

func (r *rebuild) read(ctx context.Context, height int64) {
	defer admit.Recover(new(error))
	txs, _ := r.cache.chain.TxsAt(ctx, height) // its sends are left to the index
	for msg := range transfersIn(txs, r.source.ID) {
		path := r.pathOf(ctx, msg.Token.Denom)
		if path == "" {
			continue
		}
		data := transfertypes.NewFungibleTokenPacketData(path, msg.Token.Amount.String(), msg.Sender, msg.Receiver, msg.Memo)
		for _, key := range r.claim(r.protocol.transfer(msg, data, r.destination, 1).commitment) { // which does not cover the sequence
			r.cache.learn(map[eventKey]packet{key: r.protocol.transfer(msg, data, r.destination, key.sequence)})
			r.found()
		}
	}
}

func (r *rebuild) claim(hash ibcclient.Commitment) []eventKey {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer delete(r.wanted, hash)
	return r.wanted[hash]
}

// pathOf is a denomination as a packet has it, or is empty if that is not known.
func (r *rebuild) pathOf(ctx context.Context, denom string) string {
	hash, isVoucher := strings.CutPrefix(denom, transfertypes.DenomPrefix+"/")
	if !isVoucher {
		return denom
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, asked := r.paths[hash]; !asked && len(r.paths) < mostVouchers {
		response, _ := transfertypes.NewQueryClient(r.cache.chain).Denom(ctx, &transfertypes.QueryDenomRequest{Hash: hash}) // older chains lack the query
		if r.paths[hash] = ""; response.GetDenom() != nil && response.Size() <= longestPath {
			r.paths[hash] = response.Denom.Path()
		}
	}
	return r.paths[hash]
}

// transfersIn picks out the transfers over one channel or client.
func transfersIn(txs cmttypes.Txs, source string) iter.Seq[*transfertypes.MsgTransfer] {
	url := sdk.MsgTypeURL(new(transfertypes.MsgTransfer))
	return func(yield func(*transfertypes.MsgTransfer) bool) {
		for _, tx := range txs {
			var raw txtypes.TxRaw
			var body txtypes.TxBody
			if raw.Unmarshal(tx) != nil || body.Unmarshal(raw.BodyBytes) != nil {
				continue
			}
			for _, packed := range body.Messages {
				msg := new(transfertypes.MsgTransfer)
				if packed.TypeUrl == url && msg.Unmarshal(packed.Value) == nil && msg.SourcePort == transfertypes.PortID && msg.SourceChannel == source &&
					!msg.Token.Amount.IsNil() && !yield(msg) {
					return
				}
			}
		}
	}
}
