package main

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

const oldPrice, newPrice = 100, 200

// changeover is two founders, and two validators that the chain has yet to hear of. Neither pair can make a block without both.
type changeover struct {
	founders, successors []*process
}

func newChangeover(t *testing.T, extensionsFrom int64, flags ...string) changeover {
	t.Parallel()
	var c changeover
	for range 2 {
		c.founders = append(c.founders, newProcess(t, slices.Concat(flags, []string{fmt.Sprint("--price=", oldPrice)})...))
		c.successors = append(c.successors, newProcess(t, slices.Concat(flags, []string{fmt.Sprint("--price=", newPrice)})...))
	}
	found(c.founders, extensionsFrom)
	connect(slices.Concat(c.founders, c.successors)...)
	return c
}

// run does all by the command line, and returns the old set's last block. In the end the founders are gone, and a payment has been made without them.
func (c changeover) run() (last int64) {
	first, heir := c.founders[0], c.successors[0]
	for _, p := range c.founders {
		p.start("start")
	}
	first.awaitHeight(3)
	c.propose()
	first.awaitHeight(13) // there is a snapshot by then
	for _, p := range c.successors {
		p.join(first)
	}
	first.await("change hands", func() bool { return first.changeover().Phase == types.PhaseSwitched })
	last = first.changeover().HandoffHeight
	for _, p := range c.founders {
		p.kill()
	}
	heir.awaitHeight(last + 2*epoch + 3)
	first.send(heir, "bank", "send", "operator", sdk.AccAddress(heir.key.GetAddress()).String(), "1stake")
	return last
}

func (c changeover) propose() {
	first := c.founders[0]
	var list []any
	for _, p := range c.successors {
		list = append(list, map[string]any{"pub_key": map[string]any{"ed25519": base64.StdEncoding.EncodeToString(p.key.Key.PubKey.Bytes())}, "power": "1"})
	}
	plan, err := json.Marshal(map[string]any{
		"source":        map[string]any{"@type": "/changeover.v1.ListTerms", "validators": list},
		"handoff_bonus": sdk.NewCoins(sdk.NewInt64Coin("stake", 100)), // out of x/protocolpool
	})
	require.NoError(first.t, err)
	require.NoError(first.t, os.WriteFile(first.path("plan.json"), plan, 0o600))
	first.send(first, "changeover", "plan", first.path("plan.json"), "--title=Change hands", "--summary=To a list", "--deposit=10000000stake")
	first.send(first, "gov", "vote", "1", "yes")
}

// send has a founder's operator send a transaction to a node, and waits until it has succeeded.
func (p *process) send(to *process, args ...string) {
	p.t.Helper()
	var sent struct{ TxHash string }
	output := p.run(slices.Concat([]string{"tx"}, args, []string{"--from=operator", "--keyring-backend=test", "--chain-id", chainID,
		"--node", to.config.RPC.ListenAddress, "--gas=500000", "--fees=500000stake", "--yes", "--output=json"})...)
	require.NoError(p.t, json.Unmarshal([]byte(output), &sent))
	require.Contains(p.t, output, `"code":0`)
	hash, err := hex.DecodeString(sent.TxHash)
	require.NoError(p.t, err)
	to.await(fmt.Sprint("save ", args), func() bool {
		saved, err := to.Tx(p.t.Context(), hash, false)
		if err == nil {
			require.Zero(p.t, saved.TxResult.Code, saved.TxResult.Log)
		}
		return err == nil
	})
}

func (p *process) changeover() types.Changeover {
	var status types.QueryStatusResponse
	if answer, err := p.ABCIQuery(p.t.Context(), "/changeover.v1.Query/Status", nil); err == nil {
		require.NoError(p.t, status.Unmarshal(answer.Response.Value))
	}
	return status.Changeover
}

func (p *process) priceAt(height int64) uint64 {
	answer, err := p.ABCIQuery(p.t.Context(), "/store/"+priceStore+"/key", sdk.Uint64ToBigEndian(uint64(height)))
	require.NoError(p.t, err)
	return sdk.BigEndianToUint64(answer.Response.Value)
}

func TestAnApplicationBuiltWithDepinjectChangesHands(t *testing.T) {
	c := newChangeover(t, 0)
	for _, p := range slices.Concat(c.founders, c.successors) {
		p.config.Mempool.Broadcast = false
	}
	last := c.run()

	heir := c.successors[0]
	require.Contains(t, heir.run("query", "changeover", "status", "--node", heir.config.RPC.ListenAddress), prefix+"valcons1")
	results, err := heir.BlockResults(t.Context(), new(last+1))
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(results.FinalizeBlockEvents), "EventBonusPaid")
}

func TestAChainWhoseProposalsVerifyVoteExtensionsChangesHands(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{standardNode, fastNode} {
		t.Run(kind, func(t *testing.T) {
			c := newChangeover(t, 1)
			for _, p := range slices.Concat(c.founders, c.successors) {
				p.kind = kind
			}
			c.founders[1].useRemoteSigner()
			c.successors[1].useRemoteSigner()
			last := c.run()

			// Block L+1 is the new set's, and carries the old set's votes.
			heir, other := c.successors[0], c.successors[1]
			for height := int64(2); height <= last+2*epoch; height++ {
				want := map[bool]uint64{true: oldPrice, false: newPrice}[height <= last+1]
				require.Equal(t, want, heir.priceAt(height), "at height %d, where L is %d", height, last)
			}

			// The chain stops without this validator, which must then find an extended commit for itself.
			heir.kill()
			require.NoError(t, os.RemoveAll(heir.path("data")))
			heir.join(other)
			heir.awaitHeight(other.height() + 5)
		})
	}
}

func TestAChainWithThePriorityMempoolChangesHands(t *testing.T) {
	newChangeover(t, 1, "--mempool.max-txs=100").run()
}
