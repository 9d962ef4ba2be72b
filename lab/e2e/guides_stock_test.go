//go:build e2e && slow

package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/testing/testport"
)

// toAListOnStockNodes has no node of ours. The list has each kind of sender, with each kind of key, and all must be ready.
func toAListOnStockNodes(t *testing.T, g guides, p *practice) {
	const page = "stock-nodes.md"
	p.startView(g, "Run the view")
	p.do(g.take("list.md", "1. Make a key"), append(firstList, "new5")...)
	p.serveKey(p.takeKey("new2"))
	p.do(g.take("list.md", "2. Publish your listing"), append(firstList, "new5")...)
	p.do(g.take("list.md", "1. Write the roster"), "team")
	p.do(`echo export LARKSPURD_HEARTBEATS=false >> env`, "new3", "new4")
	key, _ := p.takeKey("new4")
	relay := testport.Reserve(t)
	p.serveKey(key, relay)
	p.leaveRunning("changeover heartbeats --home ~/.larkspur --signer-laddr tcp://"+relay+" 2> sender.log", "new4")
	p.leaveRunning(g.take(page, "A new validator"), "new1", "new3", "new4")
	p.passList(g)
	p.await("two to be ready", func(s *overview.Picture) bool {
		return slices.Equal(slices.Sorted(slices.Values(names(s.New.Those(overview.Missing)))), []string{"new2", "new3"})
	})
	require.Contains(t, p.do(g.take(page, "Check the node"), "new1"), "✓ The chain hears from this validator")
	p.do(`until curl -s $MY_RPC/status | jq -e '.result.sync_info.catching_up == false'; do sleep 1; done`, "new3")
	require.Contains(t, p.do("! "+g.take(page, "Check the node"), "new3"), "run `changeover heartbeats` beside it")

	// A third of the old set goes before the handoff, and the rest could make no block if it went unannounced.
	require.Contains(t, p.do(g.take(page, "Leaving early"), "old3"), "The chain has its notice")
	p.script("down", p.dir, "old3")
	p.leaveRunning(g.take(page, "A new validator"), "new2")
	p.leaveRunning(g.take(page, "If the daemon has no sender"), "new3")
	p.do(g.take(page, "An outgoing validator"), "old1", "old2")
	require.Contains(t, p.do(`changeover leave --home ~/.larkspur`, "old1"), "The new set has committed a block")
	p.script("down", p.dir, "old1", "old2")
	p.awaitHandoff(1, firstList...)
	p.await("all to sign", func(s *overview.Picture) bool { return len(s.Signing().Those(overview.Signing)) == len(firstList) })
	p.requireShown(1, firstList...)

	p.leaveRunning(g.take(page, "A new validator"), "new5")
	p.rename(g, "new3", "Elm & Sons")

	// A machine with no node stands in for that of new1, stopped, with a remote signer.
	p.do(`larkspurd init new1 2> /dev/null; unset LARKSPURD_CHAIN_ID; cp $GENESIS .larkspur/config/
		sed -i 's/^chain-id = .*/chain-id = ""/' .larkspur/config/client.toml
		larkspurd listing --payee $(jq -r .payee $PUBLIC/new1.json) > $PUBLIC/new1.next
		cp ../new1/.larkspur/config/priv_validator_key.json .larkspur/config/`, "spare")
	p.serveKey(p.takeKey("spare"))
	p.do(`larkspurd rotation $PUBLIC/new1.next --trusted-rpc $CHAIN_RPC > ../new1/rotation.json`, "spare")
	p.do(`larkspurd tx changeover rotate-key rotation.json --from operator --yes | larkspurd query wait-tx --output json | jq -e '.code == 0'`, "new1")
	p.do(asSigner("new1")+`larkspurd edit-validator --validator $VALIDATOR --sender $PAYEE --details "Since 2019" --trusted-rpc $CHAIN_RPC > ../new1/edit.json`, "spare")
	p.do(`larkspurd tx changeover enact edit.json --from operator --yes | larkspurd query wait-tx --output json | jq -e '.code == 0'`, "new1")

	p.replaceMember(g, "Elm & Sons", "new5", "new1", "new2", "new4", "new5")
	p.resignBeside(g, "new5", "new1")
}
