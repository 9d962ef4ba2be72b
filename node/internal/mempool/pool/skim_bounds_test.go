package pool

import (
	"bytes"
	"testing"

	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
)

// A proposer can put any of these in a block. The first overflows the stack of a decoder that has no limit, which ends the process.
func TestSkimmingReadsNoJunkThatTheSDKWouldRefuseUnread(t *testing.T) {
	for name, tx := range map[string][]byte{
		"nested modes":   larkspurtest.DeeplySigned(t, pay(t, 1, 0), 2_000_000, 64),
		"fewer of them":  larkspurtest.DeeplySigned(t, pay(t, 1, 0), 50_000, 64),
		"empty messages": larkspurtest.Copied(t, pay(t, 1, 0), func(raw *txtypes.TxRaw) { raw.BodyBytes = bytes.Repeat([]byte{0x0a, 0}, 1_000_000) }),
	} {
		require.Less(t, testing.AllocsPerRun(1, func() { require.Nil(t, skimAny(tx)) }), 10_000.0, name)
	}
}
