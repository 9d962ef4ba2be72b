package scenario

import (
	"fmt"
	"strconv"
	"strings"
)

// Selector says which processes a fault strikes.
type Selector struct {
	Group    Group
	Pick     Pick
	N        int     // Drawn and Top
	Percent  float64 // Share
	From, To int     // Rank, inclusive; 1 is the largest
}

// Group is a kind of process that faults can strike.
type Group string

// The groups.
const (
	OldNodes         Group = "old"
	NewNodes         Group = "new"
	HubNodes         Group = "hub"
	LinkNodes        Group = "link"
	Relayers         Group = "relayer"
	CourierProcesses Group = "courier"
	Sentries         Group = "sentry"
	Strangers        Group = "stranger"
)

// Pick is how processes are chosen from a group.
type Pick string

// The ways to pick.
const (
	All      Pick = "all"
	Drawn    Pick = "drawn" // ":N"
	Share    Pick = "share" // ":N%"
	Top      Pick = "top"
	Rank     Pick = "rank"
	Proposer Pick = "proposer"
)

// ParseSelector reads a fault's "who".
func ParseSelector(s string) (Selector, error) {
	name, pick, _ := strings.Cut(s, ":")
	group, err := choose(name, OldNodes, NewNodes, HubNodes, LinkNodes, Relayers, CourierProcesses, Sentries, Strangers)
	if err != nil {
		return Selector{}, err
	}
	selector, ok := parsePick(pick)
	if !ok {
		return Selector{}, fmt.Errorf("%q: after %s want :all, :N, :N%%, :top:N, :rank:A..B or :proposer", s, group)
	}
	selector.Group = group
	return selector, nil
}

func parsePick(s string) (Selector, bool) {
	word, argument, _ := strings.Cut(s, ":")
	switch {
	case Pick(s) == All || Pick(s) == Proposer:
		return Selector{Pick: Pick(s)}, true
	case Pick(word) == Top:
		n, ok := parseCount(argument)
		return Selector{Pick: Top, N: n}, ok
	case Pick(word) == Rank:
		first, last, _ := strings.Cut(argument, "..")
		from, okFrom := parseCount(first)
		to, okTo := parseCount(last)
		return Selector{Pick: Rank, From: from, To: to}, okFrom && okTo && from <= to
	case strings.HasSuffix(s, "%"):
		percent, err := parsePercent(s)
		return Selector{Pick: Share, Percent: percent}, err == nil
	default:
		n, ok := parseCount(s)
		return Selector{Pick: Drawn, N: n}, ok
	}
}

func parseCount(s string) (int, bool) {
	n, err := strconv.Atoi(s)
	return n, err == nil && n >= 1
}

// String gives the selector as a scenario would spell it.
func (s Selector) String() string {
	switch s.Pick {
	case "":
		return ""
	case Drawn:
		return fmt.Sprintf("%s:%d", s.Group, s.N)
	case Share:
		return fmt.Sprintf("%s:%s", s.Group, formatPercent(s.Percent))
	case Top:
		return fmt.Sprintf("%s:top:%d", s.Group, s.N)
	case Rank:
		return fmt.Sprintf("%s:rank:%d..%d", s.Group, s.From, s.To)
	default:
		return fmt.Sprintf("%s:%s", s.Group, s.Pick)
	}
}
