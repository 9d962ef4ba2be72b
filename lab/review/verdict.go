package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// rule names something that a client is promised. README.md says where each comes from.
type rule string

const (
	oneBlock       rule = "one-block"
	quorum         rule = "quorum"
	chained        rule = "chained"
	sameResults    rule = "same-results"
	sameEvents     rule = "same-events"
	savedIsTrue    rule = "saved-is-true"
	atMostOnce     rule = "at-most-once"
	refusalIsFinal rule = "refusal-is-final"
	yesIsSaved     rule = "yes-is-saved"
	goodIsAccepted rule = "good-is-accepted"
	notFound       rule = "not-found"
	wholeSearch    rule = "whole-search"
	pollHolds      rule = "poll-holds"
	trueState      rule = "true-state"
	catchesUp      rule = "catches-up"
	freshState     rule = "fresh-state"
	packetOnce     rule = "packet-once"
	packetInTime   rule = "packet-in-time"
	waits          rule = "waits"
	evidence       rule = "evidence"
)

type verdict struct {
	figures []string
	broken  map[rule][]string
}

func (v *verdict) note(format string, args ...any) {
	v.figures = append(v.figures, fmt.Sprintf(format, args...))
}

func (v *verdict) breach(r rule, format string, args ...any) {
	v.broken[r] = append(v.broken[r], fmt.Sprintf(format, args...))
}

func (v *verdict) String() string {
	const shown = 5
	lines := slices.Clone(v.figures)
	for _, r := range slices.Sorted(maps.Keys(v.broken)) {
		cases := v.broken[r]
		lines = append(lines, fmt.Sprintf("BROKEN %s, %d times:", r, len(cases)))
		for _, c := range cases[:min(shown, len(cases))] {
			lines = append(lines, "  "+c)
		}
	}
	if len(v.broken) == 0 {
		lines = append(lines, "Every promise was kept.")
	}
	return strings.Join(lines, "\n") + "\n"
}

// trial is a record, what has been learnt from it, and the verdict so far.
type trial struct {
	verdict
	record []exchange

	blocks      map[int64]*block
	first, last int64
	payments    []*payment // in the order in which they were first answered
	byHash      map[string]*payment
	downs       map[string][]exchange // by node: the calls that found nothing listening
}

func judge(record []exchange) (*verdict, error) {
	t := &trial{verdict: verdict{broken: map[rule][]string{}}, record: record}
	if t.learnBlocks(); len(t.blocks) == 0 {
		return nil, errors.New("the record holds no blocks")
	}
	t.learnPayments()
	t.learnDowns()
	for _, check := range []func(){t.checkCommits, t.checkChain, t.checkBroadcasts, t.checkWaits, t.checkLookups, t.checkRanges, t.checkState, t.checkPackets} {
		check()
	}
	return &t.verdict, nil
}

// each visits the calls of one method that got a result. Those that share their bytes in the record share what is decoded from them.
func each[T any](t *trial, method string, visit func(exchange, *T)) {
	decoded := map[*byte]*T{}
	for _, x := range t.record {
		if x.Method != method || len(x.Result) == 0 {
			continue
		}
		if result := decoded[&x.Result[0]]; result != nil {
			visit(x, result)
		} else if result := new(T); x.into(result) {
			decoded[&x.Result[0]] = result
			visit(x, result)
		} else {
			t.breach(evidence, "%s: its answer to %s cannot be read", x, method)
		}
	}
}

func (t *trial) learnDowns() {
	t.downs = map[string][]exchange{}
	for _, x := range t.record {
		if x.Down && x.Method != byGRPC && x.Method != byREST {
			t.downs[x.Node] = append(t.downs[x.Node], x)
		}
	}
}

// lastDown returns the last call before x that found x's node down.
func (t *trial) lastDown(x exchange) (exchange, bool) {
	downs := t.downs[x.Node]
	i, _ := slices.BinarySearchFunc(downs, x, func(a, b exchange) int { return a.Answered.Compare(b.Answered) })
	if i == 0 {
		return exchange{}, false
	}
	return downs[i-1], true
}
