package feemarket

import (
	"errors"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// A Market is the price of a unit of gas, and the rules by which it moves. It is the module's whole genesis.
type Market struct {
	Denom string         `json:"denom"`
	Price math.LegacyDec `json:"price"`
	// A wallet that offers the ceiling is never priced out, and still pays only the price.
	Floor   math.LegacyDec `json:"floor"`
	Ceiling math.LegacyDec `json:"ceiling"`
	// TargetGas is what a block must use for the price to stay as it is.
	TargetGas uint64 `json:"target_gas,string"`
}

// steadiness is the inverse of the most by which one block moves the price, as in EIP-1559.
const steadiness = 8

// Validate says what is wrong with a market, if anything.
func (m Market) Validate() error {
	switch {
	case sdk.ValidateDenom(m.Denom) != nil || m.TargetGas == 0 || m.Price.IsNil() || m.Floor.IsNil() || m.Ceiling.IsNil():
		return errors.New("feemarket: set denom, price, floor, ceiling and target_gas")
	case !m.Floor.IsPositive() || m.Price.LT(m.Floor) || m.Price.GT(m.Ceiling):
		return errors.New("feemarket: the floor must be above zero, and the price between it and the ceiling")
	}
	return nil
}

// Cost is what some gas costs now, rounded up.
func (m Market) Cost(gas uint64) math.Int {
	return m.Price.MulInt(math.NewIntFromUint64(gas)).Ceil().TruncateInt()
}

// After is the market after a block that used so much gas.
func (m Market) After(gas uint64) Market {
	fullness := math.LegacyNewDecFromInt(math.NewIntFromUint64(gas)).QuoInt(math.NewIntFromUint64(m.TargetGas))
	excess := math.LegacyMinDec(fullness.Sub(math.LegacyOneDec()), math.LegacyOneDec())
	moved := m.Price.Add(m.Price.Mul(excess).QuoInt64(steadiness))
	m.Price = math.LegacyMinDec(math.LegacyMaxDec(moved, m.Floor), m.Ceiling)
	return m
}
