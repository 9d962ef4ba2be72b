package mempool

import (
	"testing"
	"testing/synctest"
	"time"

	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

func TestNoReceiptIsEnoughForWhatTheNextSDKCannotRun(t *testing.T) {
	var raw txtypes.TxRaw
	var auth txtypes.AuthInfo
	require.NoError(t, raw.Unmarshal(larkspurtest.Payment(t, people, 1, 0, 0)))
	require.NoError(t, auth.Unmarshal(raw.AuthInfoBytes))
	auth.SignerInfos[0].PublicKey = nil
	raw.AuthInfoBytes, _ = auth.Marshal()
	keyless, _ := raw.Marshal()
	synctest.Test(t, func(t *testing.T) {
		answer, _ := newTwoSets(t, true).old.begin(t.Context(), Request{Tx: keyless, Since: time.Now()})
		if _, err := answer(); cosmos.Family == "sdk53" {
			require.ErrorIs(t, err, errNoBlock)
		} else {
			require.NoError(t, err)
		}
	})
}
