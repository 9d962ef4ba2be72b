package tip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
)

// Tools take the height in that error for the chain's last, and ask there.
func TestANodeThatIsProvenBehindSuggestsNoStall(t *testing.T) {
	at := Snapshot{Block: Block{Height: 9}, Vouched: 9, Standing: Following}
	require.ErrorContains(t, at.Require(Current), nodestatus.MayHaveStalled(9))
	at.View.Proven = 30
	require.ErrorIs(t, at.Require(Current), ErrCatchingUp)
	require.NotContains(t, at.Require(Current).Error(), nodestatus.MayHaveStalled(9))
}
