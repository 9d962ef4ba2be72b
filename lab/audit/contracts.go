package audit

import (
	"bytes"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// mostContractsRun bounds what each node is asked after a long run.
const mostContractsRun = 256

// ContractsToRun lists the contracts that every node must show that it can run, after the drain:
// of those uploaded under load, all, or an even sample.
func ContractsToRun(run *history.Run) (addresses []string) {
	endOfLoad := run.Main.TipAt(history.Earliest(run.Marked(record.LoadEnded), run.End()))
	uploaded := slices.DeleteFunc(slices.Clone(run.Contracts), func(c *history.Contract) bool { return c.Uploaded > endOfLoad })
	n := min(len(uploaded), mostContractsRun)
	for i := range n {
		addresses = append(addresses, uploaded[i*len(uploaded)/n].Address)
	}
	return addresses
}

// contractsRunEverywhere needs no replay, since the audit can count. A contract's code lies outside
// the multistore, so no app hash shows that a node lacks it: only running it does.
func (a *auditor) contractsRunEverywhere() {
	if !a.Manifest.Contracts {
		return
	}
	if len(a.Contracts) == 0 {
		a.missingf("any upload of a contract")
	}
	wanted := ContractsToRun(a.Run)
	for _, contract := range a.Contracts {
		a.callsAreCounted(contract)
		a.nodesServeTheSameResults(contract)
		a.answersAreCounts(contract)
		if slices.Contains(wanted, contract.Address) {
			a.everyNodeRan(contract)
		}
	}
}

// callsAreCounted also catches a quorum that lacks the code, and so agrees that a good call fails.
func (a *auditor) callsAreCounted(contract *history.Contract) {
	for _, call := range contract.Calls {
		if call.Code != abci.CodeTypeOK {
			a.failf("a call of %s failed in block %d, with code %d", contract.Address, call.Height, call.Code)
		} else if call.Result != history.Counted(call.Count) {
			a.failf("call number %d of %s returned %s, in block %d", call.Count, contract.Address, call.Result, call.Height)
		}
	}
}

func (a *auditor) nodesServeTheSameResults(contract *history.Contract) {
	for _, call := range slices.CompactFunc(slices.Clone(contract.Calls), func(x, y history.Call) bool { return x.Height == y.Height }) {
		block := a.Main.Block(call.Height)
		for _, body := range a.Main.Heights[block.Height].Claim(block.Hash).Bodies {
			if node, honest := a.honestServer(body.Source); honest && !bytes.Equal(body.ResultsHash, block.Body.ResultsHash) {
				a.failf("%s has other results than the chain for block %d, which calls %s", node, block.Height, contract.Address)
			}
		}
	}
}

// answersAreCounts lets a node that is not ready refuse to answer. A failure of the query is an answer.
func (a *auditor) answersAreCounts(contract *history.Contract) {
	for _, answer := range contract.Answers {
		height := answer.Response.Height
		if block := a.Main.Block(height); !a.Honest(answer.Node) || height < contract.Uploaded || block == nil || block.Body == nil {
			continue
		}
		if !answer.Response.IsOK() {
			a.failf("%s could not run %s at height %d, though block %d uploaded it: %s", answer.Node, contract.Address, height, contract.Uploaded, answer.Response.Log)
		} else if count := history.Counted(contract.CountAfter(height)); answer.Result() != count {
			a.failf("%s had %s return %s at height %d, where the calls add up to %s", answer.Node, contract.Address, answer.Result(), height, count)
		}
	}
}

func (a *auditor) everyNodeRan(contract *history.Contract) {
	for _, node := range a.Manifest.Nodes {
		ran := func(answer *history.Answer) bool {
			trailing := 0 < answer.Response.Height && answer.Response.Height < contract.Uploaded
			return answer.Node == node.Name && (answer.Response.IsOK() || trailing) && answer.At.After(a.End().Add(-a.ClockSlack()))
		}
		if node.Chain == a.Main.ID && a.AtTip(node.Name, a.End()) && !a.Stalled() && !slices.ContainsFunc(contract.Answers, ran) {
			a.missingf("a run of %s by %s after the drain", contract.Address, node.Name)
		}
	}
}
