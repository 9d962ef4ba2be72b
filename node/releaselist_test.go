package node_test

import (
	"fmt"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/releases"
	"example.org/changeover/x/changeover/payroll"
	"example.org/changeover/x/changeover/types"
)

// The list is long enough to be paid in turn after the upgrade. Only two of it run, one on each kind of node.
func TestAReleasedNetworkUpgradesWithAPaidListInPower(t *testing.T) {
	nodes := newNetwork(t, 2, 2)
	old, heirs, governance := nodes[:2], nodes[2:], authtypes.NewModuleAddress(govtypes.ModuleName).String()
	witness := heirs[1]
	voteQuickly(t, nodes)
	standard(witness)
	list := types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 2}, Validators: []types.ListedValidator{heirs[0].listing(100), witness.listing(100)}}
	for range payroll.PaidPerBlock {
		list.Validators = append(list.Validators, nobody(1))
	}
	for i := range list.Validators {
		list.Validators[i].Payee = authtypes.NewModuleAddress(fmt.Sprint("payee ", i)).String()
	}
	for _, p := range nodes {
		p.program, p.config.Consensus.TimeoutCommit = releases.Second.Daemon(t), 500*time.Millisecond
	}
	start(nodes...)
	old[0].awaitReady(2)
	old[0].pass(1, 0, &types.MsgPlan{Authority: governance, Plan: must(types.NewPlan(&list, types.Rules{}))})
	for _, p := range old {
		p.await("be told that it may leave", func() bool { return p.status().MayLeave })
	}
	witness.awaitReady(old[0].status().Height)
	halt := witness.status().Height + 50 // which the vote cannot outlast, at half a second a block
	witness.pass(2, 1, &upgradetypes.MsgSoftwareUpgrade{Authority: governance, Plan: upgradetypes.Plan{Name: larkspur.UpgradeName, Height: halt}})
	for _, p := range nodes {
		p.awaitLog(fmt.Sprintf(`UPGRADE \"%s\" NEEDED at height: %d`, larkspur.UpgradeName, halt))
	}
	for _, p := range nodes {
		p.kill()
		p.program = ""
	}
	start(nodes...)
	witness.awaitReady(halt + 4)
	witness.save(payment(t, 1))

	ask := func(path string, height int64, request, answer proto.Message) {
		witness.await("answer "+path, func() bool {
			got, err := witness.ABCIQueryWithOptions(t.Context(), path, must(proto.Marshal(request)), rpcclient.ABCIQueryOptions{Height: height})
			return err == nil && got.Response.IsOK() && proto.Unmarshal(got.Response.Value, answer) == nil
		})
	}
	var signers types.QuerySignersResponse
	ask("/changeover.v1.Query/Signers", 0, &types.QuerySignersRequest{}, &signers)
	require.Len(t, signers.Signers, len(list.Validators))
	for _, signer := range signers.Signers {
		var before, after banktypes.QueryAllBalancesResponse
		ask("/cosmos.bank.v1beta1.Query/AllBalances", halt-1, &banktypes.QueryAllBalancesRequest{Address: signer.Payee}, &before)
		ask("/cosmos.bank.v1beta1.Query/AllBalances", signers.Height, &banktypes.QueryAllBalancesRequest{Address: signer.Payee}, &after)
		require.Equal(t, before.Balances.Add(signer.Paid...).String(), after.Balances.String())
		absent := signer.Power == 1
		require.Equal(t, absent, before.Balances.IsZero(), "paid by the release")
		require.Equal(t, absent, signer.Paid.IsZero(), "paid since")
		require.Equal(t, absent, signer.MissedBlocks > 0)
		require.Less(t, signer.SeatedSince, halt)
	}
}
