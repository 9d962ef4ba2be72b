package courier

import (
	"testing"

	"github.com/stretchr/testify/require"

	providertypes "example.org/changeover/x/changeover/provider/types"
)

func TestFormerConsumersAreTendedOnceForEachConnection(t *testing.T) {
	on := func(connection string, stage providertypes.ConsumerStage, id uint64) providertypes.ConsumerRecord {
		return providertypes.ConsumerRecord{Id: id, Stage: stage, Terms: providertypes.Terms{ConnectionId: connection}}
	}
	records := []providertypes.ConsumerRecord{
		on("connection-0", providertypes.StageLeft, 1),
		on("connection-1", providertypes.StageLeaving, 2),
		on("connection-0", providertypes.StageLeft, 3),
		on("connection-1", providertypes.StageServing, 4),
		on("connection-1", providertypes.StageJoining, 5),
	}
	require.Equal(t, records[2:], worthTending(records))
}
