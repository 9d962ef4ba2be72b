package report

import (
	"fmt"

	"example.org/changeover/lab/audit/history"
)

// Contracts counts what the blocks of a CosmWasm chain hold.
type Contracts struct {
	Uploaded int `json:"uploaded"`
	Calls    int `json:"calls"`
	Failed   int `json:"failed"` // of the calls
}

func contracts(run *history.Run) *Contracts {
	if !run.Manifest.Contracts {
		return nil
	}
	counted := &Contracts{Uploaded: len(run.Contracts)}
	for _, contract := range run.Contracts {
		counted.Calls += len(contract.Calls)
		counted.Failed += len(contract.Calls) - contract.CountAfter(run.Main.Tip())
	}
	return counted
}

func (c *Contracts) inWords() []Fact {
	if c == nil {
		return nil
	}
	return []Fact{{"Contracts", fmt.Sprintf("%s uploaded, %s calls, %s failed", count(c.Uploaded), count(c.Calls), count(c.Failed))}}
}
