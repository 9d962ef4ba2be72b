package fastexec_test

import (
	"testing"

	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

// The module's rules for transactions are around the ante handler, which the shortcuts pass by.
func TestShortcutsKeepTheModulesRulesForTransactions(t *testing.T) {
	w := newTwins(t)
	for from, mode := range []signing.SignMode{signing.SignMode_SIGN_MODE_DIRECT, signing.SignMode_SIGN_MODE_LEGACY_AMINO_JSON} {
		wallet := larkspurtest.Wallet{
			Keys: []cryptotypes.PrivKey{people.Key(uint64(from))}, Mode: mode, ChainID: larkspurtest.ChainID, Number: population.AccountNumber(uint64(from)), Gas: 200_000,
		}
		next := func(fee int64) []byte {
			defer func() { wallet.Sequence++ }()
			wallet.Fee = coins(fee)
			return wallet.Tx(t, banktypes.NewMsgSend(wallet.Address(), people.Address(9), coins(1)))
		}
		require.Equal(t, 4, w.decide([][]byte{
			next(1), larkspurtest.Padded(next(1), 1, 100), larkspurtest.Padded(next(1), 1, 50_000), next(2 * population.DefaultBalance), next(1),
		}))
	}
}
