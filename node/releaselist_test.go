package node_test

import (
	"fmt"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/testing/releases"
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

// 0.3.0 drafted a plan with no basis, after a message that set the consensus parameters. The binary is swapped with no upgrade's handler.
func TestAProposalAndTheMissedBlocksOfTheFourthReleaseOutlastItsUpgrade(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	stayer, absent, governance := nodes[0], nobody(1), authtypes.NewModuleAddress(govtypes.ModuleName).String()
	voteQuickly(t, nodes)
	listWith := func(power int64) *types.MsgPlan {
		list := &types.ListTerms{Validators: []types.ListedValidator{stayer.listing(power), absent}}
		return &types.MsgPlan{Authority: governance, Plan: must(types.NewPlan(list, types.Rules{}))}
	}
	missesAt := func(height int64) slashingtypes.ValidatorSigningInfo {
		address := absent.Member().Address
		var answer slashingtypes.QuerySigningInfoResponse
		stayer.await("give a signing info", func() bool {
			request := must(proto.Marshal(&slashingtypes.QuerySigningInfoRequest{ConsAddress: sdk.ConsAddress(address[:]).String()}))
			got, err := stayer.ABCIQueryWithOptions(t.Context(), "/cosmos.slashing.v1beta1.Query/SigningInfo", request, rpcclient.ABCIQueryOptions{Height: height})
			return err == nil && got.Response.IsOK() && proto.Unmarshal(got.Response.Value, &answer) == nil
		})
		return answer.ValSigningInfo
	}
	for _, p := range nodes {
		p.program, p.config.Consensus.TimeoutCommit = releases.Fourth.Daemon(t), 200*time.Millisecond
	}
	start(nodes...)
	stayer.awaitReady(2)
	stayer.pass(1, 0, listWith(100))
	nodes[1].await("be told that it may leave", func() bool { return nodes[1].status().MayLeave })
	nodes[1].kill()
	asked := stayer.changeoverStatus().Changeover.HandoffHeight + 6
	stayer.awaitReady(asked)
	told := missesAt(asked)
	require.Positive(t, told.MissedBlocksCounter)

	params := must(stayer.ConsensusParams(t.Context(), &asked)).ConsensusParams.ToProto()
	stayer.pass(2, 1, &consensustypes.MsgUpdateParams{Authority: governance, Block: params.Block, Evidence: params.Evidence, Validator: params.Validator}, listWith(110))
	stoppedAt := stayer.stopAndTellHeight()
	stayer.program = ""
	start(stayer)
	stayer.awaitReady(asked)
	stayer.await("switch to the amended list", func() bool {
		latest := stayer.changeoverStatus().Changeover
		return latest.Id == 2 && latest.Phase == types.PhaseSwitched
	})
	require.Greater(t, stayer.changeoverStatus().Changeover.Planned.Height, stoppedAt, "the vote ended before the upgrade")

	then := missesAt(asked)
	require.Equal(t, told.MissedBlocksCounter, then.MissedBlocksCounter)
	height := stayer.changeoverStatus().Height
	now := missesAt(height)
	require.Equal(t, then.StartHeight, now.StartHeight)
	require.Equal(t, then.IndexOffset+height-asked, now.IndexOffset)
	var window slashingtypes.QueryParamsResponse
	require.NoError(t, window.Unmarshal(must(stayer.ABCIQuery(t.Context(), "/cosmos.slashing.v1beta1.Query/Params", nil)).Response.Value))
	require.Equal(t, min(now.IndexOffset, window.Params.SignedBlocksWindow), now.MissedBlocksCounter, "it has missed every block")
}
