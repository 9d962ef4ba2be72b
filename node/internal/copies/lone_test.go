package copies

import (
	"testing"

	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"
)

func FuzzALoneSignatureIsTheOneThatTheSDKReads(f *testing.F) {
	for _, signatures := range [][][]byte{nil, {{}}, {make([]byte, 64)}, {make([]byte, 66)}, {{1}, {2}}} {
		tx, err := (&txtypes.TxRaw{BodyBytes: make([]byte, 200), AuthInfoBytes: []byte{1}, Signatures: signatures}).Marshal()
		require.NoError(f, err)
		f.Add(tx)
		f.Add(tx[:len(tx)-1])
	}
	f.Fuzz(func(t *testing.T, tx []byte) {
		if signature := loneSignature(tx); signature != nil {
			var raw txtypes.TxRaw
			require.NoError(t, raw.Unmarshal(tx))
			require.Equal(t, appendSignatures(nil, raw.Signatures[0], deepestMultisig), [][]byte{signature})
		}
	})
}
