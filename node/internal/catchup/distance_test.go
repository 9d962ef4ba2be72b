package catchup

import (
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// mesh is nodes that ask each other once a second. The first four are the validators, none of which has a third.
type mesh struct {
	now   time.Time
	set   *cmttypes.ValidatorSet
	nodes []distances
	trips map[[2]int]time.Duration
}

func newMesh(others int) *mesh {
	m := &mesh{now: now, nodes: make([]distances, 4+others), trips: map[[2]int]time.Duration{}}
	m.handOver()
	return m
}

func (m *mesh) handOver() {
	m.set = newTestSet().ValidatorSet
	for i := range m.nodes {
		m.nodes[i].seat(m.set)
	}
}

func (m *mesh) link(trip time.Duration, path ...int) {
	for i := range path[1:] {
		m.trips[[2]int{path[i], path[i+1]}], m.trips[[2]int{path[i+1], path[i]}] = trip, trip
	}
}

// pass has every node answer before any has heard, so that news is as slow as it can be.
func (m *mesh) pass(seconds int) {
	for range seconds {
		m.now = m.now.Add(time.Second)
		var told [][]byte
		for i := range m.nodes {
			if i < m.set.Size() {
				m.nodes[i].learn(landmarkOf(m.set.Validators[i].Address), 0, m.now)
			}
			m.nodes[i].weigh(m.now)
			told = append(told, m.nodes[i].encode(m.now))
		}
		for ends, trip := range m.trips {
			m.nodes[ends[0]].hear(told[ends[1]], trip, m.now)
		}
	}
}

func (m *mesh) isNear(node int) bool { return m.nodes[node].near(aThird, m.now) }

func TestNodesBehindASlowLinkAreFarThoughNearEachOtherAndAValidator(t *testing.T) {
	m := newMesh(2)
	m.link(time.Millisecond, 0, 1, 2)
	m.link(time.Millisecond, 3, 4, 5, 3)
	m.link(10*time.Second, 2, 4)
	for range 60 {
		m.pass(1)
		require.False(t, m.isNear(3) || m.isNear(4) || m.isNear(5))
	}
	require.True(t, m.isNear(0))

	m.link(time.Millisecond, 2, 4)
	m.pass(3)
	require.True(t, m.isNear(3) && m.isNear(4) && m.isNear(5))

	m.link(10*time.Second, 2, 4)
	m.pass(int(fading*farthestTrip/time.Second) + 1)
	require.False(t, m.isNear(3) || m.isNear(4) || m.isNear(5), "they have kept a distance alive between them")
}

func TestDelaysAddUpAlongTheWay(t *testing.T) {
	m := newMesh(3)
	m.link(time.Millisecond, 0, 1, 2, 3)
	m.link(2500*time.Millisecond, 3, 4, 5, 6)
	m.pass(60)
	require.True(t, m.isNear(4))
	require.False(t, m.isNear(5) || m.isNear(6))
}

// Each link crosses an ocean, and the last node is eight of them from a third of the power.
func TestADeepNetworkStaysNearThroughAHandoff(t *testing.T) {
	m := newMesh(7)
	m.link(250*time.Millisecond, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	m.pass(10)
	m.handOver()
	for range 60 {
		m.pass(1)
		for node := range m.nodes {
			require.True(t, m.isNear(node), node)
		}
	}
}

func TestAPeerCanNeitherLengthenADistanceNorFillTheTable(t *testing.T) {
	m := newMesh(1)
	m.link(time.Millisecond, 0, 1, 2, 3, 4)
	m.pass(5)
	m.nodes[4].hear(append(aThird[:], 0xff, 0xff, 1), 0, m.now)
	for i := range 100 {
		m.nodes[4].hear([]byte{1, byte(i), entryBytes - 1: 0}, 0, m.now)
	}
	require.True(t, m.isNear(4))
	require.Len(t, m.nodes[4].nought, m.set.Size()+1)
}
