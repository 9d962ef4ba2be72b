package screen

import (
	"bytes"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestEvidenceIsCountedBeforeItIsDecoded(t *testing.T) {
	require.ErrorContains(t, evidence{}.FilterMsgBytes(0, nil, bytes.Repeat([]byte{0x0a, 0}, 500_000)), "at most")

	twice, err := cmttypes.NewMockDuplicateVoteEvidence(1, time.Now(), "test")
	require.NoError(t, err)
	list, err := (&cmttypes.EvidenceData{Evidence: cmttypes.EvidenceList{twice}}).ToProto()
	require.NoError(t, err)
	message, err := list.Marshal()
	require.NoError(t, err)
	require.NoError(t, evidence{}.FilterMsgBytes(0, nil, message))
}
