package catchup

import (
	"slices"
	"time"
)

// wordLife is how long a server's word on the time counts, if it gives no other.
const wordLife = 15 * time.Second

// serverTimes is what each of the operator's servers last said that the time was.
type serverTimes map[string]serverTime

// A serverTime bounds how far a server's time is ahead of the node's, since it was read between the question and the answer.
type serverTime struct {
	answered    time.Time
	least, most time.Duration
}

// latest is how far ahead the validators' time may be, by any server that has answered since then.
// So one server that tells an early time can excuse no delay beside an honest one.
func (s serverTimes) latest(since time.Time) (ahead time.Duration, told bool) {
	for _, word := range s {
		if word.answered.After(since) && (!told || word.most > ahead) {
			ahead, told = word.most, true
		}
	}
	return ahead, told
}

// agreed is how far ahead it is at least, by two of those that answer, or by the only one.
// So one that tells a late time can silence no node that hears from another, and none that is slow can outweigh two that are true.
func (s serverTimes) agreed(now time.Time) (ahead time.Duration, told bool) {
	var words []time.Duration
	for _, word := range s {
		if now.Sub(word.answered) <= wordLife {
			words = append(words, word.least)
		}
	}
	if len(words) == 0 {
		return 0, false
	}
	slices.Sort(words)
	return words[max(0, len(words)-2)], true
}
