// Package survey asks every node that is running for the evidence that blocks do not give: proofs of
// state, old headers, old transactions, and whether it has pruned. It records each answer as it comes.
package survey

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"changeover/audit"
	"changeover/audit/history"
	"changeover/audit/record"
)

const nodesAtOnce = 16

// Take surveys the nodes, given by name with the host:port of their RPC. What it asks follows from
// the record so far, which is at dir. The observer must run on until it returns, since a proof
// counts only against a recorded header.
func Take(ctx context.Context, dir string, addresses map[string]string) error {
	run, err := history.Load(dir)
	if err != nil {
		return err
	}
	asked, err := questionsFor(dir, run)
	if err != nil {
		return err
	}
	writer, err := record.Create(dir, "survey")
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(nodesAtOnce)
	for _, node := range run.Manifest.Nodes {
		if address, known := addresses[node.Name]; known {
			group.Go(func() error { return interview(ctx, writer, node, address, asked[node.Chain]) })
		}
	}
	return errors.Join(group.Wait(), writer.Close(), ctx.Err())
}

// Outstanding lists what the record at dir shows the drain to be waiting for still.
func Outstanding(dir string) ([]string, error) {
	run, err := history.Load(dir)
	if err != nil {
		return nil, err
	}
	return audit.Outstanding(run), nil
}
