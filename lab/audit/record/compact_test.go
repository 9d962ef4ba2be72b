package record

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryFieldOfAPaymentsEntriesIsKept(t *testing.T) {
	at, hash := time.Unix(1_800_000_000, 7), HashOf([]byte("tx"))
	tx := Tx{Bytes: []byte("tx"), Kind: Cold, Due: at, Replaces: hash, Fixed: true}
	attempt := Attempt{Tx: hash, Sent: at, Reply: Refused, Deferred: true, Code: 1 << 31, Codespace: "sdk", Log: "no"}
	saved := Saved{Tx: hash, Height: 9, Code: 5, Late: time.Second, Queued: true}
	for _, part := range []any{tx, attempt, saved} {
		for field, value := range reflect.ValueOf(part).Fields() {
			require.False(t, value.IsZero(), "set %T.%s here, and list it in coder.entry", part, field.Name)
		}
	}
	for _, entry := range []Entry{{Tx: &tx}, {Attempt: &attempt}, {Saved: &saved}, {Tx: &Tx{}}} {
		entry.At, entry.Chain, entry.Node = at, "chain", "node"
		payload, _ := appendCompact(nil, &entry)
		read, err := readCompact(payload)
		require.NoError(t, err)
		require.Equal(t, entry, read)
		for length := 2; length < len(payload); length++ {
			_, err := readCompact(payload[:length])
			require.ErrorIs(t, err, ErrDamaged)
		}
	}
}
