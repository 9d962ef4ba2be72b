package vouch

import (
	"testing"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p/mock"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

var outcome = []byte("changeover outcome of block 5")

// newSet returns each validator's signature on the outcome, by index.
func newSet(t *testing.T, size int) (*cmttypes.ValidatorSet, []Signature) {
	var validators []*cmttypes.Validator
	keys := map[string]crypto.PrivKey{}
	for range size {
		key := ed25519.GenPrivKey()
		validators, keys[key.PubKey().Address().String()] = append(validators, cmttypes.NewValidator(key.PubKey(), 1)), key
	}
	set := cmttypes.NewValidatorSet(validators)
	signatures := make([]Signature, size)
	for i, validator := range set.Validators {
		signed, err := keys[validator.Address.String()].Sign(outcome)
		require.NoError(t, err)
		signatures[i] = Signature{Index: uint32(i), Signature: signed}
	}
	return set, signatures
}

func reporting(last Report) *link {
	l := new(link)
	l.at(last.Height).last = last
	return l
}

func TestATallyNeedsOverTwoThirdsOnItsOwnOutcome(t *testing.T) {
	set, signed := newSet(t, 3)
	require.Error(t, newTally("chain", 5, []byte("another outcome"), set).add(signed[0]))

	count := newTally("chain", 5, outcome, set)
	require.Error(t, count.add(Signature{Index: 3, Signature: signed[0].Signature}))
	require.Error(t, count.add(Signature{Index: 1, Signature: signed[0].Signature}))
	for _, i := range []int{0, 1, 1, 0} {
		require.NoError(t, count.add(signed[i]))
	}
	require.False(t, count.done())
	require.NoError(t, count.add(signed[2]))
	require.True(t, count.done())
}

// Each validator has ten peers. A vote crosses every link too, twice for each block, and each node announces each one to all its peers.
func TestASignatureCrossesALinkOnceAndALargeSetNeedsFewMessages(t *testing.T) {
	const size = 180
	set, signed := newSet(t, size)
	type way struct{ from, to int }
	links := map[way]*link{}
	var counts []*tally
	for i := range size {
		counts = append(counts, newTally("chain", 5, outcome, set))
		require.NoError(t, counts[i].add(signed[i]))
		for _, step := range []int{1, 3, 9, 27, 81} {
			links[way{i, (i + step) % size}] = reporting(Report{Height: 4})
			links[way{(i + step) % size, i}] = reporting(Report{Height: 4})
		}
	}
	messages, signatures := map[way]int{}, map[way]int{}
	for {
		flying := map[way]*Report{}
		for l, p := range links {
			if report := p.next(counts[l.from], true); report != nil {
				p.noteSent(report)
				flying[l], messages[l], signatures[l] = report, messages[l]+1, signatures[l]+len(report.Signatures)
			}
		}
		if len(flying) == 0 {
			break
		}
		for l, report := range flying {
			links[way{l.to, l.from}].at(5).last = *report
			for _, signature := range report.Signatures {
				require.NoError(t, counts[l.to].add(signature))
			}
		}
	}
	for l := range links {
		require.True(t, counts[l.from].done())
		require.LessOrEqual(t, messages[l], 6)
		require.LessOrEqual(t, signatures[l], 2*size/3+1)
	}
}

func TestSignaturesGoOnlyToAPeerThatCanUseThem(t *testing.T) {
	set, signed := newSet(t, 4)
	count := newTally("chain", 5, outcome, set)
	require.NoError(t, count.add(signed[0]))
	for name, c := range map[string]struct {
		last      Report
		open, use bool
	}{
		"it is executing the block": {Report{Height: 4}, true, true},
		"it agrees":                 {Report{Height: 5, Outcome: count.outcome}, true, true},
		"it is a stranger":          {Report{Height: 5, Outcome: count.outcome}, false, false},
		"it has that one":           {Report{Height: 5, Outcome: count.outcome, Has: count.has}, true, false},
		"it has a quorum":           {Report{Height: 5, Outcome: count.outcome, Done: true}, true, false},
		"it disagrees":              {Report{Height: 5}, true, false},
		"it is far behind":          {Report{Height: 3}, true, false},
	} {
		p := reporting(c.last)
		report := p.next(count, c.open)
		require.Equal(t, c.use, len(report.Signatures) > 0, name)
		require.True(t, c.open || len(report.Has) == 0, name)
		p.noteSent(report)
		require.Nil(t, p.next(count, c.open), name)
	}
}

func TestAPeerCannotFillTheMemoryWithReports(t *testing.T) {
	w, from := New("chain", nil, "", nil), mock.NewPeer(nil)
	for range 1000 {
		require.NoError(t, w.receive(from, &Report{Height: 5, Signatures: make([]Signature, 1000)}))
	}
	require.LessOrEqual(t, len(w.peers[from].at(5).inbox), inboxBytes/64)
}
