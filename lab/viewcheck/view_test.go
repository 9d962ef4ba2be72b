package viewcheck

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/x/changeover/types"
)

var founders, members = numbered("old", 4), numbered("new", 4)

func onAList(t testing.TB) *chain {
	c := newChain(t, founders...)
	c.handOver(listOf(members...), types.Rules{}, members...)
	return c
}

// get returns a status and a body.
func get(url string, height ...int64) (int, string) {
	request := must(http.NewRequest(http.MethodGet, url, nil))
	for _, h := range height {
		request.Header.Set("X-Cosmos-Block-Height", fmt.Sprint(h))
	}
	return send(request)
}

func send(request *http.Request) (int, string) {
	response := must(http.DefaultClient.Do(request)) //nolint:bodyclose // it is
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func post(url, body string) (int, string) {
	return send(must(http.NewRequest(http.MethodPost, url, strings.NewReader(body))))
}

func TestUnderStakingTheViewSaysWhatTheNodeDoes(t *testing.T) {
	t.Parallel()
	c := newChain(t, founders...)
	const validators = "/cosmos/staking/v1beta1/validators"
	paths := []string{
		validators + "/" + valoperOf("old1"), validators + "/" + valoperOf("nobody"), validators + "/junk", validators + "?pagination.limit=x",
		"/cosmos/distribution/v1beta1/validators/" + valoperOf("old1") + "/commission", "/cosmos/slashing/v1beta1/params",
		"/cosmos/slashing/v1beta1/signing_infos/" + valconsOf("old1"), "/cosmos/staking/v1beta1/pool", "/changeover/v1/signers", "/no/such/route",
	}
	var second struct {
		Pagination struct {
			Next string `json:"next_key"`
		}
	}
	require.NoError(t, PingPub{REST: c.node.REST}.Get(t.Context(), validators+"?pagination.limit=2", &second))
	key := "&pagination.key=" + strings.ReplaceAll(second.Pagination.Next, "+", "%2B")
	for _, status := range []string{"", "BOND_STATUS_BONDED", "BOND_STATUS_UNBONDING", "BOND_STATUS_UNBONDED"} {
		for _, page := range []string{"", "&pagination.limit=9", "&pagination.offset=1", "&pagination.offset=9", key, "&pagination.limit=9&pagination.count_total=true"} {
			paths = append(paths, validators+"?status="+status+page, validators+"?pagination.reverse=true&status="+status+page)
		}
	}
	paths = append(paths, validators+"?pagination.limit=2", validators+"?pagination.limit=1"+key, validators+"?pagination.limit=1&pagination.reverse=true"+key)
	for _, path := range paths {
		wantCode, want := get(c.node.REST + path)
		code, got := get(c.view + path)
		require.Equal(t, wantCode, code, path)
		require.JSONEq(t, want, got, path)
	}
}

func TestEachHeightOfAHandoffNamesAllWhoSignIt(t *testing.T) {
	t.Parallel()
	for name, rules := range map[string]types.Rules{"at once": {}, "with an overlap": {Overlap: new(time.Hour)}} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, founders...)
			first := c.height
			last := c.handOver(listOf(members...), rules, members...)
			for height := first; height <= c.height; height++ {
				page := c.page(height)
				for _, validator := range c.sets[height].Validators {
					if early := height <= last && validator.VotingPower == 1; !early {
						require.NotEmpty(t, nameOf(page.Active, validator.Address.String()), height)
					}
				}
				for _, row := range page.Active {
					require.True(t, row.Counted, "%v at %d", row, height)
					hasSay := slices.Contains(members, row.Name) == (height >= last-1)
					require.Equal(t, hasSay, !strings.HasPrefix(row.Shares, "0."), "%v at %d", row, height)
				}
			}
			page := c.page(0)
			if rules.Overlap == nil {
				require.ElementsMatch(t, members, names(page.Active))
				require.Subset(t, names(page.Inactive), founders)
			} else {
				require.ElementsMatch(t, slices.Concat(founders, members), names(page.Active))
			}
		})
	}
}

func TestAListedValidatorHasItsPowerUptimeAndPay(t *testing.T) {
	t.Parallel()
	c := onAList(t)
	c.down = []string{"new2"}
	c.blocks(3)
	page := c.page(0)
	row := Find(page.Active, "new2")
	require.Equal(t, "10000000.000000000000000000", row.Shares)
	require.EqualValues(t, 3, row.Missed)
	require.Zero(t, Find(page.Active, "new1").Missed)
	require.Contains(t, row.Operator, "valoper1n0stake0")

	paid := c.app.BankKeeper.GetBalance(c.state(), accountOf("new2"), larkspur.Denom)
	require.True(t, paid.IsPositive())
	require.Equal(t, map[string]string{larkspur.Denom: paid.Amount.String()}, must(PingPub{REST: c.view}.Commission(t.Context(), row.Operator)))
	account := sdk.AccAddress(must(sdk.ValAddressFromBech32(row.Operator)))
	for _, path := range []string{"delegators/" + account.String() + "/withdraw_address", "validators/" + row.Operator} {
		_, said := get(c.view + "/cosmos/distribution/v1beta1/" + path)
		require.Contains(t, said, accountOf("new2").String())
	}

	require.Equal(t, Duty{Name: "new2", Address: row.Address, Bonded: true, Missed: 3, Window: 100}, must(Tenderduty{RPC: c.view, Valoper: row.Operator}.Poll(t.Context())))
	require.False(t, must(Tenderduty{RPC: c.view, Valoper: valoperOf("old1")}.Poll(t.Context())).Bonded, "so it raises no alert for each block")

	_, metrics := get(c.view + "/view/metrics?validator=" + valconsOf("new2") + "&validator=" + valconsOf("stranger"))
	labels := fmt.Sprintf(`{chain_id="larkspur-1",validator=%q} `, valconsOf("new2"))
	for _, line := range []string{
		"active" + labels + "1", "voting_power" + labels + "10", "silent_blocks" + labels + "3", "missed_blocks_total" + labels + "3", "jailed" + labels + "0",
		fmt.Sprintf(`active{chain_id="larkspur-1",validator=%q} 0`, valconsOf("stranger")),
	} {
		require.Contains(t, metrics, "changeover_signer_"+line+"\n")
	}
	for _, name := range regexp.MustCompile(`changeover_signer_\w+`).FindAllString(string(must(os.ReadFile("../../operator/monitoring/validator.yml"))), -1) {
		require.Contains(t, metrics, "\n"+name+"{", "an alert needs it")
	}
}

func (c *chain) rotate(member, to string) {
	listing := types.Listing{
		ChainId: larkspurtest.ChainID, Name: member, Payee: accountOf(member).String(), PubKey: types.PublicKey{Ed25519: keyOf(to).PubKey().Bytes()},
		Proof: types.ListingProof{Height: 1, Time: types.ListingEpoch},
	}
	listing.Proof.Signature = must(keyOf(to).Sign(cmttypes.ProposalSignBytes(listing.ChainId, listing.Proposal())))
	msg := &types.MsgRotateKey{Payee: listing.Payee, Listing: listing}
	msg.Signature = must(keyOf(member).Sign(msg.Consent()))
	c.do(msg)
	c.beating = []string{to}
	c.blocks(8)
	c.beating = nil
}

func TestAMonitorFollowsARotationAndSeesAConviction(t *testing.T) {
	t.Parallel()
	c := onAList(t)
	monitor := Tenderduty{RPC: c.view, Valoper: Find(c.page(0).Active, "new1").Operator}
	signed := c.height
	c.rotate("new1", "fresh")
	fresh := keyOf("fresh").PubKey().Address().String()
	require.Equal(t, Duty{Name: "new1", Address: fresh, Bonded: true, Window: 100}, must(monitor.Poll(t.Context())))
	retired := Find(c.page(0).Inactive, "new1")
	require.Equal(t, keyOf("new1").PubKey().Address().String(), retired.Address)
	require.NotEqual(t, monitor.Valoper, retired.Operator)
	_, metrics := get(c.view + "/view/metrics?validator=" + valconsOf("new1"))
	require.Regexp(t, `changeover_signer_active.* 1\n`, metrics)

	offender := abci.Validator{Address: keyOf("new1").PubKey().Address(), Power: 10}
	c.evidence = []abci.Misbehavior{{Type: abci.MisbehaviorType_DUPLICATE_VOTE, Validator: offender, Height: signed, Time: c.now.Add(-8 * time.Second), TotalVotingPower: 40}}
	c.blocks(4)
	require.Equal(t, Duty{Name: "new1", Address: fresh, Jailed: true, Tombstoned: true, Window: 100}, must(monitor.Poll(t.Context())))
	_, metrics = get(c.view + "/view/metrics?validator=" + valconsOf("new1"))
	require.Regexp(t, `changeover_signer_tombstoned.* 1\n`, metrics)
}

func TestAStrangerWhoStakesUnderASignersKeyGetsNeitherItsRowNorItsBlocks(t *testing.T) {
	t.Parallel()
	c := onAList(t)
	c.stake("stranger", "new1", 2000)
	c.blocks(1)
	page := c.page(0)
	require.ElementsMatch(t, members, names(page.Active))
	require.Contains(t, Find(page.Active, "new1").Operator, "1n0stake0")
	require.NotContains(t, names(page.Inactive), "stranger")

	c.handOver(listOf(members[1:]...), types.Rules{}, members[1:]...)
	require.Equal(t, "new1", nameOf(c.page(0).Inactive, keyOf("new1").PubKey().Address().String()))
}

func TestAValidatorThatStaysKeepsItsMonitorAndAReturnToStakingKeepsOldNames(t *testing.T) {
	t.Parallel()
	c, list := newChain(t, founders...), []string{"new1", "new2", "new3", "old1"}
	c.handOver(listOf(list...), types.Rules{}, list...)
	require.ElementsMatch(t, list, names(c.page(0).Active))
	require.True(t, must(Tenderduty{RPC: c.view, Valoper: valoperOf("old1")}.Poll(t.Context())).Bonded)

	back := []string{"old2", "old1", "old3", "old4"}
	c.handOver(&types.StakingTerms{}, types.Rules{}, back...)
	page := c.page(0)
	require.ElementsMatch(t, founders, names(page.Active))
	require.Equal(t, valoperOf("old1"), Find(page.Active, "old1").Operator)
	require.Subset(t, names(page.Inactive), list[:3])
}

func TestAnAnswerIsOfOneHeightThoughBlocksComeBetweenItsQueries(t *testing.T) {
	t.Parallel()
	c := newChain(t, founders...)
	c.down = []string{"old1"}
	c.beforeQuery = func(string) error {
		c.block()
		return nil
	}
	response := must(http.Get(c.view + "/cosmos/slashing/v1beta1/signing_infos/" + valconsOf("old1"))) //nolint:bodyclose // it is
	defer response.Body.Close()
	var height int64
	must(fmt.Sscan(response.Header.Get("X-Cosmos-Block-Height"), &height))
	require.Less(t, height, c.height-2)
	_, want := get(c.node.REST+"/cosmos/slashing/v1beta1/signing_infos/"+valconsOf("old1"), height)
	require.JSONEq(t, want, string(must(io.ReadAll(response.Body))))
}

func TestAFailureOfTheNodeIsAnErrorAndNeverStakingsAnswer(t *testing.T) {
	t.Parallel()
	c := onAList(t)
	const validators = "/cosmos/staking/v1beta1/validators"
	for _, failing := range []string{"Bech32Prefix", "/Signers", "FormerSigners", "KeyRotations", "SigningInfos", "/Params"} {
		c.blocks(1)
		c.beforeQuery = func(path string) error {
			if strings.HasSuffix(path, failing) {
				return errors.New("behind")
			}
			return nil
		}
		code, said := get(c.view + validators)
		require.Equal(t, http.StatusServiceUnavailable, code, said)
		c.beforeQuery = nil
		require.ElementsMatch(t, members, names(c.page(0).Active))
	}
	for _, height := range []int64{c.height + 5, -1} {
		code, said := get(c.view+validators, height)
		require.NotEqual(t, http.StatusOK, code)
		require.Contains(t, said, "height")
	}
}
