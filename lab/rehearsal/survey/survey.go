// Package survey asks every node that is running for the evidence that blocks do not give: proofs of
// state, old headers, old transactions, and whether it has pruned. It records each answer as it comes.
package survey

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"example.org/changeover/lab/audit/record"
)

const nodesAtOnce = 16

// A Subject is a node to survey.
type Subject struct {
	record.Node
	RPC       string // host:port
	Questions Questions
}

// Take records the subjects' answers at dir, in a file with the name. The observer must run on
// until it returns, since a proof counts only against a recorded header.
func Take(ctx context.Context, dir, name string, subjects []Subject) error {
	if len(subjects) == 0 {
		return nil
	}
	writer, err := record.Create(dir, name)
	if err != nil {
		return err
	}
	writer.Write(record.Entry{Mark: &record.Mark{Kind: record.SurveyOpened, Who: name}})
	var group errgroup.Group
	group.SetLimit(nodesAtOnce)
	for _, s := range subjects {
		group.Go(func() error { return interview(ctx, writer, s.Node, s.RPC, &s.Questions) })
	}
	if err = errors.Join(group.Wait(), ctx.Err()); err == nil {
		writer.Write(record.Entry{Mark: &record.Mark{Kind: record.SurveyClosed, Who: name}})
	}
	return errors.Join(err, writer.Close())
}
