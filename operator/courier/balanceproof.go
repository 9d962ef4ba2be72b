package courier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/address"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/ibcclient"
)

// proofTimeout is for each half of a proof: finding what to trust, and going from there to the balance.
const proofTimeout = 15 * time.Second

var errUnproven = errors.New("no endpoint proves the balance")

// provenBalance is the newest that an endpoint proves. It trusts the chain's checkpoint, on which no endpoint has any say.
// If that is too old to be of use, it trusts a linked chain's client of this one.
func (h *host) provenBalance(ctx context.Context) (balance, error) {
	if b, err := h.newestProven(ctx, h.tipAfterCheckpoint); err == nil {
		return b, nil
	}
	for _, linked := range h.linked {
		roots := linked.rootsOf(ctx, h.chain)
		if len(roots) == 0 {
			continue
		}
		if b, err := h.newestProven(ctx, func(ctx context.Context) (*cmttypes.LightBlock, error) { return h.verifiedTip(ctx, roots) }); err == nil {
			return b, nil
		}
	}
	return balance{}, errUnproven
}

func (h *host) newestProven(ctx context.Context, trustedTip func(context.Context) (*cmttypes.LightBlock, error)) (balance, error) {
	type proof struct {
		balance
		height int64
	}
	proofs := fromEachEndpoint(ctx, h.chain, func(ctx context.Context) (proof, error) {
		tip, err := trustedTip(ctx)
		if err != nil {
			return proof{}, err
		}
		if time.Since(tip.Time) > laggingAfter {
			return proof{}, fmt.Errorf("the tip is of %s", tip.Time)
		}
		b, err := h.balanceAt(ctx, tip)
		return proof{b, tip.Height}, err
	})
	if len(proofs) == 0 {
		return balance{}, errUnproven
	}
	return slices.MaxFunc(proofs, func(a, b proof) int { return int(a.height - b.height) }).balance, nil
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

// rootsOf is the host's first named client of a chain that is live. Each of the host's endpoints has its say, so one honest one is enough there too.
func (h *host) rootsOf(ctx context.Context, chain *ibcclient.Chain) []*ibcclient.Client {
	return fromEachEndpoint(ctx, h.chain, func(ctx context.Context) (*ibcclient.Client, error) { return h.firstClientOf(ctx, chain) })
}

func (h *host) firstClientOf(ctx context.Context, chain *ibcclient.Chain) (*ibcclient.Client, error) {
	ids, _ := h.clientsOf(ctx, chain.ID()) // the beginning of the list will do
	for _, id := range ids {
		if client, err := h.chain.Client(ctx, id); err != nil || !beyondHelp(client, time.Now()) {
			return client, err
		}
	}
	return nil, errUnproven
}

// verifiedTip is the tip, if it is one that all the clients hold, or could be led to.
func (h *host) verifiedTip(ctx context.Context, clients []*ibcclient.Client) (*cmttypes.LightBlock, error) {
	tip, err := h.chain.Tip(ctx)
	if err != nil {
		return nil, err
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
	if err != nil || packed.Unmarshal(stored.Value) != nil || !readAccount(&packed, &account) {
		return b, errors.Join(errUnproven, err)
	}
	return balance{gasFor(amount, h.price.Amount), account.Sequence}, nil
}

// readAccount knows the SDK's account, and Ethermint's and Injective's, which have one as their first field.
func readAccount(packed *codectypes.Any, into *authtypes.BaseAccount) (ok bool) {
	if strings.HasSuffix(packed.TypeUrl, ".EthAccount") {
		var first gogotypes.BytesValue
		return first.Unmarshal(packed.Value) == nil && into.Unmarshal(first.Value) == nil
	}
	return packed.TypeUrl == sdk.MsgTypeURL(into) && into.Unmarshal(packed.Value) == nil
}
