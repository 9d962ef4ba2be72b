package courier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/address"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"example.org/changeover/internal/ibcclient"
)

// proofTimeout is for each half of a proof: finding what to trust, and going from there to the balance.
const proofTimeout = 15 * time.Second

var errUnproven = errors.New("no endpoint proves the balance")

// provenBalance is the newest that an endpoint proves. What is trusted is a linked chain's client of this one.
func (h *host) provenBalance(ctx context.Context) (balance, error) {
	type proof struct {
		balance
		height int64
	}
	for _, linked := range h.linked {
		roots := linked.rootsOf(ctx, h.chain)
		if len(roots) == 0 {
			continue
		}
		proofs := fromEachEndpoint(ctx, h.chain, func(ctx context.Context) (proof, error) {
			tip, err := h.verifiedTip(ctx, roots)
			if err != nil {
				return proof{}, err
			}
			b, err := h.balanceAt(ctx, tip)
			return proof{b, tip.Height}, err
		})
		if len(proofs) > 0 {
			return slices.MaxFunc(proofs, func(a, b proof) int { return int(a.height - b.height) }).balance, nil
		}
	}
	return balance{}, errUnproven
}

// fromEachEndpoint gives the answers of those that have one in time.
func fromEachEndpoint[T any](ctx context.Context, chain *ibcclient.Chain, ask func(context.Context) (T, error)) (answers []T) {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for i := range chain.Endpoints() {
		asking.Go(func() {
			if answer, err := ask(chain.Only(ctx, i)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	asking.Wait()
	return answers
}

// rootsOf is the host's oldest client of a chain. Each of the host's endpoints has its say, so one honest one is enough there too.
func (h *host) rootsOf(ctx context.Context, chain *ibcclient.Chain) []*ibcclient.Client {
	return fromEachEndpoint(ctx, h.chain, func(ctx context.Context) (*ibcclient.Client, error) { return h.oldestClientOf(ctx, chain) })
}

func (h *host) oldestClientOf(ctx context.Context, chain *ibcclient.Chain) (*ibcclient.Client, error) {
	ids, _ := h.clientsOf(ctx, chain) // the beginning of the list will do
	for _, id := range ids {
		if client, err := h.chain.Client(ctx, id); err != nil || !beyondHelp(client, time.Now()) {
			return client, err
		}
	}
	return nil, errUnproven
}

// verifiedTip is a recent header that all the clients hold, or could be led to.
func (h *host) verifiedTip(ctx context.Context, clients []*ibcclient.Client) (*cmttypes.LightBlock, error) {
	tip, err := h.chain.Tip(ctx)
	if err != nil {
		return nil, err
	}
	if time.Since(tip.Time) > laggingAfter {
		return nil, fmt.Errorf("the tip is of %s", tip.Time)
	}
	for _, client := range clients {
		if err := client.Verify(ctx, h.chain, tip); err != nil {
			return nil, err
		}
	}
	return tip, nil
}

func (h *host) balanceAt(ctx context.Context, at *cmttypes.LightBlock) (b balance, _ error) {
	_, owner, err := bech32.DecodeAndConvert(h.sender.Address())
	if err != nil {
		return b, err
	}
	held, err := h.chain.Prove(ctx, at, banktypes.StoreKey, slices.Concat(banktypes.BalancesPrefix.Bytes(), address.MustLengthPrefix(owner), []byte(h.price.Denom)))
	if err != nil || len(held.Value) == 0 { // the chain may keep balances elsewhere
		return b, errors.Join(errUnproven, err)
	}
	amount, err := banktypes.BalanceValueCodec.Decode(held.Value)
	if err != nil {
		return b, err
	}
	stored, err := h.chain.Prove(ctx, at, authtypes.StoreKey, slices.Concat(authtypes.AddressStoreKeyPrefix.Bytes(), owner))
	var packed codectypes.Any
	var account authtypes.BaseAccount
	if err != nil || packed.Unmarshal(stored.Value) != nil || packed.TypeUrl != sdk.MsgTypeURL(&account) || account.Unmarshal(packed.Value) != nil {
		return b, errors.Join(errUnproven, err)
	}
	return balance{gasFor(amount, h.price.Amount), account.Sequence}, nil
}
