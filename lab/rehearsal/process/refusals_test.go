package process

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnInvalidProposalCountsAsRefused(t *testing.T) {
	const (
		invalid   = `11:06PM ERR prevote step: consensus deems this block invalid; prevoting nil err="wrong Block.Header.AppHash" height=7`
		abstained = "11:06PM ERR prevote step: state machine rejected a proposed block; this should not happen"
	)
	log := strings.Repeat(abstained+"\n"+invalid+"\n", 5)
	require.Equal(t, []string{invalid, invalid, invalid}, findRefusals(strings.NewReader(log)))
}
