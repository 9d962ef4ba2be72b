package gather

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/overview"
)

func TestAStockNodeThatHasFallenBehindIsNotReady(t *testing.T) {
	chain := &overview.Picture{Height: 93, BlockTime: time.Now()}
	for name, c := range map[string]struct {
		height int64
		age    time.Duration
		stage  string
	}{
		"stuck":                       {23, 70 * time.Second, overview.NodeBehind},
		"a slow block late":           {92, time.Minute, overview.NodeReady},
		"a second behind fast blocks": {88, time.Second, overview.NodeReady},
		"ahead of the picture":        {99, -time.Minute, overview.NodeReady},
	} {
		said := overview.Node{Stock: true, Stage: overview.NodeReady, Height: c.height, BlockTime: chain.BlockTime.Add(-c.age)}
		require.Equal(t, c.stage, Against(chain, said).Stage, name)
	}
}
