package lostset

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
)

// This file has what a running chain may hold, and the SDK's modules refuse to start on.

// withSection is a copy in which a module's state has been edited, if it has any.
func (g *Genesis) withSection(module string, edit func(object) error) (*Genesis, error) {
	if g.state[module] == nil {
		return g, nil
	}
	var section object
	if err := g.state.get(module, &section); err != nil {
		return nil, err
	}
	if err := edit(section); err != nil {
		return nil, err
	}
	edited := *g
	edited.state = maps.Clone(g.state)
	edited.state.set(module, section)
	return &edited, nil
}

// withoutExpired leaves out the fee allowances and the grants that end by then, which a running chain would have pruned.
func (g *Genesis) withoutExpired(start time.Time) (_ *Genesis, dropped int, err error) {
	for module, list := range map[string]string{"feegrant": "allowances", "authz": "authorization"} {
		g, err = g.withSection(module, func(section object) error {
			var grants []json.RawMessage
			if section[list] == nil {
				return nil
			} else if err := section.get(list, &grants); err != nil {
				return err
			}
			lasting := slices.DeleteFunc(slices.Clone(grants), func(text json.RawMessage) bool {
				var grant expiring
				return json.Unmarshal(text, &grant) == nil && grant.endsBy(start)
			})
			dropped += len(grants) - len(lasting)
			section.set(list, lasting)
			return nil
		})
		if err != nil {
			return nil, 0, err
		}
	}
	return g, dropped, nil
}

// expiring is a grant or an allowance, which may wrap another.
type expiring struct {
	Expiration       *time.Time
	Allowance, Basic *expiring
}

func (e *expiring) endsBy(t time.Time) bool {
	return e != nil && (e.Expiration != nil && !e.Expiration.After(t) || e.Allowance.endsBy(t) || e.Basic.endsBy(t))
}

// strayCoins is how x/gov refuses to start if its account has more than the deposits, as it does up to SDK 0.50. Anyone can send it a coin.
const strayCoins = "expected module account was"

type balance struct {
	Address string    `json:"address"`
	Coins   sdk.Coins `json:"coins"`
}

// withoutStrayCoins moves those to the community pool, where governance can still spend them.
func (g *Genesis) withoutStrayCoins() (_ *Genesis, moved sdk.Coins, err error) {
	var gov struct{ Deposits []struct{ Amount sdk.Coins } }
	if err := g.state.get("gov", &gov); err != nil || g.state["distribution"] == nil {
		return nil, nil, errors.Join(err, errors.New("the chain has no community pool to take them"))
	}
	var deposited sdk.Coins
	for _, deposit := range gov.Deposits {
		deposited = deposited.Add(deposit.Amount...)
	}
	g, err = g.withSection("bank", func(bank object) error {
		var balances []balance
		if err := bank.get("balances", &balances); err != nil {
			return err
		}
		from := slices.IndexFunc(balances, isOfModule("gov"))
		if from < 0 || !balances[from].Coins.IsAllGTE(deposited) {
			return errors.New("x/gov's account has less than the deposits")
		}
		to := slices.IndexFunc(balances, isOfModule("distribution"))
		if to < 0 {
			prefix, _, _ := bech32.DecodeAndConvert(balances[from].Address)
			to, balances = len(balances), append(balances, balance{Address: sdk.MustBech32ifyAddressBytes(prefix, authtypes.NewModuleAddress("distribution"))})
		}
		moved = balances[from].Coins.Sub(deposited...)
		balances[from].Coins, balances[to].Coins = deposited, balances[to].Coins.Add(moved...)
		bank.set("balances", slices.DeleteFunc(balances, func(b balance) bool { return b.Coins.Empty() }))
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	g, err = g.withSection("distribution", func(distribution object) error {
		var pool object
		var community sdk.DecCoins
		if err := distribution.get("fee_pool", &pool); err != nil {
			return err
		} else if err := pool.get("community_pool", &community); err != nil {
			return err
		}
		pool.set("community_pool", community.Add(sdk.NewDecCoinsFromCoins(moved...)...))
		distribution.set("fee_pool", pool)
		return nil
	})
	return g, moved, err
}

func isOfModule(name string) func(balance) bool {
	module := authtypes.NewModuleAddress(name)
	return func(b balance) bool {
		_, address, _ := bech32.DecodeAndConvert(b.Address)
		return module.Equals(sdk.AccAddress(address))
	}
}
