package appstore

import (
	"strings"
	"testing"

	"cosmossdk.io/log"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheLinesOfAPacketThatGoesWellAreLoggedAtDebug(t *testing.T) {
	var written strings.Builder
	logger := packetsAtDebug{log.NewLogger(&written, log.ColorOption(false))}.With("module", "x/ibc/channel")
	logger.Info("packet sent", "sequence", 7)
	logger.Info("packet timed-out", "sequence", 8)
	require.Contains(t, written.String(), "DBG packet sent module=x/ibc/channel sequence=7")
	require.Contains(t, written.String(), "INF packet timed-out module=x/ibc/channel sequence=8")
}
