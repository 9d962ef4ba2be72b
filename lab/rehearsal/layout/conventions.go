package layout

import (
	"math"
	"math/big"
	"slices"
	"strconv"

	sdkmath "cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/lab/rehearsal/scenario"
)

// UsualPrice is what a unit of gas costs on a chain that asks no more.
const UsualPrice = 0.01

// Conventions are what a client must know of a chain.
type Conventions struct {
	Prefixes       rehearsable.Prefixes
	HDPath         string
	Denom          string // of stake, payments and transfers
	FeeDenom       string
	Price          float64 // of a unit of gas, in FeeDenom
	PowerReduction sdkmath.Int
	FirstHeight    int64
}

func usualConventions(denom string) Conventions {
	return Conventions{
		Prefixes: rehearsable.Prefixes{Account: sdk.Bech32PrefixAccAddr, Validator: sdk.Bech32PrefixValAddr, Consensus: sdk.Bech32PrefixConsAddr},
		HDPath:   sdk.FullFundraiserPath, Denom: denom, FeeDenom: denom, Price: UsualPrice, PowerReduction: sdk.DefaultPowerReduction, FirstHeight: 1,
	}
}

// mainChain is the chain that changes hands, without its processes.
func mainChain(d *scenario.Daemon) Chain {
	if d == nil {
		return Chain{ID: ChainID, Conventions: usualConventions(ChainDenom)}
	}
	return Chain{ID: d.ChainID, Conventions: Conventions{
		Prefixes: d.Prefixes, HDPath: d.HDPath, Denom: d.BondDenom, FeeDenom: d.FeeDenom, Price: d.GasPrice,
		PowerReduction: d.PowerReduction, FirstHeight: d.FirstHeight,
	}}
}

// GasPrice spells the price as settings do.
func (c Conventions) GasPrice() string { return strconv.FormatFloat(c.Price, 'f', -1, 64) + c.FeeDenom }

// Denoms are those that the rehearsal's accounts hold.
func (c Conventions) Denoms() []string { return slices.Compact([]string{c.Denom, c.FeeDenom}) }

// Spell writes an account's address.
func (c Conventions) Spell(address []byte) string {
	return sdk.MustBech32ifyAddressBytes(c.Prefixes.Account, address)
}

// OperatorAddress writes the address under which a node is a validator.
func (c Conventions) OperatorAddress(node *Process) string {
	return sdk.MustBech32ifyAddressBytes(c.Prefixes.Validator, node.Operator())
}

// Fee is what some gas costs. Where a coin has 18 decimals, that may be more than an int64 holds.
func Fee(gas uint64, price float64, denom string) sdk.Coin {
	amount, _ := big.NewFloat(math.Ceil(float64(gas) * price)).Int(nil)
	return sdk.NewCoin(denom, sdkmath.NewIntFromBigInt(amount))
}
