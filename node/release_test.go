package node_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	cmttypes "github.com/cometbft/cometbft/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/testing/releases"
	"example.org/changeover/node/nodetest"
	"example.org/changeover/x/changeover/types"
)

func TestAReleasedNetworkUpgradesWithAPlanPendingAndChangesHands(t *testing.T) {
	t.Parallel()
	for _, release := range releases.All {
		t.Run(release.String(), func(t *testing.T) {
			shedAfter := map[releases.Release]time.Duration{
				releases.First: 10 * time.Second, releases.Second: 10 * time.Second, releases.Third: 10 * time.Minute, releases.Fourth: 10 * time.Minute,
			}[release]
			upgradePath{name: larkspur.UpgradeName, from: release.Daemon(t), shedAfter: shedAfter}.takeWithAPlanPending(t)
		})
	}
}

func voteQuickly(t *testing.T, nodes []*process) {
	gov := govv1.DefaultGenesisState()
	gov.Params.MinDeposit, gov.Params.ExpeditedMinDeposit = ulark(1), ulark(2)
	gov.Params.VotingPeriod, gov.Params.ExpeditedVotingPeriod = new(8*time.Second), new(time.Second)
	setGenesisSection(t, nodes, govtypes.ModuleName, gov)
}

// An upgradePath leads from one program to another. The empty one is this tree's.
type upgradePath struct {
	name, from, to string
	shedAfter      time.Duration // the first program's default: zero from 0.4.0 on
}

// Both sets run the first program, with both kinds of node. A third of the new power comes only afterwards, so the plan is pending at the upgrade.
func (u upgradePath) takeWithAPlanPending(t *testing.T) {
	nodes := newNetwork(t, 2, 3)
	old, heirs, running, latecomer := nodes[:2], nodes[2:], nodes[:4], nodes[4]
	witness, governance := old[0], authtypes.NewModuleAddress(govtypes.ModuleName).String()
	voteQuickly(t, nodes)
	standard(old[1], heirs[1])
	var next types.ListTerms
	for _, p := range heirs {
		next.Validators = append(next.Validators, p.listing(10))
	}
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 500 * time.Millisecond
	}
	for _, p := range running {
		p.program = u.from
	}
	start(running...)
	witness.awaitReady(2)

	witness.pass(1, 0, &types.MsgPlan{Authority: governance, Plan: must(types.NewPlan(&next, types.Rules{}))})
	halt := witness.status().Height + 50 // which the vote cannot outlast, at half a second a block
	witness.pass(2, 1, &upgradetypes.MsgSoftwareUpgrade{Authority: governance, Plan: upgradetypes.Plan{Name: u.name, Height: halt}})
	witness.await("hear from two of the new set", func() bool { return witness.changeoverStatus().Gate.GetReadyPower() == 20 })
	require.Equal(t, u.shedAfter, witness.changeoverStatus().Changeover.Plan.Rules.ShedAfter)
	before := payment(t, 1)
	witness.submit(before)
	savedAt := witness.awaitSaved(before)

	for _, p := range running {
		p.awaitLog(fmt.Sprintf(`UPGRADE \"%s\" NEEDED at height: %d`, u.name, halt))
	}
	for _, p := range running {
		p.kill()
	}
	for _, p := range nodes {
		p.program = u.to
	}
	start(running...)
	witness.awaitReady(halt + 2)
	status := witness.changeoverStatus()
	require.Equal(t, types.PhaseAwaitingReadiness, status.Changeover.Phase)
	if u.shedAfter == 0 {
		require.Zero(t, status.Changeover.Plan.Rules.ShedAfter)
	} else {
		require.Equal(t, 10*time.Minute, status.Changeover.Plan.Rules.ShedAfter)
	}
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
	var signers types.QuerySignersResponse
	latecomer.await("say who signs", func() bool {
		answer, err := latecomer.ABCIQuery(t.Context(), "/changeover.v1.Query/Signers", nil)
		return err == nil && answer.Response.IsOK() && cdc.Unmarshal(answer.Response.Value, &signers) == nil
	})
	require.Len(t, signers.Signers, len(heirs))
	for _, signer := range signers.Signers {
		require.True(t, next.Set().Has(types.MemberOf(signer.PubKey, signer.Power).Address))
		require.Greater(t, signer.SeatedSince, halt)
	}
	for _, p := range heirs[:2] {
		require.Equal(t, savedAt, p.awaitSaved(before))
	}
}

func TestWhatTheSecondReleaseLeftWaitingIsOfferedAfterAnUpgrade(t *testing.T) {
	onBothKinds(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, entry := nodes[0], nodes[1]
		validator.program, entry.program = releases.Second.Daemon(t), releases.Second.Daemon(t)
		start(nodes...)
		stall(validator, entry)

		// As at an upgrade, both must change programs after the same block, and the kill may have left the entry one short.
		pace := validator.config.Consensus.TimeoutCommit
		validator.config.Consensus.TimeoutCommit = time.Hour
		validator.gasPrice = "1ulark" // so that it keeps no copy of the payment
		start(validator)
		entry.await("have the validator's last block", func() bool {
			info, err := validator.NetInfo(t.Context())
			return err == nil && info.NPeers > 0 && entry.status().Height == validator.status().Height
		})
		entry.leave(payment(t, 1)) // while it has a peer: alone, that release's fast node soon refuses.
		validator.kill()
		validator.config.Consensus.TimeoutCommit, validator.gasPrice = pace, entry.gasPrice

		entry.stop()
		require.NoFileExists(t, entry.path("data", "accepted-txs"))
		validator.program, entry.program = "", ""
		start(nodes...)
		validator.awaitSaved(payment(t, 1))
	})
}

// Version 0.3.0 gave code 0 once two nodes had a transaction on their disks. Both are killed before any block, and only the peer or the entry comes back.
func TestWhatHadCodeZeroFromTheFourthReleaseIsCommittedAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		survivor int
		settings table
	}{
		"the entry, with the pool":        {1, table{"fast": nodetest.FastSwitches(false)}},
		"the peer, with CometBFT's":       {2, table{"fast": nodetest.FastSwitches(false), "mempool": "cometbft"}},
		"the entry, which is a fast node": {1, table{"fast": nodetest.FastSwitches(true)}},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 2)
			validator, entry, peer, survivor := nodes[0], nodes[1], nodes[2], nodes[c.survivor]
			c.settings["broadcast-waits-for"] = "receipt"
			for _, p := range nodes {
				p.program = releases.Fourth.Daemon(t)
				p.configureWith(c.settings, -1)
			}
			start(nodes...)
			stall(validator, entry, peer)

			// As at an upgrade, all must change programs after the same block, and the kill may have left the others one short.
			pace := validator.config.Consensus.TimeoutCommit
			validator.config.Consensus.TimeoutCommit = time.Hour
			start(validator)
			survivor.await("have the validator's last block", func() bool {
				info, err := validator.NetInfo(t.Context())
				return err == nil && info.NPeers > 1 && survivor.status().Height == validator.status().Height
			})
			validator.kill()
			validator.config.Consensus.TimeoutCommit = pace

			accepted := cmttypes.Txs{larkspurtest.Payment(t, people, 1, 0, 0), larkspurtest.Payment(t, people, 1, 0, 1), payment(t, 2)}
			for _, tx := range accepted {
				entry.submit(tx)
			}
			entry.kill()
			peer.kill()
			validator.program, survivor.program = "", ""
			start(validator, survivor)
			validator.awaitAllSaved(accepted)
			survivor.await("remove the file", func() bool {
				_, err := os.Stat(survivor.path("data", "accepted-txs"))
				return os.IsNotExist(err)
			})
		})
	}
}
