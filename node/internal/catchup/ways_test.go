package catchup

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"
)

const slow = 10 * time.Second

// network is nodes that ping each other. The first four are the validators, none of which has a third.
type network struct {
	mesh
	ways   []ways
	lists  map[[2]int]bool
	behind map[int]bool
	liar   int // 0 for none
	far    uint32
}

func newNetwork(others int) *network {
	n := &network{mesh: *newMesh(0), ways: make([]ways, 4+others), lists: map[[2]int]bool{}, behind: map[int]bool{}}
	for i := range n.ways {
		n.ways[i].seat(n.set)
	}
	return n
}

// list has each node on a path configure the next.
func (n *network) list(trip time.Duration, path ...int) {
	n.link(trip, path...)
	for i := range path[1:] {
		n.lists[[2]int{path[i], path[i+1]}] = true
	}
}

func (n *network) listEachOther(trip time.Duration, path ...int) {
	n.list(trip, path...)
	for i := range path[1:] {
		n.lists[[2]int{path[i+1], path[i]}] = true
	}
}

func (n *network) pass(seconds int) {
	for range seconds {
		n.now = n.now.Add(time.Second)
		for i := range n.ways {
			v := View{Now: n.now, Self: []byte("no validator's")}
			if i < n.set.Size() {
				v.Self = n.set.Validators[i].Address
			}
			if n.behind[i] {
				v.LackingSince = now.Add(-time.Minute)
			}
			n.ways[i].update(v)
		}
		for ends, trip := range n.trips {
			to, from, back := &n.ways[ends[0]], &n.ways[ends[1]], [2]int{ends[1], ends[0]}
			question, answer := from.question(0, n.lists[back]), from.answer(0, n.lists[back])
			if n.liar > 0 && ends[1] == n.liar {
				answer = &Ping{Configured: true, Table: append(append(aThird[:], 0, 0), append(aConfiguredEnd[:], 0, 0)...), Far: n.far}
				question = answer
			}
			id := p2p.ID(fmt.Sprint(ends[1]))
			to.hearQuestion(id, n.lists[ends], question, n.now)
			to.hearAnswer(id, n.lists[ends], answer, n.now.Add(-trip), n.now)
		}
	}
}

func (n *network) isNear(node int) bool { return !n.ways[node].complete(View{Now: n.now}).Far }

func (n *network) requireAllToStayNear(t *testing.T) {
	t.Helper()
	for range 30 {
		n.pass(1)
		for node := range n.ways {
			require.True(t, n.isNear(node) || n.liar > 0 && node == n.liar, "node %d of %v", node, n.lists)
		}
	}
}

func TestAStrangerIsToldTheSameByAValidatorAsByAnyNode(t *testing.T) {
	n := newNetwork(1)
	n.listEachOther(time.Millisecond, 0, 1, 2, 3, 4)
	n.pass(10)
	for i := range n.ways {
		require.NotEmpty(t, n.ways[i].answer(7, true).Table)
		require.Equal(t, &Ping{Asked: 7, Answer: true}, n.ways[i].answer(7, false))
		require.Equal(t, &Ping{Asked: 7}, n.ways[i].question(7, false))
	}
}

// Node 4 is behind a slow link, 5 and 6 behind that by one-way lists, and 7 is a stranger to all three.
func TestAStrangerCannotHideADelayFromANodeWhoseConfiguredPeersLeadToTheValidators(t *testing.T) {
	n := newNetwork(4)
	n.listEachOther(time.Millisecond, 0, 1, 2, 3)
	n.listEachOther(slow, 3, 4)
	n.list(time.Millisecond, 6, 5, 4)
	n.link(time.Millisecond, 4, 7, 5, 7, 6)
	n.liar = 7
	n.pass(10)
	for range 60 {
		n.pass(1)
		require.False(t, n.isNear(4) || n.isNear(5) || n.isNear(6))
	}
	require.Zero(t, n.ways[4].complete(View{}).ThirdMeasured)
	n.link(time.Millisecond, 3, 4)
	n.pass(5)
	n.requireAllToStayNear(t)
}

func TestANodeThatListsNobodyHeedsAStrangerThatSaysItIsFar(t *testing.T) {
	n := newNetwork(2)
	n.listEachOther(time.Millisecond, 0, 1, 2, 3)
	n.listEachOther(slow, 3, 4)
	n.link(time.Millisecond, 4, 5)
	n.pass(10)
	for range 60 {
		n.pass(1)
		require.False(t, n.isNear(5))
	}
}

// Each is a connected network, in which any link may be configured both ways, one way or not at all. A stranger says that it is far.
func TestNoWayOfListingPeersLeavesAHealthyNodeFar(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		n := newNetwork(6)
		n.liar, n.far = 9, 1
		listing := random.Float64()
		connect := func(a, b int) {
			n.link(50*time.Millisecond, a, b)
			n.lists[[2]int{a, b}], n.lists[[2]int{b, a}] = random.Float64() < listing, random.Float64() < listing
		}
		order := random.Perm(n.liar)
		for i, node := range order[1:] {
			connect(node, order[random.IntN(i+1)])
			if other := random.IntN(n.liar); other != node && random.IntN(2) == 0 {
				connect(node, other)
			}
			n.link(time.Millisecond, node, n.liar)
		}
		n.pass(40)
		n.requireAllToStayNear(t)
	}
}

func TestANodeTurnsToStrangersInTimeWhenItsConfiguredPeerGoesOrFallsBehind(t *testing.T) {
	for _, goes := range []bool{true, false} {
		n := newNetwork(2)
		n.listEachOther(time.Millisecond, 0, 1, 2, 3, 4, 5)
		n.link(time.Millisecond, 0, 5)
		n.pass(10)
		if n.behind[4] = !goes; goes {
			delete(n.trips, [2]int{5, 4})
		}
		n.requireAllToStayNear(t)
	}
}

func TestAPeerThatIsBehindIsNoWayToTheValidators(t *testing.T) {
	for _, listsBack := range []bool{true, false} {
		n := newNetwork(1)
		n.listEachOther(time.Millisecond, 0, 1, 2, 3)
		n.list(time.Millisecond, 4, 3)
		n.lists[[2]int{3, 4}] = listsBack
		n.pass(10)
		require.True(t, n.isNear(4))
		n.behind[3] = true
		n.pass(int(fading*farthestTrip/time.Second) + 2)
		require.False(t, n.isNear(4))
	}
}
