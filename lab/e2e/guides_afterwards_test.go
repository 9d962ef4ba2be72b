//go:build e2e && slow

package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/overview"
)

const (
	delegatorsPage, lostSetPage = "delegators.md", "lost-set.md"
	// committed ends a command that broadcasts, and fails unless its transaction succeeds in a block.
	committed = ` | larkspurd query wait-tx --output json | jq -e '.code == 0'`
)

var survivors, lost = []string{"new1", "new2"}, []string{"new3", "new4"}

// afterwardsOnStockNodes has a team that gives the signers votes only once it is warned.
func afterwardsOnStockNodes(t *testing.T, g guides, p *practice) {
	p.publishAndJoin(g, g.take("stock-nodes.md", "A new validator"))
	delegate := `larkspurd tx staking delegate $(HOME=../old1 larkspurd keys show operator --bech val --address) 1000000ulark --from operator --gas 400000 --yes`
	p.do(delegate+committed, "new5")
	p.pass(g, g.take("list.md", "2. Propose"), founders...)
	p.awaitHandoff(1, firstList...)
	p.script(append([]string{"down", p.dir}, founders...)...)
	require.Contains(t, p.do(g.take(delegatorsPage, "Your yield"), "new5"), "0.8")
	require.NotContains(t, p.do(g.take(delegatorsPage, "Who governs"), "new5"), "of the stake has no vote")

	p.do(g.take("staking.md", "Each validator that will not"), "old1")
	require.Regexp(t, `(?s)only stakers vote.*WARNING +33.3% of the stake has no vote.*--signers-vote`, p.do(g.take(delegatorsPage, "Who governs"), "new5"))
	p.do(`FROM=$(HOME=../old1 larkspurd keys show operator --bech val --address) TO=$(HOME=../old2 larkspurd keys show operator --bech val --address) AMOUNT=1000000ulark
		`+strings.TrimSpace(g.take(delegatorsPage, "If your validator leaves"))+committed, "new5")

	_, submit, _ := strings.Cut(g.take("list.md", "2. Propose"), "\n")
	drafted := p.pass(g, g.take(delegatorsPage, "For the team: give the signers votes")+submit, "old2", "old3")
	require.Regexp(t, `It changes who governs.*40% of all today`, drafted)
	p.awaitHandoff(2, firstList...)
	p.unbondFounders(g, "old2", "old3")

	p.loseHalfAndRestart(g)
	p.amendBySigners(g)
}

// afterwardsWithALink gives the signers votes from the start, and takes a counterparty across the restart.
func afterwardsWithALink(t *testing.T, g guides, p *practice) {
	p.publishAndJoin(g, g.take("list.md", "3. Join"))
	sendAcross := g.take("practice.md", "Send a packet across")
	p.do(sendAcross, "relayer2")
	p.script("down", p.dir, "relayer2") // so that the client has expired by the time that it is to be recovered
	// Left in flight: a packet that will arrive, one that will be refunded, and an acknowledgement.
	p.do(`send() { hermes tx ft-transfer --src-chain $1 --dst-chain $2 --src-port transfer --src-channel channel-0 --denom $3 --amount $4 --timeout-seconds $5; }
		send larkspur-1 sorrel-1 ulark 5 3600; send larkspur-1 sorrel-1 ulark 6 20; send sorrel-1 larkspur-1 usor 7 3600
		until hermes keys balance --chain larkspur-1 --all | grep '7 ibc/'; do
			hermes tx packet-recv --src-chain sorrel-1 --dst-chain larkspur-1 --src-port transfer --src-channel channel-0
		done`, "relayer2")
	drafted := p.pass(g, strings.Replace(g.take("list.md", "2. Propose"), "--pay 1/5", "--pay 20% --signers-vote 0.4", 1), founders...)
	require.Regexp(t, `Every staker's yield falls by up to 20%. At today's inflation.* it goes from [\d.]+% to [\d.]+% a year`, drafted)
	p.awaitHandoff(1, firstList...)
	p.script(append([]string{"down", p.dir}, founders...)...)
	p.unbondFounders(g, founders...)

	said := p.loseHalfAndRestart(g)
	client := regexp.MustCompile(`(07-tendermint-\d+) on sorrel-1 expires at (\S+),`).FindStringSubmatch(said)
	require.NotNil(t, client)
	created := p.do(`sed -i s/larkspur-1/larkspur-2/ .hermes/config.toml; hermes keys add --chain larkspur-2 --key-file relayer.json
		`+g.take(lostSetPage, "4. Make a substitute client"), "relayer2")
	substitute := regexp.MustCompile(`(?s)SUCCESS CreateClient.*?(07-tendermint-\d+)`).FindStringSubmatch(created)
	require.NotNil(t, substitute)
	proposeRecovery := func(proposal int) {
		p.do(fmt.Sprintf(`until [[ $(curl -s $LINK_RPC/status | jq -r .result.sync_info.latest_block_time) > %s ]]; do sleep 1; done
			OLD_CLIENT=%s NEW_CLIENT=%s DEPOSIT=10000000usor
			%s for _ in {1..30}; do counterpartyd tx gov vote %d yes --from operator --gas auto --gas-adjustment 2 --yes | jq -e '.code == 0' && break; sleep 1; done`,
			client[2], client[1], substitute[1], g.take(lostSetPage, "5. Recover the client"), proposal), "link")
	}
	proposeRecovery(1)
	p.amendBySigners(g) // which takes a voting period too
	for proposal := 2; p.await("the link", func(s *overview.Picture) bool { return len(s.Links) == 1 }).Links[0].Theirs == nil; proposal++ {
		proposeRecovery(proposal) // the vote came too late
		p.do("sleep 32", "link")
	}
	p.spawn("hermes start", "relayer2")
	p.do(strings.NewReplacer("larkspur-1", "larkspur-2", "grep '42", "grep '89").Replace(sendAcross), "relayer2") // the same voucher
	p.do(`for chain in larkspur-2 sorrel-1; do
			until hermes --json query packet commitments --chain $chain --port transfer --channel channel-0 | jq -es 'last.result.seqs == []'; do sleep 1; done
		done
		larkspurd query ibc-transfer total-escrow ulark --output json | jq -e '.amount.amount == "89"'`, "relayer2")
	p.do(strings.Replace(g.take("courier.md", "1. Configure"), "larkspur-1", "larkspur-2", 1), "courier")
}

func (p *practice) publishAndJoin(g guides, join string) {
	p.retryRefusals()
	p.do(g.take("list.md", "1. Make a key")+g.take("list.md", "2. Publish your listing"), firstList...)
	p.do(g.take("list.md", "1. Write the roster"), "team")
	p.spawn(join, firstList...)
}

// spawn leaves the last of some commands running, until the practice script takes its machine down.
func (p *practice) spawn(commands string, machines ...string) {
	p.t.Helper()
	commands = "\n" + strings.TrimSpace(commands)
	last := strings.LastIndex(commands, "\n") + 1
	p.do(commands[:last]+"setsid "+commands[last:]+" >> spawned.log 2>&1 < /dev/null &\necho $! > spawned.pid", machines...)
}

func (p *practice) unbondFounders(g guides, names ...string) {
	p.do(g.take("staking.md", "Each validator that will not"), names...)
	require.Contains(p.t, p.do(g.take(delegatorsPage, "Who governs"), "team"), "the signers have 100% of the votes")
}

// awaitStall also waits until the last block's votes are old, by which recover dates a stall. They are a block later than its time.
func (p *practice) awaitStall() {
	height, firstSeen := int64(0), time.Now()
	p.await("the stall", func(s *overview.Picture) bool {
		if s.Height != height {
			height, firstSeen = s.Height, time.Now()
		}
		return s.Stalled() > 0 && time.Since(firstSeen) > overview.StallAfter
	})
}

// loseHalfAndRestart returns what the command said.
func (p *practice) loseHalfAndRestart(g guides) string {
	const balance = `larkspurd query bank balance $(larkspurd keys show operator --address) ulark --output json | jq -r .balance.amount`
	p.do(`larkspurd tx bank send proposer $(HOME=../new5 larkspurd keys show operator --address) 7ulark --yes`+committed, "team")
	saved := p.do(balance, "new5")
	p.do(`kill -9 $(cat spawned.pid)`, lost...)
	p.awaitStall()

	p.script(append([]string{"down", p.dir}, survivors...)...)
	p.do(g.take(lostSetPage, "1. Export"), survivors...)
	p.env = append(slices.Clone(p.env), "SURVIVORS=new2,new1", "START="+time.Now().Add(time.Second).UTC().Format(time.RFC3339))
	recovery := g.take(lostSetPage, "2. Make the genesis file")
	for mistake, refusal := range map[[2]string]string{
		{"larkspur-2", "larkspur-1"}:       "could double-sign",
		{"$SURVIVORS", "new1,new2,new3"}:   "needs no new genesis file",
		{"$SURVIVORS", "new1"}:             "every coin would be on two chains",
		{"$START", "2001-01-01T00:00:00Z"}: "must not go back",
	} {
		require.Contains(p.t, p.do("! "+strings.Replace(recovery, mistake[0], mistake[1], 1)+"test ! -s genesis.json", "new1"), refusal)
	}
	said := p.do(recovery, survivors...)
	p.do(`cmp genesis.json ../new2/genesis.json; cp genesis.json ../rpc; cp genesis.json ../rpc2`, "new1")

	restarted := append([]string{"rpc", "rpc2"}, survivors...)
	p.script("down", p.dir, "rpc", "rpc2")
	p.do(`echo export LARKSPURD_CHAIN_ID=larkspur-2 >> env`, slices.Concat(restarted, []string{"team", "new5"})...)
	p.spawn(g.take(lostSetPage, "3. Restart"), restarted...)
	// The lost come back with their keys and their data, and find the same peers.
	p.spawn(`larkspurd start --p2p.persistent_peers $CHAIN_PEERS,$(cat $PUBLIC/new[34].json | jq -rs 'map(.peer) | join(",")')`, lost...)
	p.do(`FIRST=$(jq -r .initial_height ../new1/genesis.json)
		until curl -s $CHAIN_RPC/status | jq -e ".result.sync_info | (.latest_block_height | tonumber) > $FIRST + 3 and (.catching_up | not)"; do sleep 1; done`, "team")
	picture := p.await("the survivors to sign", func(s *overview.Picture) bool { return s.Chain == "larkspur-2" })
	require.ElementsMatch(p.t, survivors, names(picture.Signing().Those(overview.Signing)))
	require.Empty(p.t, picture.Unread)
	require.Equal(p.t, saved, p.do(balance, "new5"))
	return said
}

// tryRecovery stops two of three validators that another chain supplies, and has the daemon try a genesis file for the third.
func (p *practice) tryRecovery(g guides) {
	p.pause("new2")
	p.pause("new3")
	p.awaitStall()
	p.script("down", p.dir, "rpc2")
	p.do(g.take(lostSetPage, "1. Export"), "rpc2")
	const variables = `SURVIVORS=$(HOME=../new1 larkspurd comet show-address) START=$(date -u -d 1min +%FT%TZ) OTHER_RPC=$CHAIN_RPC LINKS+=" --provider $PROVIDER_RPC --old-chain-may-resume"
		`
	recovery, pay := g.take(lostSetPage, "2. Make the genesis file"), "They share"
	if p.await("the chain", func(*overview.Picture) bool { return true }).InPower == overview.Provider { // which tells of no accounts
		require.Contains(p.t, p.do(variables+"! "+recovery, "rpc2"), "they would not be paid")
		p.do(`mkdir survivors; HOME=../new1 larkspurd listing --chain-id larkspur-2 --payee $(jq -r .address ../team/proposer.json) > survivors/new1.json`, "rpc2")
		recovery, pay = strings.Replace(recovery, "--keep $SURVIVORS", "--list survivors", 1), "They share 25%"
	}
	require.Regexp(p.t, `(?s)executed 3 blocks.* 100% .*`+pay+`.* on meridian-1 expires`, p.do(variables+recovery, "rpc2"))
}

// amendBySigners has the survivors pass a plan with no stake bonded, while the lost are up and make no block.
func (p *practice) amendBySigners(g guides) {
	handoffs := len(p.await("the chain", func(*overview.Picture) bool { return true }).Handoffs)
	p.do(`larkspurd listing --payee $(larkspurd keys show operator --address) > $PUBLIC/$NAME.json`, survivors...)
	p.do(`sed -i '/new[34]/d' $PUBLIC/roster.txt`, "team")
	p.pass(g, strings.Replace(g.take("list.md", "2. Propose"), "1/5", "0.3", 1), survivors...)
	require.Contains(p.t, p.awaitHandoff(handoffs+1, survivors...).Plan.List.Pay.String(), "numerator:3")
	p.do(`until curl -s $MY_RPC/status > status.json; do sleep 1; done
		jq -e --argjson first $(jq -r .initial_height ../new1/genesis.json) '.result | .node_info.network == "larkspur-1" and (.sync_info.latest_block_height | tonumber) < $first' status.json`, lost...)
}
