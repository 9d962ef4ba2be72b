package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAShareMayBeAFractionAPercentageOrADecimal(t *testing.T) {
	for typed, want := range map[string]string{
		"1/5": "1/5", "95/100": "95/100", "20%": "1/5", "20 %": "1/5", "0.2": "1/5", ".2": "1/5", "0.20": "1/5", "010%": "1/10",
		"12.5%": "1/8", "0.5%": "1/200", "100%": "1/1", "0": "0/1", "0%": "0/1", "0.333": "333/1000",
	} {
		var f fraction
		require.NoError(t, f.Set(typed), typed)
		require.Equal(t, want, f.String(), typed)
	}
	for _, typed := range []string{"", "20", "1", "1.5", "0,2", "-0.2", "20%%", "%", "2e-1", "1/0", "1/5%", "a fifth", "0." + strings.Repeat("3", 30)} {
		require.ErrorContains(t, new(fraction).Set(typed), "1/5, 20% or 0.2", typed)
	}
}
