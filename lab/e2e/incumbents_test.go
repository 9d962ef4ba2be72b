//go:build e2e && slow

package e2e

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/overview"
)

// These tests take the steps of docs/guides/practice.md for a chain that does not start on staking. Between them they run all the commands of these guides.
const fromAConsumer, fromAModule = "from-a-consumer.md", "from-a-module.md"

var (
	adoptByAVote  = [2]string{fromAConsumer, "Adopt by a vote"}
	adoptByAHalt  = [2]string{fromAConsumer, "Adopt without governance"}
	enactAList    = [2]string{fromAConsumer, "Hand over"}
	enactOwnTerms = [2]string{fromAModule, "To a source of your own"}
	enactAModule  = [2]string{fromAModule, "To a module"}

	incumbentsSteps = [][2]string{adoptByAVote, adoptByAHalt, enactAList, enactOwnTerms, enactAModule}

	practiceNodes = []string{"old1", "old2", "old3", "rpc", "rpc2"}
)

func (g guides) step(key [2]string) string { return g.take(key[0], key[1]) }

func TestIncumbentDemocracyConsumerReturnsToStaking(t *testing.T) {
	t.Parallel()
	g, p := readGuides(t), startPractice(t, "democracy")
	representatives := []string{"new1", "new2", "new3"}
	users := p.startPaying("consumer", "channel-1")

	p.chooseHeight(45)
	p.do(g.step(adoptByAVote)+`until larkspurd query gov proposal 1 &> /dev/null; do sleep 0.3; done`, "team")
	p.do(`larkspurd tx gov vote 1 yes --from operator --yes --output json | jq -e '.code == 0'`, representatives...)
	p.changeBinaries(`UPGRADE .*changeover.* NEEDED`)
	users.adopted.Store(true)
	p.startView(g, "With a provider")
	adopted, _ := strconv.ParseInt(p.value("$HEIGHT"), 10, 64)
	p.requireShown(adopted, founders...)

	// The provider still has its say.
	p.do(`providerd tx provider opt-out 0 --from operator --yes --output json | jq -e '.code == 0'`, "old3")
	p.await("the provider's update", func(s *overview.Picture) bool { return len(s.Signing().Validators) == 2 })

	p.leaveRunning(g.take("staking.md", "1. Run a node"), representatives...)
	p.announce("PROPOSAL", p.do(g.take("staking.md", "The team: propose"), "team"))
	p.do(g.take("old-validator.md", "1. Read, and vote"), representatives...)
	require.Equal(t, overview.Staking, p.awaitHandoff(1, representatives...).InPower)
	p.dismissFounders(g)
	p.do(g.take("staking.md", "The team: watch"), "team")
	p.requireShown(adopted, representatives...)

	p.until(`larkspurd query ibc channel end consumer channel-0 --prove=false | grep STATE_CLOSED`)
	p.until(balanceOf("cons_to_send_to_provider") + ` == 0'`)
	users.check() // the rewards go by the same channel, and so have been acknowledged
	p.until(balanceOf("cons_to_send_to_provider") + ` == 0'`)
}

func TestIncumbentConsumerLeavesAProviderThatIsGone(t *testing.T) {
	t.Parallel()
	g, p := readGuides(t), startPractice(t, "consumer")
	users := p.startPaying("consumer", p.value(
		`$(HOME=../relayer2 hermes --json query channels --chain larkspur-1 --counterparty-chain sorrel-1 2> /dev/null | jq -er '.result[0].channel_id // empty')`))
	p.script("down", p.dir, "provider")

	p.chooseHeight(12)
	p.script(append([]string{"down", p.dir}, practiceNodes...)...)
	p.do(g.step(adoptByAHalt)+startNode, practiceNodes...)
	p.changeBinaries(`halt per configuration`)
	users.adopted.Store(true)

	p.enlist(g)
	p.do(g.step(enactAList), "team")
	require.Equal(t, overview.List, p.awaitHandoff(1, firstList...).InPower)
	p.dismissFounders(g)
	p.awaitPay()
	p.do(g.take("list.md", "3. Watch"), "team")
	p.until(`larkspurd query ibc channel channels --output json | jq -e '.channels[] | select(.port_id == "consumer").state == "STATE_CLOSED"'`)
	users.check()
}

func TestIncumbentAuthorityHandsOverToItsOwnSourceAndBack(t *testing.T) {
	t.Parallel()
	g, p := readGuides(t), startPractice(t, "authority")
	users := p.startPaying("cosmos", "")
	users.adopted.Store(true)
	require.Equal(t, "x/poa", p.await("the chain", func(s *overview.Picture) bool { return len(s.Unread) == 0 }).InPower)
	p.startView(g, "Run the view")
	p.requireShown(1, founders...)

	p.enlist(g)
	for command, said := range map[string]string{
		`changeover propose plan --node $CHAIN_RPC --to staking`:                                                                             `has no staking`,
		`changeover propose plan --node $CHAIN_RPC --list $ROSTER --bonus 1ulark`:                                                            `would refuse a plan with a bonus`,
		`echo {} > none.json; changeover propose plan --node $CHAIN_RPC --terms none.json`:                                                   `has no "@type"`,
		`echo {} > none.json; larkspurd tx changeover enact none.json --from proposer`:                                                       `has no messages`,
		`changeover propose plan --node $CHAIN_RPC --module bank > bank.json; larkspurd tx changeover enact bank.json --from proposer --yes`: `cannot take validators from x/bank`,
	} {
		output, err := p.shell(command, "team").CombinedOutput()
		require.Error(t, err, command)
		require.Contains(t, string(output), said, command)
	}
	p.do(g.step(enactOwnTerms), "team")
	require.Equal(t, "rota", p.awaitHandoff(1, firstList...).InPower)
	p.dismissFounders(g)
	p.awaitPay()
	for _, leader := range firstList[:2] {
		p.await(leader+" to lead", func(s *overview.Picture) bool { return s.Signing().Validators[0].Name == leader })
	}
	p.do(`changeover doctor --node $CHAIN_RPC --node $OTHER_RPC`, "team")
	p.requireShown(1, firstList...)

	p.do(g.step(enactAModule), "team")
	p.await("the second handoff", func(s *overview.Picture) bool { return s.InPower == "x/poa" && s.Height > s.Handoffs[1]+3 })
	p.do(`changeover doctor --node $CHAIN_RPC --node $OTHER_RPC`, "team")
	p.until(balanceOf("treasury") + ` > 0'`)
	users.check()
}

const startNode = "nohup larkspurd start >> larkspurd.log 2>&1 &\necho $! > larkspurd.pid\n"

func (p *practice) heightIn(blocks int) string {
	return p.value(fmt.Sprintf(`$(curl -sf $CHAIN_RPC/status | jq '.result.sync_info.latest_block_height | tonumber + %d')`, blocks))
}

// chooseHeight tells every machine that of the upgrade.
func (p *practice) chooseHeight(blocksAhead int) {
	height := p.heightIn(blocksAhead)
	p.env = append(slices.Clone(p.env), "HEIGHT="+height, "LARKSPURD_UPGRADE_HEIGHT="+height)
}

// changeBinaries waits until each node has logged why it has halted.
func (p *practice) changeBinaries(halted string) {
	p.do(`until grep -q '`+halted+`' larkspurd.log; do sleep 0.3; done`, practiceNodes...)
	p.script(append([]string{"down", p.dir}, practiceNodes...)...)
	p.do(`mv ../release/larkspurd ../bin/`, "team")
	p.do(`rm -rf .larkspur/data/snapshots; sed -i 's/^halt-height = .*/halt-height = 0/' .larkspur/config/app.toml; `+startNode, practiceNodes...)
	p.until(`curl -sf $CHAIN_RPC/status | jq -e ".result.sync_info.latest_block_height | tonumber > $HEIGHT + 2"`)
	require.Equal(p.t, "x/ccvconsumer", p.await("the chain", func(*overview.Picture) bool { return true }).InPower)
}

func (p *practice) enlist(g guides) {
	p.do(g.take("list.md", "1. Make a key")+g.take("list.md", "2. Publish your listing"), firstList...)
	p.do(g.take("list.md", "1. Write the roster"), "team")
	p.leaveRunning(g.take("list.md", "3. Join"), firstList...)
}

// dismissFounders also kills a node, which must come back to the same state as the others.
func (p *practice) dismissFounders(g guides) {
	p.do(g.take("old-validator.md", "3. Leave"), founders...)
	p.script(append([]string{"down", p.dir}, founders...)...)
	p.do(`PID=$(< larkspurd.pid); kill -KILL $PID; while [ -e /proc/$PID/cwd ]; do sleep 0.1; done; `+startNode, "rpc2")
	p.until(`curl -sf $OTHER_RPC/status | jq -e '.result.sync_info | (.catching_up | not) and (.latest_block_height | tonumber > ` + p.heightIn(2) + `)'`)
}

// awaitPay goes by what each member of the list began with.
func (p *practice) awaitPay() {
	p.do(`until larkspurd query bank balance $(larkspurd keys show operator --address) ulark --output json | jq -e '.balance.amount | tonumber > 1000000000000'; do sleep 1; done`, firstList...)
}

func (p *practice) until(condition string) { p.do("until "+condition+"; do sleep 1; done", "team") }

// balanceOf begins a condition on a module account's.
func balanceOf(module string) string {
	return `larkspurd query bank balance $(larkspurd query auth module-account ` + module + ` --output json | jq -r .account.value.address) ulark --output json | jq -e '.balance.amount | tonumber`
}
