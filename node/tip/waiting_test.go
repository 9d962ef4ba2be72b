package tip

import (
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// seven are equal validators, all at height 100.
func seven() (nodes []*waiting) {
	set, _ := cmttypes.RandValidatorSet(7, 1)
	for _, validator := range set.Validators {
		w := &waiting{}
		w.moveTo(100, set, validator.Address)
		nodes = append(nodes, w)
	}
	return nodes
}

// talk has each node of a line ask its neighbours for a time, and returns the time then.
func talk(from time.Time, length time.Duration, line ...*waiting) time.Time {
	for at := from; at.Sub(from) < length; at = at.Add(askEvery) {
		for i, w := range line {
			w.attend(at)
			for _, peer := range line[max(0, i-1):min(len(line), i+2)] {
				w.hear(peer.tell(at), at)
			}
			w.count()
		}
	}
	return from.Add(length)
}

func TestAStallIsBelievedOnlyWhileAThirdOfThePowerIsInIt(t *testing.T) {
	nodes := seven()
	at := talk(now, time.Second, nodes[:2]...)
	require.False(t, nodes[0].stalled(at), "two of seven take each other for the tip")

	at = talk(at, time.Minute, nodes[:3]...)
	require.True(t, nodes[0].stalled(at), "of the third it has heard through the second")

	nodes[0].moveTo(101, nodes[0].set, nil)
	require.True(t, nodes[0].stalled(at), "the block that ends a stall bears an old time")

	at = talk(at, wordLife, nodes[:2]...)
	require.False(t, nodes[0].stalled(at), "old word does not live on between two")
}

func TestWordCountsOnlyIfItIsFreshAndOfNoLaterBlock(t *testing.T) {
	for name, spoil := range map[string]func(*Word, *time.Time){
		"":                  func(*Word, *time.Time) {},
		"long on its way":   func(_ *Word, asked *time.Time) { *asked = asked.Add(-wordLife) },
		"from further on":   func(w *Word, _ *time.Time) { w.Height++ },
		"of another set":    func(w *Word, _ *time.Time) { w.Set = []byte("other") },
		"of too many seats": func(w *Word, _ *time.Time) { w.Ages = append(w.Ages, 0) },
	} {
		nodes := seven()
		at := talk(now, time.Second, nodes[1:]...)
		word, asked := nodes[1].tell(at), at
		spoil(word, &asked)
		nodes[0].hear(word, asked)
		nodes[0].count()
		require.Equal(t, name == "", nodes[0].stalled(at), name)
	}
}
