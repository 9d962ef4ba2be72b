package main

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal"
	"example.org/changeover/lab/rehearsal/report"
	"example.org/changeover/lab/rehearsal/scenario"
)

const notesFile = "stock.json"

// notes are what a stock run leaves beside its report.
type notes struct {
	Steps *tally `json:"steps"`
	// QuorumReady is when more than two-thirds of the new set held verified state at the tip. The
	// report also waits for each node to say so, which a stock one never does.
	QuorumReady *float64 `json:"quorum_ready_s"`
}

// rehearseStock plays a scenario with the stock changeover. A check that fails is a result, and no error.
func rehearseStock(ctx context.Context, s scenario.Scenario, v variant, bin, out string) (err error) {
	s.Couriers.Count = 0
	operators := &script{variant: v, bin: bin}
	operators.steps.addCommonSteps(s)
	operators.Network, err = rehearsal.Prepare(ctx, s, rehearsal.Options{Out: out, BinDir: bin, Progress: os.Stdout, Rival: operators})
	if err != nil {
		return err
	}
	return operators.Run(func() error {
		verdict, err := report.Conclude(out, func(chainID string) (abci.Application, error) {
			return operators.newReplica(filepath.Join(out, "homes", "replica"), chainID)
		})
		if err != nil {
			return err
		}
		verdict.Print(os.Stdout)
		return writeNotes(out, &operators.steps)
	})
}

func writeNotes(out string, steps *tally) error {
	run, err := history.Load(record.Dir(out))
	if err != nil {
		return err
	}
	n := notes{Steps: steps}
	for _, leg := range run.Legs {
		if ready := run.ReadyAt(leg, history.Quorum); ready.Before(history.Never) {
			n.QuorumReady = new(ready.Sub(leg.Approved).Seconds())
		}
	}
	text, err := json.MarshalIndent(n, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(out, notesFile), text, 0o600)
}
