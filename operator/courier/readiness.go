package courier

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cosmos/cosmos-sdk/client/grpc/node"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
)

// What [Config.CheckFunds] may find besides an account that is empty.
var (
	ErrTooPoorToRescue = errors.New("it has too little to rescue any packet")
	ErrLowGasPrice     = errors.New("gas_price is too low")
)

// CheckFunds reads a courier's keys, and says for each chain's id why it could not pay there, or nil.
// For too low a balance that is the SDK's ErrInsufficientFunds.
func (c Config) CheckFunds(ctx context.Context) (map[string]error, error) {
	return askEach(c, func(h *host) error {
		thin := h.checkFunds(ctx)
		if thin != nil && !errors.Is(thin, ErrThinReserve) {
			return thin
		}
		if err := h.checkPrice(ctx); err != nil {
			return err
		}
		if c.rescues() && !h.funds.covers(keptGas) {
			return fmt.Errorf("%s needs %s, or %w", h.sender.Address(), h.priceOf(h.funds.withheld(keptGas)+dearestTx), ErrTooPoorToRescue)
		}
		return thin
	})
}

// askEach asks about all the configured chains at once.
func askEach[T any](c Config, ask func(*host) T) (map[string]T, error) {
	hosts, err := dialAll(c, func(account *ibcclient.Account) ibcclient.Submitter { return account })
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[string]T{}
	for _, h := range hosts {
		asking.Go(func() {
			answer := ask(h)
			mu.Lock()
			defer mu.Unlock()
			answers[h.config.ID] = answer
		})
	}
	asking.Wait()
	return answers, nil
}

// checkPrice compares the price with the least that an endpoint takes, if it says. A fee market may want more.
func (h *host) checkPrice(ctx context.Context) error {
	config, _ := node.NewServiceClient(h.chain).Config(ctx, &node.ConfigRequest{}) // not every node has the service
	var refusal error
	for text := range strings.SplitSeq(config.GetMinimumGasPrice(), ",") {
		least, err := ibcclient.ParseGasPrice(text)
		switch {
		case err != nil || least.Amount.IsZero():
		case least.Denom == h.price.Denom && h.price.Amount.GTE(least.Amount):
			return nil
		default:
			refusal = fmt.Errorf("%w: its endpoint takes no less than %s", ErrLowGasPrice, config.GetMinimumGasPrice())
		}
	}
	return refusal
}

// CheckIndexes says for each chain's id which of its endpoints have no transaction index, or nil.
func (c Config) CheckIndexes(ctx context.Context) (map[string]error, error) {
	return askEach(c, func(h *host) error { return h.chain.CheckIndexes(ctx) })
}

func (h *host) watchIndexes(ctx context.Context, line *line) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = surveyEvery {
		line.report(riskOf(h.chain.CheckIndexes(ctx)))
	}
}
