package tree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExtraCheckpointIsMadeOnlyIfTheNextWouldComeTooLate(t *testing.T) {
	t.Parallel()
	db := &DB{options: Options{MemoryBytes: 8 << 20, CheckpointInterval: 100}, checkpoints: []*checkpoint{{version: 200}}}
	limit := db.options.unsavedBytes()
	for _, c := range []struct {
		version, percent int64
		wanted           bool
	}{{210, 49, false}, {210, 51, true}, {260, 51, true}, {280, 51, false}, {290, 65, false}, {290, 70, true}, {299, 76, true}} {
		db.checkpointer.grown = limit * c.percent / 100
		require.Equal(t, c.wanted, db.wantsExtraCheckpoint(c.version), "%+v", c)
	}
}
