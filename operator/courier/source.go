package courier

import (
	"context"
	"errors"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/tool/relay"
)

// A source is a way for the chain to take its validators from the provider. The duties of all of them always run, and each
// asks the chain whether it has work. So governance can move from one to another with no change to any courier.
type source interface {
	duties(providerLink) []func(context.Context)
}

func sourcesOf(cfg Config) []source {
	return []source{interchainSecurity{}, following{listings: cfg.Listings}}
}

// providerLink is what a source's duties have to work with.
type providerLink struct {
	chain, provider *host
	tips            *feed                   // of the chain
	budgets         map[string]relay.Budget // for packets that anyone can send
	memories        map[string]*relay.Memory
	treasury        *treasury
	statusBoard     *statusBoard
}

type interchainSecurity struct{}

func (interchainSecurity) duties(between providerLink) []func(context.Context) {
	return []func(context.Context){newProviderRelayer(between).run, newEvidenceWatcher(between.chain, between.provider, between.statusBoard).run}
}

// lacksModule reports whether a query failed because the chain has no such service.
func lacksModule(err error) bool { return errors.Is(err, sdkerrors.ErrUnknownRequest) }
