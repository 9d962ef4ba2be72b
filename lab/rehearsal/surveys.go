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
func (c *conductor) survey(ctx context.Context, s stage[time.Time], run *history.Run) error {
	asked, err := survey.Prepare(c.RecordDir(), run)
	if err != nil {
		return err
	}
	for chain, questions := range asked {
		if err := c.cluster.Exchange.State(ctx, questionsKey(s, chain), questions); err != nil {
			return err
		}
	}
	return s.pass(ctx, c.cluster, time.Now())
}

func questionsKey(s stage[time.Time], chain string) string { return string(s) + "/" + chain }

// readRecord reads what the hosts had recorded when it was called, and no more. A large record takes a minute
// to read, and the files that are read last would otherwise show a later time than the others.
func (c *conductor) readRecord(ctx context.Context) (*history.Run, error) {
	const inFlight = 200 * time.Millisecond
	since := time.Now().Add(inFlight)
	if err := c.cluster.AwaitRecord(ctx, since); err != nil {
		return nil, err
	}
	defer func() { c.Narrator.Note("the record was read in %.1fs", time.Since(since).Seconds()) }()
	manifest, err := record.ReadManifest(c.RecordDir())
	if err != nil {
		return nil, err
	}
	return history.Build(manifest, func(yield func(record.Entry, error) bool) {
		for entry, err := range record.Entries(c.RecordDir()) {
			if (err != nil || !entry.At.After(since)) && !yield(entry, err) {
				return
			}
		}
	})
}

// spotCheck keeps asking the chain's nodes what a user would, until ctx ends.
func (c *conductor) spotCheck(ctx context.Context) error {
	addresses := map[string]string{}
	for _, node := range c.Layout.Chain.Nodes {
		addresses[node.Name] = node.RPC
	}
	return survey.SpotCheck(ctx, c.RecordDir(), addresses, c.uploads.Contracts)
}
