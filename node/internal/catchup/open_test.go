package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

// Only unmodified nodes or strangers lead to the validators.
func TestNodesThatAreEachOthersServersAnswerAgainWithNoWayToAThird(t *testing.T) {
	if knownbug.Open(t, "V15", "they refuse until one restarts") {
		return
	}
	p := slowPair()
	require.Equal(t, 2, p.get(5, 0))
	for _, f := range p {
		f.made, f.skew = f.made.Add(f.skew), 0
	}
	require.Equal(t, 2, p.get(120, 0), "they refuse until one restarts")
}
