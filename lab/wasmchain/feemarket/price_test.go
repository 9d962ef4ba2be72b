package feemarket

import (
	"testing"

	"cosmossdk.io/math"
	"github.com/stretchr/testify/require"
)

func TestThePriceFollowsDemandWithinItsBounds(t *testing.T) {
	dec := math.LegacyMustNewDecFromStr
	for _, c := range []struct {
		from string
		gas  uint64
		to   string
	}{
		{"8", 100, "8"}, {"8", 150, "8.5"}, {"8", 0, "7"}, {"8", 1 << 63, "9"}, {"1.1", 0, "1"}, {"9.9", 200, "10"},
	} {
		market := Market{Denom: "coin", Price: dec(c.from), Floor: dec("1"), Ceiling: dec("10"), TargetGas: 100}
		require.NoError(t, market.Validate())
		require.Equal(t, dec(c.to).String(), market.After(c.gas).Price.String(), "%+v", c)
	}
}

func TestAGenesisThatWouldHaltTheChainIsRefused(t *testing.T) {
	for _, genesis := range []string{
		`{}`,
		`{"denom":"coin","price":"1","floor":"1","ceiling":"1","target_gas":"0"}`,
		`{"denom":"?","price":"1","floor":"1","ceiling":"1","target_gas":"1"}`,
		`{"denom":"coin","price":"2","floor":"1","ceiling":"1","target_gas":"1"}`,
	} {
		require.Error(t, Module{}.ValidateGenesis(nil, nil, []byte(genesis)), genesis)
	}
}
