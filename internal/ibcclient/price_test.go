package ibcclient

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGasPriceIsReadByNoOneChainsRules(t *testing.T) {
	for text, fee := range map[string]string{
		"0.025uatom": "25uatom", "100000000au": "100000000000au", ".5ibc/27AB": "500ibc/27AB", "1erc20/0x1": "1000erc20/0x1", "1 e2e": "1000e2e", "0stake": "0stake",
		"1e-2stake": "", "1E2stake": "", "1e+2stake": "", "1e-2 stake": "", "0.025": "", "-1stake": "", "1.2.3stake": "", "1a,2b": "", "0.0000000000000000001stake": "",
	} {
		price, err := ParseGasPrice(text)
		if fee == "" {
			require.ErrorContains(t, err, text)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, fee, PriceOf(1000, price).String())
	}
}
