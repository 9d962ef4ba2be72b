//go:build e2e && slow

package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/testing/testsigner"
)

var (
	founders  = []string{"old1", "old2", "old3"}
	firstList = []string{"new1", "new2", "new3", "new4"}
)

// toAListWithLinks has a counterparty follow each handoff: to a list, to amended ones, and back to staking.
func toAListWithLinks(t *testing.T, g guides, p *practice) {
	p.serveListings()
	p.startView(g, "Run the view")
	p.do(g.take("courier.md", "1. Configure"), "courier")
	p.leaveRunning(g.take("courier.md", "2. Run"), "courier")
	p.do(g.take("list.md", "1. Make a key"), append(firstList, "new5")...)
	p.do(g.take("list.md", "2. Publish your listing"), append(firstList, "new5")...)
	p.do(g.take("list.md", "1. Write the roster"), "team")
	p.leaveRunning(g.take("list.md", "3. Join"), firstList...)
	p.passList(g)
	p.catchFalseLists()
	p.listWithASignerThatHasVoted()
	p.retireFounders(g)

	resume := p.pause("new3") // so that no block is made without the member that rotates
	p.askWhoSigns(g, "new3")
	p.watchOneValidator(g, "new3")
	p.rotateUnderLoad(g, "new4")
	resume()

	amended := p.do(g.take("list.md", "Amend the list"), "team")
	require.Regexp(t, `(?s)What changes:\n  "new5" joins[^\n]*\n  "new4" leaves\n\n.*\nWhat changes: "new5" joins.*; "new4" leaves\. .*who share 1/5 `, amended)
	p.leaveRunning(g.take("list.md", "3. Join"), "new5")
	p.passList(g)
	p.awaitHandoff(2, "new1", "new2", "new3", "new5")
	p.do(g.take("old-validator.md", "3. Leave"), "spare")

	p.rename(g, "new5", "Elm & Sons")
	handoffs := len(p.replaceMember(g, "Elm & Sons", "new4", firstList...).Handoffs)
	p.resignBeside(g, "new3", "new1")

	p.returnToStaking(g, handoffs+1, "new1", "new2", "new3")
	p.requireShown(1, "old1", "new1", "new2", "new3")
	p.await("the link to follow", func(s *overview.Picture) bool { return len(s.Links) == 1 && s.Links[0].State == overview.Following })
	p.do(g.take("practice.md", "Send a packet across"), "relayer2")
	require.Contains(t, p.do(g.take("courier.md", "3. Check the links"), "courier"), "following")
}

// toAListAlone has blocks of 4 s, no IBC, another address prefix, and a remote signer. A stranger to the list bonds on the way back.
func toAListAlone(t *testing.T, g guides, p *practice) {
	p.startView(g, "Run the view")
	p.do(g.take("list.md", "1. Make a key"), firstList...)
	p.serveKey(p.takeKey("new4"))
	p.do(g.take("list.md", "2. Publish your listing"), firstList...)
	p.do(g.take("list.md", "1. Write the roster"), "team")
	p.leaveRunning(g.take("list.md", "3. Join"), firstList...)
	p.passList(g)
	p.leaveRunning(g.take("staking.md", "1. Run a node"), "new5")
	p.retireFounders(g)
	require.Contains(t, p.do(`cat $PUBLIC/new4.json`, "team"), `"payee": "fern1`)
	p.do(`echo export LARKSPURD_SIGN_MODE=amino-json >> env`, "new4") // as a Ledger signs
	p.do(asSigner("new4")+"NEW_NAME=new4 NEW_PAYEE=$PAYEE\n"+g.take(membership, "Change your name, details or payee"), "new4")
	p.rotateUnderLoad(g, "new4")
	p.requireShown(1, firstList...)
	p.returnToStaking(g, 2, "new1", "new2", "new5")
}

func (p *practice) passList(g guides) {
	drafted := p.do(g.take("list.md", "2. Propose"), "team")
	p.announce("PROPOSAL", drafted)
	require.Contains(p.t, drafted, "✓ The plan's list is the roster's")
	p.do(g.take("list.md", "Each voter")+g.take("old-validator.md", "1. Read, and vote"), founders...)
}

func (p *practice) retireFounders(g guides) {
	p.awaitHandoff(1, firstList...)
	p.do(g.take("old-validator.md", "3. Leave"), founders...)
	p.script(append([]string{"down", p.dir}, founders...)...)
	p.do(g.take("list.md", "4. See that the chain hears from you"), firstList...)
	// The practice chain gives out far more coins than its founders bond. Nothing else is amiss.
	require.Regexp(p.t, `(?s)Only 2.\d% of the supply is bonded.*0 with problems, 1 with warnings`, p.do(g.take("list.md", "3. Watch"), "team"))
	// Each began with this much, and has sent nothing.
	p.do(`until larkspurd query bank balance $(larkspurd keys show operator --address) ulark --output json | jq -e '.balance.amount | tonumber > 1000000000000'; do sleep 1; done`, firstList...)
}

// returnToStaking has one founder come back, and the other two step down.
func (p *practice) returnToStaking(g guides, handoffs int, newcomers ...string) {
	require.Contains(p.t, p.do(g.take("staking.md", "The team: see who would validate"), "team"), "100% of the stake is with keys that do not sign today")
	p.leaveRunning(g.take("staking.md", "1. Run a node"), "old1")
	either := fmt.Sprintf("if [[ $NAME == new* ]]; then\n%s\nelse\n%s\nfi", g.take("staking.md", "2. Bond"), g.take("staking.md", "Each validator that will not"))
	p.do(either, append(newcomers, "old2", "old3")...)
	drafted := p.do(g.take("staking.md", "The team: propose"), "team")
	p.announce("PROPOSAL", drafted)
	require.Contains(p.t, drafted, "✓ The list's keys were bonded by their own operators")
	bonded := append([]string{"old1"}, newcomers...)
	p.do(g.take("old-validator.md", "1. Read, and vote"), bonded...)
	require.Equal(p.t, overview.Staking, p.awaitHandoff(handoffs, bonded...).InPower)
	require.Contains(p.t, p.do(g.take("staking.md", "The team: watch"), "team"), "✓ No bonded validator can stall the chain alone")
}

func (p *practice) awaitHandoff(count int, signers ...string) *overview.Picture {
	p.t.Helper()
	picture := p.await(fmt.Sprint("handoff ", count), func(s *overview.Picture) bool { return len(s.Handoffs) == count && s.Phase == handoff.Switched })
	require.ElementsMatch(p.t, signers, names(picture.Signing().Validators))
	return picture
}

// catchFalseLists cheats as a team might, and as a validator might.
func (p *practice) catchFalseLists() {
	const (
		draft  = `changeover propose plan --node $CHAIN_RPC --list false`
		folder = `rm -rf false; mkdir false; cp $PUBLIC/new[1-3].json false; `
		check  = ` plan.json > false.json; changeover propose check false.json --node $CHAIN_RPC --list $ROSTER`
		listed = `jq '.messages[-1].plan.source.validators[0]`
		asNew4 = `larkspurd listing --home ../new4/.larkspur `
	)
	for command, said := range map[string]string{
		listed + `.payee = .messages[-1].plan.source.validators[1].payee'` + check:   `where the roster has "new1"`,
		listed + `.pub_key = '"$(jq .pub_key $PUBLIC/new5.json)"` + check:            `in no listing of the roster`,
		folder + `jq '.name = "new9"' $PUBLIC/new4.json > false/new4.json; ` + draft: `new4.json: its key did not sign it`,
		folder + asNew4 + `--chain-id sorrel-1 > false/new4.json; ` + draft:          `is for the chain "sorrel-1"`,
		folder + asNew4 + `--name New1 > false/new4.json; ` + draft:                  `has the same name as`,
		folder + asNew4 + `--payee ` + feeCollector + ` > false/new4.json; ` + draft: `the fee_collector module's account`,
		`changeover trust --node $CHAIN_RPC --node $LINK_RPC`:                        `the servers disagree`,
		`changeover propose plan --node $CHAIN_RPC`:                                  `no source of validators is named`,
		`changeover propose check 99 --node $CHAIN_RPC`:                              `proposal 99: it cannot be read`,
	} {
		output, err := p.shell(command, "team").CombinedOutput()
		require.Error(p.t, err, command)
		require.Contains(p.t, string(output), said, command)
	}
}

// listWithASignerThatHasVoted borrows a machine that has no node.
func (p *practice) listWithASignerThatHasVoted() {
	p.do(`larkspurd init voter 2> /dev/null`, "relayer1")
	key, address := p.takeKey("relayer1")
	require.NoError(p.t, key.SignVote("larkspur-1", &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 5}))
	p.serveKey(key, address)
	require.Contains(p.t, p.do(`! larkspurd listing`, "relayer1"), "give --trusted-rpc")
	p.do(`mkdir own; larkspurd listing --trusted-rpc $CHAIN_RPC > own/voter.json; changeover peers own --node $CHAIN_RPC`, "relayer1")
	now := p.await("the chain", func(*overview.Picture) bool { return true })
	require.LessOrEqual(p.t, key.LastSignState.Height, now.Height+1, "the signer could not vote")
}

const feeCollector = "cosmos17xpfvakm2amg962yls6f84z3kell8c5lserqta"

// serveListings puts the public folder on the web.
func (p *practice) serveListings() {
	site := httptest.NewServer(http.FileServer(http.Dir(filepath.Join(p.dir, "public"))))
	p.t.Cleanup(site.Close)
	p.env = append(slices.Clone(p.env), "PRACTICE_SITE="+site.URL)
}

// takeKey leaves a machine expecting a remote signer at an address.
func (p *practice) takeKey(name string) (*privval.FilePV, string) {
	config := filepath.Join(p.dir, name, ".larkspur", "config")
	keyFile, address := filepath.Join(config, "priv_validator_key.json"), testport.Reserve(p.t)
	key := privval.NewFilePV(privval.LoadFilePVEmptyState(keyFile, "").Key.PrivKey, "", filepath.Join(p.dir, name, "signer.json"))
	require.NoError(p.t, os.Remove(keyFile))
	settings, err := os.ReadFile(filepath.Join(config, "config.toml"))
	require.NoError(p.t, err)
	remote := strings.Replace(string(settings), `priv_validator_laddr = ""`, `priv_validator_laddr = "tcp://`+address+`"`, 1)
	require.NoError(p.t, os.WriteFile(filepath.Join(config, "config.toml"), []byte(remote), 0o600))
	return key, address
}

// serveKey runs CometBFT's own remote signer.
func (p *practice) serveKey(key *privval.FilePV, address string) {
	dial := func() (net.Conn, error) {
		if err := p.ctx.Err(); err != nil {
			return nil, err
		}
		conn, err := privval.DialTCPFn(address, time.Minute, ed25519.GenPrivKey())()
		return redialling{conn}, err
	}
	dialer := privval.NewSignerDialerEndpoint(cmtlog.NewNopLogger(), dial,
		privval.SignerDialerEndpointConnRetries(10_000), privval.SignerDialerEndpointTimeoutReadWrite(time.Minute))
	server := testsigner.NewServer(dialer, "larkspur-1", key)
	require.NoError(p.t, server.Start())
	p.t.Cleanup(func() { _ = server.Stop() })
}

// redialling makes that signer dial again after a hang-up, as tmkms does. By itself it does so only after a timeout.
type redialling struct{ net.Conn }

func (c redialling) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	if err != nil {
		err = os.ErrDeadlineExceeded
	}
	return n, err
}
