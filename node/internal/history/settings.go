package history

import (
	"strings"

	pruningtypes "cosmossdk.io/store/pruning/types"
	"github.com/spf13/cast"

	"example.org/changeover/node/internal/home"
)

// RetentionOf reads app.toml.
func RetentionOf(h *home.Home) Retention {
	keep := Retention{Blocks: Window(h.SDK.MinRetainBlocks), Versions: 1}
	switch strings.ToLower(h.SDK.Pruning) {
	case pruningtypes.PruningOptionNothing:
		keep.Versions = All
	case pruningtypes.PruningOptionDefault:
		keep.Versions, keep.ByDefault = Window(pruningtypes.NewPruningOptions(pruningtypes.PruningDefault).KeepRecent), true
	case pruningtypes.PruningOptionCustom:
		keep.Versions = Window(max(1, cast.ToInt64(h.SDK.PruningKeepRecent)))
	}
	return keep
}
