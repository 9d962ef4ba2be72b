package propose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestASummarySaysThatAPlanEndsARunningOverlap(t *testing.T) {
	var c Choices
	require.Empty(t, c.endsOverlap(types.Plan{}))
	c.standing.History = types.History{{Id: 1, Phase: types.PhaseSwitched, Overlap: &types.Overlap{}}}
	require.Contains(t, c.endsOverlap(types.Plan{}), "ends the overlap")
	require.Empty(t, c.endsOverlap(types.Plan{Rules: types.Rules{Overlap: new(time.Hour)}}))
}
