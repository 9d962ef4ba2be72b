package audit

import (
	"slices"

	"example.org/changeover/lab/audit/record"
)

// onlyOurNodes lists the checks of promises that the SDK's own start command does not make.
// They do not apply if that is all that the chain runs. In a mixed set they apply to our nodes' answers.
var onlyOurNodes = map[string]string{
	"6.5": "It does not apply to stock nodes, whose codes speak only for one mempool at one moment.",
	"6.6": "It does not apply to stock nodes, whose code 0 says only that one mempool has the transaction.",
}

// notPromised says why the check does not apply, if it does not.
func (a *auditor) notPromised() string {
	if !a.allAreStock() {
		return ""
	}
	return onlyOurNodes[a.check.ID]
}

func (a *auditor) allAreStock() bool {
	own := slices.DeleteFunc(slices.Clone(a.Manifest.Nodes), func(node record.Node) bool { return node.Chain != a.Main.ID })
	return len(own) > 0 && !slices.ContainsFunc(own, func(node record.Node) bool { return !node.Stock })
}

// isStockWithoutTheBlock excuses a "not found" for a height below the node's oldest block, and lists that. CometBFT has no other words for it.
func (a *auditor) isStockWithoutTheBlock(node string) bool {
	stock := node != "" && a.mayBeStock(node)
	if stock {
		a.caveatf(`A stock node said "not found" of a transaction from before its oldest block, where ours say "pruned".`)
	}
	return stock
}

// keepsAll reports whether a node is the one that the scenario has prune nothing.
func (a *auditor) keepsAll(name string) bool {
	return slices.ContainsFunc(a.Manifest.Nodes, func(node record.Node) bool { return node.Name == name && node.KeepsAll })
}
