package viewcheck

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/cosmos/cosmos-sdk/types/query"
	distribution "github.com/cosmos/cosmos-sdk/x/distribution/types"
	slashing "github.com/cosmos/cosmos-sdk/x/slashing/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/assert"
)

// prose is what differs among nodes too, by their release and by whether their gRPC is on.
var prose = regexp.MustCompile(`"(log|message|data)":"(\\.|[^"\\])+"`)

// withoutProse also drops the spaces that protobuf's encoder of errors adds in some builds.
func withoutProse(text string) string {
	return strings.ReplaceAll(prose.ReplaceAllString(text, `"$1":"..."`), `, "`, `,"`)
}

// Decoding hides a field that is missing, which clients in other languages trip over.
func TestUnderStakingTheViewWritesTheSameJSONAsItsNode(t *testing.T) {
	t.Parallel()
	c := newChain(t, founders...)
	same := func(what, node string, ask func(address string) string) {
		t.Helper()
		assert.Equal(t, withoutProse(ask(node)), withoutProse(ask(c.view)), what)
	}
	operator, account, key, second := valoperOf("old1"), accountOf("old1").String(), valconsOf("old1"), &query.PageRequest{Offset: 1, Limit: 1, CountTotal: true}
	const staked, slashed, paid = "staking/v1beta1/validators", "slashing/v1beta1/", "distribution/v1beta1/"
	const secondInURI = "pagination.offset=1&pagination.limit=1&pagination.count_total=true"
	for _, route := range []struct {
		path    string
		request proto.Message
	}{
		{staked, &staking.QueryValidatorsRequest{}},
		{staked + "?status=BOND_STATUS_BONDED", bonded},
		{staked + "?status=BOND_STATUS_UNBONDED", &staking.QueryValidatorsRequest{Status: staking.BondStatusUnbonded}},
		{staked + "?status=ASLEEP", &staking.QueryValidatorsRequest{Status: "ASLEEP"}},
		{staked + "?" + secondInURI, &staking.QueryValidatorsRequest{Pagination: second}},
		{staked + "/" + operator, &staking.QueryValidatorRequest{ValidatorAddr: operator}},
		{staked + "/" + valoperOf("nobody"), &staking.QueryValidatorRequest{ValidatorAddr: valoperOf("nobody")}},
		{slashed + "params", &slashing.QueryParamsRequest{}},
		{slashed + "signing_infos", &slashing.QuerySigningInfosRequest{}},
		{slashed + "signing_infos?" + secondInURI, &slashing.QuerySigningInfosRequest{Pagination: second}},
		{slashed + "signing_infos/" + key, &slashing.QuerySigningInfoRequest{ConsAddress: key}},
		{slashed + "signing_infos/" + valconsOf("nobody"), &slashing.QuerySigningInfoRequest{ConsAddress: valconsOf("nobody")}},
		{paid + "validators/" + operator, &distribution.QueryValidatorDistributionInfoRequest{ValidatorAddress: operator}},
		{paid + "validators/" + operator + "/commission", &distribution.QueryValidatorCommissionRequest{ValidatorAddress: operator}},
		{paid + "validators/" + operator + "/outstanding_rewards", &distribution.QueryValidatorOutstandingRewardsRequest{ValidatorAddress: operator}},
		{paid + "delegators/" + account + "/withdraw_address", &distribution.QueryDelegatorWithdrawAddressRequest{DelegatorAddress: account}},
	} {
		same(route.path, c.node.REST, func(address string) string { return fmt.Sprint(get(address + "/cosmos/" + route.path)) })

		method := "/" + strings.TrimSuffix(strings.Replace(proto.MessageName(route.request), ".Query", ".Query/", 1), "Request")
		data := must(proto.Marshal(route.request))
		for _, height := range []int64{0, c.height - 1, c.height + 9, -1} {
			what := fmt.Sprint(route.path, " at ", height)
			call := fmt.Sprintf(`{"jsonrpc": "2.0", "id": 3, "method": "abci_query", "params": {"path": %q, "data": "%x", "height": "%d"}}`, method, data, height)
			form := url.Values{"path": {`"` + method + `"`}, "data": {fmt.Sprintf("0x%x", data)}, "height": {fmt.Sprint(height)}}.Encode()
			same(what+" in a URI", c.node.RPC, func(address string) string { return fmt.Sprint(get(address + "/abci_query?" + form)) })
			same(what+" posted", c.node.RPC, func(address string) string { return fmt.Sprint(post(address, call)) })
			same(what+" in a batch", c.node.RPC, func(address string) string {
				return fmt.Sprint(post(address, "["+call+`, {"jsonrpc": "2.0", "id": "s", "method": "status"}]`))
			})
			same(what+" on a websocket", c.node.RPC, func(address string) string { return onSocket(address, call) })
		}
	}
	for _, text := range []string{"", "{", "[]", "[5]", `{"jsonrpc": "2.0", "method": "status"}`, `{"jsonrpc": "2.0", "id": 1, "method": "nothing"}`} {
		same(text, c.node.RPC, func(address string) string {
			code, said := post(address, text)
			return fmt.Sprint(code, strings.HasPrefix(said, "<html>") || said == "", regexp.MustCompile(`^\{.*`).FindString(said))
		})
	}
}
