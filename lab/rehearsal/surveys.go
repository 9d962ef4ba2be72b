package rehearsal

import (
	"context"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/survey"
)

// survey records what each running node says of its state and its past. The
// questions follow from the record, which only the first host has.
func (n *Network) survey(ctx context.Context, s stage[time.Time], run *history.Run) error {
	asked, err := survey.Prepare(record.Dir(n.out), run)
	if err != nil {
		return err
	}
	for chain, questions := range asked {
		if err := n.member.State(ctx, questionsKey(s, chain), questions); err != nil {
			return err
		}
	}
	return s.pass(ctx, n, time.Now())
}

func questionsKey(s stage[time.Time], chain string) string { return string(s) + "/" + chain }

// interviewNodes is this host's share of a survey: its own nodes.
func (n *Network) interviewNodes(ctx context.Context, s stage[time.Time]) error {
	var subjects []survey.Subject
	for _, p := range n.own(n.Layout.Processes) {
		if p.IsNode() && n.processes.Running(p.Name) {
			subject := survey.Subject{Node: record.Node{Name: p.Name, Chain: p.Chain}, RPC: p.RPC}
			if err := n.member.Await(ctx, questionsKey(s, p.Chain), &subject.Questions); err != nil {
				return err
			}
			subjects = append(subjects, subject)
		}
	}
	return survey.Take(ctx, record.Dir(n.out), "survey-"+n.host.Name, subjects)
}

// readRecord reads all that the hosts had recorded when it was called.
func (n *Network) readRecord(ctx context.Context) (*history.Run, error) {
	const inFlight = 200 * time.Millisecond
	since := time.Now().Add(inFlight)
	if err := poll(ctx, 20*time.Millisecond, func() (bool, error) { return n.board.Flushed(since), nil }); err != nil {
		return nil, err
	}
	defer func() { n.narrator.note("the record was read in %.1fs", time.Since(since).Seconds()) }()
	return history.Load(record.Dir(n.out))
}

// spotCheck keeps asking the chain's nodes what a user would, until ctx ends.
func (n *Network) spotCheck(ctx context.Context) error {
	addresses := map[string]string{}
	for _, node := range n.Layout.Chain.Nodes {
		addresses[node.Name] = node.RPC
	}
	return survey.SpotCheck(ctx, record.Dir(n.out), addresses)
}
