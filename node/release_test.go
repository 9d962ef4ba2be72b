package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/releases"
	"example.org/changeover/x/changeover/types"
)

// pass has a genesis validator's operator vote for a message. It has half of the stake, which is a quorum.
func (p *process) pass(proposal, operator uint64, message sdk.Msg) {
	key := secp256k1.GenPrivKeyFromSecret(fmt.Appendf(nil, "operator %d", operator))
	voter := sdk.AccAddress(key.PubKey().Address())
	p.save(larkspurtest.Tx(p.t, people, 50+proposal, 0, must(govv1.NewMsgSubmitProposal(
		[]sdk.Msg{message}, ulark(1), people.Address(50+proposal).String(), "", "A proposal", "A proposal", false))))
	p.save(larkspurtest.SignedTx(p.t, key, operator, 1, nil, govv1.NewMsgVote(voter, proposal, govv1.OptionYes, "")))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Both sets run the release, with both kinds of node. A third of the new power comes only afterwards, so the plan is pending at the upgrade.
func TestAReleasedNetworkUpgradesWithAPlanPendingAndChangesHands(t *testing.T) {
	t.Parallel()
	for _, release := range releases.All {
		t.Run(release.String(), func(t *testing.T) {
			nodes := newNetwork(t, 2, 3)
			old, heirs, running, latecomer := nodes[:2], nodes[2:], nodes[:4], nodes[4]
			witness, governance := old[0], authtypes.NewModuleAddress(govtypes.ModuleName).String()
			gov := govv1.DefaultGenesisState()
			gov.Params.MinDeposit, gov.Params.ExpeditedMinDeposit = ulark(1), ulark(2)
			gov.Params.VotingPeriod, gov.Params.ExpeditedVotingPeriod = new(8*time.Second), new(time.Second)
			setGenesisSection(t, nodes, govtypes.ModuleName, gov)
			standard(old[1], heirs[1])
			var next types.ListTerms
			for _, p := range heirs {
				next.Validators = append(next.Validators, p.listing(10))
			}
			for _, p := range nodes {
				p.config.Consensus.TimeoutCommit = 500 * time.Millisecond
			}
			for _, p := range running {
				p.program = release.Daemon(t)
			}
			start(running...)
			witness.awaitReady(2)

			witness.pass(1, 0, &types.MsgPlan{Authority: governance, Plan: must(types.NewPlan(&next, types.Rules{}))})
			halt := witness.status().Height + 50 // which the vote cannot outlast, at half a second a block
			witness.pass(2, 1, &upgradetypes.MsgSoftwareUpgrade{Authority: governance, Plan: upgradetypes.Plan{Name: larkspur.UpgradeName, Height: halt}})
			witness.await("hear from two of the new set", func() bool { return witness.changeoverStatus().Gate.GetReadyPower() == 20 })
			require.Equal(t, 10*time.Second, witness.changeoverStatus().Changeover.Plan.Rules.ShedAfter)
			before := payment(t, 1)
			witness.submit(before)
			savedAt := witness.awaitSaved(before)

			for _, p := range running {
				p.awaitLog(fmt.Sprintf(`UPGRADE \"%s\" NEEDED at height: %d`, larkspur.UpgradeName, halt))
			}
			for _, p := range running {
				p.kill()
				p.program = ""
			}
			start(running...)
			witness.awaitReady(halt + 2)
			status := witness.changeoverStatus()
			require.Equal(t, types.PhaseAwaitingReadiness, status.Changeover.Phase)
			require.Equal(t, 10*time.Minute, status.Changeover.Plan.Rules.ShedAfter)
			cdc := larkspur.Encoding().Codec
			var versions upgradetypes.QueryModuleVersionsResponse
			cdc.MustUnmarshal(must(witness.ABCIQuery(t.Context(), "/cosmos.upgrade.v1beta1.Query/ModuleVersions",
				cdc.MustMarshal(&upgradetypes.QueryModuleVersionsRequest{ModuleName: types.ModuleName}))).Response.Value, &versions)
			require.EqualValues(t, types.ConsensusVersion, versions.ModuleVersions[0].Version)

			witness.awaitReady(halt + 2*snapshotEvery) // the new binary cannot execute the blocks from before
			latecomer.trust(witness)
			start(latecomer)
			for _, p := range old {
				p.await("be told that it may leave", func() bool { return p.status().MayLeave })
			}
			for _, p := range old {
				p.stop()
			}
			latecomer.save(payment(t, 2))
			for _, p := range slices.Backward(heirs) {
				p.awaitSignature(latecomer)
			}
			for _, p := range heirs[:2] {
				require.Equal(t, savedAt, p.awaitSaved(before))
			}
		})
	}
}
