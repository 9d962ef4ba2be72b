package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

// In this specimen the link's only relayer has left for good.
var rescueDoctorings = []doctoring{
	{"a packet that a courier left hanging", "6.9", "check 3.2", []string{"3.2"}, hangPacket},
	{"a packet that a courier ignored for over a minute", "6.9", "check 3.8", anything, func(s *specimen) {
		hangPacket(s)
		s.mark(record.DrainEnded).At = s.truth.Last.Add(70 * time.Second)
	}},
}

func TestADoctoredRescueFails(t *testing.T) { requireEachToFail(t, rescued, rescueDoctorings) }

func TestATrueRecordOfRescuePasses(t *testing.T) {
	s := copyOf(t, rescued)
	require.Empty(t, s.audit().Violations())
	require.True(t, slices.ContainsFunc(s.truth.Packets, s.truth.Rescued))
	require.False(t, s.truth.Rescued(s.transfer()), "the first went while the relayer was there")
}

func TestWithoutRescueACourierOwesALinkNoPackets(t *testing.T) {
	s := copyOf(t, rescued)
	hangPacket(s)
	s.manifest.Rescue = false
	require.Empty(t, s.audit().Violations())
}
