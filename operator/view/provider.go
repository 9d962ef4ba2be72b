package view

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	providertypes "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

	"example.org/changeover/handoff"
	consumertypes "example.org/changeover/x/changeover/provider/ccv/consumer"
	"example.org/changeover/x/changeover/types"
)

const (
	// askAgainAfter is how old the provider's word may get, and askSoonerAfter the same if there is a key that it has not been asked about.
	askAgainAfter, askSoonerAfter = 30 * time.Second, time.Second
	// providerPatience is how long a roster waits for names. Without them it shows addresses.
	providerPatience = 700 * time.Millisecond
)

// provider keeps what an Interchain Security provider has said of its validators, by their keys on this chain.
type provider struct {
	node node
	log  *slog.Logger

	mutex sync.Mutex
	// known is replaced, and never changed. It is empty for a key that the provider does not know.
	known   map[handoff.Address]stakingtypes.Validator
	asked   time.Time
	edition atomic.Int64  // goes up after each new known
	pending chan struct{} // closed when the provider has answered or failed
}

// latestEdition tells whether a roster may have been made before the provider's last answer.
func (p *provider) latestEdition() int64 {
	if p == nil {
		return 0
	}
	return p.edition.Load()
}

// describe never fails, since a provider that is down must not take the view with it.
func (p *provider) describe(ctx context.Context, chain state, f facts) map[handoff.Address]stakingtypes.Validator {
	if p == nil {
		return nil
	}
	var nameless []handoff.Address
	for _, signer := range f.signers.Signers {
		if signer.Name == "" {
			nameless = append(nameless, addressOf(signer.PubKey))
		}
	}
	for _, former := range f.former.Signers {
		if former.Name == "" {
			nameless = append(nameless, addressOf(former.PubKey))
		}
	}
	if pending := p.askIfDue(context.WithoutCancel(ctx), chain, nameless); pending != nil {
		select {
		case <-pending:
		case <-time.After(providerPatience):
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.known
}

// askIfDue returns something to wait for only if that may name a key for the first time.
func (p *provider) askIfDue(ctx context.Context, chain state, keys []handoff.Address) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	someNew := slices.ContainsFunc(keys, func(key handoff.Address) bool {
		_, asked := p.known[key]
		return !asked
	})
	age := time.Since(p.asked)
	if due := len(keys) > 0 && (age > askAgainAfter || someNew && age > askSoonerAfter); due && p.pending == nil {
		p.pending = make(chan struct{})
		go p.refresh(ctx, chain, keys, p.known)
	}
	if !someNew {
		return nil
	}
	return p.pending
}

func (p *provider) refresh(ctx context.Context, chain state, keys []handoff.Address, before map[handoff.Address]stakingtypes.Validator) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	known, err := p.read(ctx, chain, keys, before)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.known = known
		p.edition.Add(1)
	} else {
		p.log.Warn("the provider gave no names, so the last ones stand", "err", err)
	}
	close(p.pending)
	p.asked, p.pending = time.Now(), nil
}

// read keeps what was known of a key that the provider has forgotten.
func (p *provider) read(ctx context.Context, chain state, keys []handoff.Address, before map[handoff.Address]stakingtypes.Validator) (map[handoff.Address]stakingtypes.Validator, error) {
	consumer, err := consumertypes.NewQueryClient(chain).QueryParams(ctx, &consumertypes.QueryParamsRequest{})
	if err != nil {
		return nil, err
	}
	height, err := p.node.latest(ctx)
	if err != nil {
		return nil, err
	}
	at, id := state{p.node, height}, consumer.Params.ConsumerId
	validators, err := allValidators(ctx, at)
	if err != nil || len(validators) == 0 {
		return before, err
	}
	pairs, err := providertypes.NewQueryClient(at).QueryAllPairsValConsAddrByConsumer(ctx, &providertypes.QueryAllPairsValConsAddrByConsumerRequest{ConsumerId: id})
	if err != nil {
		return nil, err
	}
	byKey := map[handoff.Address]stakingtypes.Validator{}
	for _, validator := range validators {
		if key, known := keyOf(validator); known {
			byKey[key] = validator // with no key assigned, it signs here with this one
		}
	}
	ownerOf := func(address string) stakingtypes.Validator { return byKey[types.AddressOf(addressBytes(address))] }
	for _, pair := range pairs.PairValConAddr {
		byKey[types.AddressOf(addressBytes(pair.ConsumerAddress))] = ownerOf(pair.ProviderAddress)
	}
	known := map[handoff.Address]stakingtypes.Validator{}
	maps.Copy(known, before)
	prefix := swapSuffix(prefixOf(validators[0].OperatorAddress), sdk.PrefixOperator, sdk.PrefixConsensus)
	for _, key := range keys {
		_, asked := known[key]
		if validator, found := byKey[key]; found {
			known[key] = validator
		} else if !asked { // a key that has been replaced is on record there for an unbonding period
			owner, err := providertypes.NewQueryClient(at).QueryValidatorProviderAddr(ctx,
				&providertypes.QueryValidatorProviderAddrRequest{ConsumerId: id, ConsumerAddress: encode(prefix, key[:])})
			if err != nil && !isRefusal(err) {
				return nil, err
			}
			known[key] = ownerOf(owner.GetProviderAddress())
		}
	}
	return known, nil
}
