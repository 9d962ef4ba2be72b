package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// besideABystander returns a validator that has heard what its one peer is. Their leisure lasts until the test ends.
func besideABystander(t *testing.T) (validator, bystander *member, txs [][]byte) {
	members, txs := newMembers(t, 2), stream(t, 2)
	validator, bystander = members[0], members[1]
	bystander.StandBy(true)
	line(members...)
	validator.submit(txs[0])
	bystander.await(txs[:1])
	require.Eventually(t, validator.hearsABystander, patience, time.Millisecond)
	for _, m := range members {
		m.mu.Lock()
		m.peers[0].briefed = time.Now().Add(time.Hour)
		m.mu.Unlock()
	}

	validator.submit(txs[1])
	require.Never(t, func() bool { return bystander.holds(IDOf(txs[1])) }, 100*time.Millisecond, time.Millisecond)
	return validator, bystander, txs
}

func (m *member) hearsABystander() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.peers[0].bystander
}

func TestABystanderGetsEveryTransactionInTheEnd(t *testing.T) {
	validator, bystander, txs := besideABystander(t)
	validator.mu.Lock()
	validator.peers[0].briefed = time.Now()
	validator.mu.Unlock()
	bystander.await(txs)
}

func TestABystanderWhoseSetIsArmedIsOneNoLonger(t *testing.T) {
	_, bystander, txs := besideABystander(t)
	bystander.StandBy(false)
	bystander.await(txs)
}

func TestABystanderHoldsUpNoClient(t *testing.T) {
	validator, bystander, _ := besideABystander(t)
	tx := pay(t, 2, 0)
	bystander.submit(tx)
	require.Eventually(t, func() bool { return validator.holds(IDOf(tx)) }, patience, time.Millisecond)
}

func TestBystandersHurryAHeartbeatAmongThemselvesOnlyIfTheyMust(t *testing.T) {
	for name, c := range map[string]struct {
		other        peer
		own, hurried bool
	}{
		"it has a validator":           {other: peer{listed: true}},
		"it is its own":                {other: peer{listed: true}, own: true, hurried: true},
		"it has only bystanders":       {other: peer{listed: true, bystander: true}, hurried: true},
		"its only other is a stranger": {hurried: true},
	} {
		fellow := &peer{listed: true, bystander: true, briefed: time.Now()}
		r := &Reactor{awaited: true, gossip: Gossip{Interval: time.Hour}, peers: []*peer{fellow, &c.other}}
		r.noteNew(&entry{class: heartbeats, local: c.own})
		require.Equal(t, c.hurried, r.untilNews(fellow) == r.gossip.Interval, name)
	}
}

func TestABystanderTellsOfAHeartbeatAtOnce(t *testing.T) {
	validator, bystander, _ := besideABystander(t)
	relayed := pay(t, 2, 0)
	require.NoError(t, bystander.chain.hear(relayed, inFull))
	bystander.spread(&entry{id: ID{1}, class: heartbeats})
	require.Eventually(t, func() bool { return validator.holds(IDOf(relayed)) }, patience, time.Millisecond, "with all its other news")
}
