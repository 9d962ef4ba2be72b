//go:build slow

package main

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// network is two founders, and three validators that the chain has yet to hear of. Those can do without their last.
type network struct {
	founders, successors []*process
	first                *process
}

func newNetwork(t *testing.T, build string) (n network) {
	var all []*process
	for range 5 {
		all = append(all, newProcess(t, build, "evm-1"))
	}
	connect(all...)
	return network{all[:2], all[2:], all[0]}
}

func (n network) start(funded ...string) {
	found(n.founders, append(senders(), funded...)...)
	for _, p := range n.founders {
		p.start("start")
	}
	n.first.awaitHeight(3)
}

func (n network) writePlan() (path string) {
	var list []any
	for i, p := range n.successors {
		list = append(list, map[string]any{"pub_key": map[string]any{"ed25519": p.key.Bytes()}, "power": []string{"3", "3", "2"}[i], "payee": p.payee})
	}
	plan, err := json.Marshal(map[string]any{"source": map[string]any{"@type": "/changeover.v1.ListTerms", "validators": list}})
	require.NoError(n.first.t, err)
	return n.first.write("plan.json", string(plan))
}

// changeHands returns the old set's last block.
func (n network) changeHands() (last int64) {
	first, t := n.first, n.first.t
	first.send("tx", "changeover", "plan", n.writePlan(), "--title=Change hands", "--summary=To a list", "--deposit=1"+tokens)
	first.send("tx", "gov", "vote", "1", "yes")
	first.awaitHeight(13) // there is a snapshot by then
	for _, p := range n.successors {
		p.join(first)
	}
	await(t, "the chain to change hands", func() bool {
		var status types.QueryStatusResponse
		if answer, err := first.ABCIQuery(t.Context(), "/changeover.v1.Query/Status", nil); err == nil {
			require.NoError(t, status.Unmarshal(answer.Response.Value))
		}
		last = status.Changeover.HandoffHeight
		return status.Changeover.Phase == types.PhaseSwitched
	})
	return last
}

// The client stays with an old validator's node, so after the switch each of its transactions must travel to a proposer.
func TestAnEthereumClientDoesNotNoticeTheHandoff(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, sound)
	n.successors[1].build = fastNode
	link := newLink(t, n.first)
	n.start(link.accounts()...)
	client := startEthers(n.first, n.successors...)
	link.startCourier()
	for _, p := range n.founders {
		client.awaitCall(p, 0)
	}

	last := n.changeHands()
	crashed := n.successors[2]
	n.founders[1].kill()
	crashed.kill()
	for _, p := range n.successors[:2] {
		client.awaitCall(p, last+3)
	}
	restarted := n.first.height()
	crashed.start("start")
	client.awaitCall(crashed, max(restarted, last+3))

	seen := client.finish()
	require.Less(t, seen.FirstBlock, last)
	all := slices.Concat(n.founders, n.successors)
	for height, coinbase := range seen.Coinbases {
		block, err := n.first.Header(t.Context(), &height)
		require.NoError(t, err)
		proposer := slices.IndexFunc(all, func(p *process) bool { return bytes.Equal(p.key.Address(), block.Header.ProposerAddress) })
		require.Equal(t, common.Address(all[proposer].payee), coinbase, "at height %d, where L is %d", height, last)
	}
	t.Logf("%d transfers and %d calls in blocks %d to %d, where L is %d; the slowest took %d ms", seen.Transfers, seen.Calls, seen.FirstBlock, seen.LastBlock, last, seen.SlowestMs)
	link.awaitUpdates(last)
}

func TestWithoutProposersEthereumFailsAfterTheSwitch(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, hiddenStaking)
	n.start()
	require.Contains(t, startProgram(t, tool, "doctor", "--node", n.first.url()).failure(), "The EVM looks the proposer up in x/staking")

	before := startEthers(n.first)
	before.awaitCall(n.first, 0)
	before.finish()
	n.changeHands()
	require.Contains(t, startEthers(n.first).failure(), "failed to load evm config") // which is where it looks for COINBASE
}

func TestWithoutAClientThatSubscribesFiltersFail(t *testing.T) {
	t.Parallel()
	p := newProcess(t, deaf, "evm-1")
	found([]*process{p}, senders()[0])
	p.start("start")
	p.awaitHeight(3)
	require.Regexp(t, "(?s)method handler crashed.*eth_newFilter", startEthers(p).failure())
}
