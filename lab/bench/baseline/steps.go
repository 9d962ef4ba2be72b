package main

import (
	"sync"

	"example.org/changeover/lab/rehearsal/scenario"
)

// A tally counts manual steps. A step is one command by one party, however many transactions it makes.
type tally struct {
	mu     sync.Mutex
	Ahead  map[string]int `json:"ahead"`  // at leisure
	Urgent map[string]int `json:"urgent"` // at the switch, while payments or packets wait for them
}

func (t *tally) ahead(step string, times int)  { t.add(&t.Ahead, step, times) }
func (t *tally) urgent(step string, times int) { t.add(&t.Urgent, step, times) }

func (t *tally) add(to *map[string]int, step string, times int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if *to == nil {
		*to = map[string]int{}
	}
	(*to)[step] += times
}

// addCommonSteps counts what the rehearsal itself does, whichever way the chain changes hands.
func (t *tally) addCommonSteps(s scenario.Scenario) {
	t.ahead("create the consumer", 1)
	t.ahead("opt in", s.Hub.Validators)
	t.ahead("set its spawn time", 1)
	t.ahead("propose and vote", 1)
	t.ahead("start a new node", s.Hub.Validators-s.Hub.Shared)
	if s.Couriers.Count > 0 {
		t.ahead("start a courier", s.Couriers.Count)
	}
}

func total(steps map[string]int) (sum int) {
	for _, times := range steps {
		sum += times
	}
	return sum
}
