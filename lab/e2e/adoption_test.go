//go:build e2e

package e2e

import (
	"debug/buildinfo"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/layout"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// The keys of the first new validator, and of the one in both sets, are with remote signers.
// Neither set has a quorum without them.
const adoptionScenario = `
name = "adoption"
limit = "15m"
chain = { node = "standard", validators = 2, power = [500, 400], accounts = 100, state = "1MB", block_time = "250ms", keep_blocks = 0, snapshots = true }
hub = { validators = 3, power = [500, 400, 100], shared = 1, churn = "0s" }
links = { chains = 1, ordered = 0 }
couriers = { count = 1, links = true }
relayers = [{ count = 1, style = "skip", links = 1 }]
`

// TestAStockChainAdoptsTheModuleAndChangesHands runs examples/adopter, another Go module, in Larkspur's place.
func TestAStockChainAdoptsTheModuleAndChangesHands(t *testing.T) {
	t.Parallel()
	s := startStockChain(t)
	for _, chapter := range []struct {
		name string
		play func(*testing.T)
	}{
		{"the stock chain's link carries packets", s.linkCarriesPackets},
		{"it takes the module in one upgrade", s.upgrade},
		{"wrong commands say what is wrong", s.wrongCommandsFail},
		{"a plan is made and cancelled from the command line", s.planAndCancel},
		{"validators with remote signers become ready", s.remoteSignersBecomeReady},
		{"a key assigned during the plan opens the gate", s.assignedKeyOpensTheGate},
		{"the link still carries packets", s.linkCarriesPackets},
		{"queries and REST tell the story", s.queriesAnswer},
	} {
		if !t.Run(chapter.name, chapter.play) {
			return
		}
	}
}

type adoptionStory struct {
	hubStory
	*testing.T // of the whole story, for what must outlive a chapter

	bin     string // stands in for bin/
	client  string // the home of a user of the command line
	rest    string
	planned string // the plan's file
}

func startStockChain(t *testing.T) *adoptionStory {
	s := &adoptionStory{T: t, bin: t.TempDir(), client: t.TempDir()}
	built, err := filepath.Abs(binDir)
	require.NoError(t, err)
	for _, name := range []string{"changeover", "changeover-lab", "linkd", "interchain-security-pd", "adopter"} {
		require.NoError(t, os.Symlink(filepath.Join(built, name), filepath.Join(s.bin, name)))
	}
	stock, err := buildinfo.ReadFile(s.release("before"))
	require.NoError(t, err)
	for _, dependency := range stock.Deps {
		require.NotRegexp(t, "changeover|interchain-security", dependency.Path)
	}
	s.install(t, "before")
	s.ctx, s.Network = startNetworkWith(t, s.bin, adoptionScenario)
	require.NoError(t, s.StartCarriers())
	return s
}

func (s *adoptionStory) release(name string) string { return filepath.Join(s.bin, "adopter", name) }

// install chooses the binary that nodes start with from now on.
func (s *adoptionStory) install(t *testing.T, release string) {
	daemon := filepath.Join(s.bin, "larkspurd")
	require.NoError(t, os.RemoveAll(daemon))
	require.NoError(t, os.Symlink(s.release(release), daemon))
}

func (s *adoptionStory) linkCarriesPackets(t *testing.T) {
	link := s.Chains.Links[0]
	arrived := func(at ibcclient.End, voucher string) (int64, error) {
		answer, err := banktypes.NewQueryClient(at.Chain).SupplyOf(s.ctx, &banktypes.QuerySupplyOfRequest{Denom: voucher})
		if err != nil {
			return 0, err
		}
		return answer.Amount.Amount.Int64(), nil
	}
	send := func(from, to ibcclient.End, channel ibcclient.Channel, denom string) func() (bool, error) {
		voucher := voucherOf(denom, channel.B)
		before, err := arrived(to, voucher)
		require.NoError(t, err)
		_, err = from.Sender.Submit(s.ctx, transfertypes.NewMsgTransfer(channel.A.Port, channel.A.ID, sdk.NewInt64Coin(denom, 7),
			from.Sender.Address(), to.Sender.Address(), clienttypes.ZeroHeight(), uint64(time.Now().Add(time.Hour).UnixNano()), ""))
		require.NoError(t, err)
		return func() (bool, error) { now, err := arrived(to, voucher); return now == before+7, err }
	}
	out := send(link.A, link.B, link.Transfer, layout.ChainDenom)
	in := send(link.B, link.A, ibcclient.Channel{A: link.Transfer.B, B: link.Transfer.A}, layout.LinkDenom)
	s.await(t, "a transfer has gone out", out)
	s.await(t, "a transfer has come in", in)
}

func (s *adoptionStory) upgrade(t *testing.T) {
	// This puts an ordinary account where the upgrade must make a module's.
	squatter := s.Chains.HubLink.A.Sender
	_, err := squatter.Submit(s.ctx, &banktypes.MsgSend{
		FromAddress: squatter.Address(), ToAddress: authtypes.NewModuleAddress(providertypes.LocalRewardsAccount).String(),
		Amount: sdk.NewCoins(sdk.NewInt64Coin(layout.ChainDenom, 1)),
	})
	require.NoError(t, err)

	before := s.tip(t)
	height := before.Height + 30
	require.NoError(t, s.Governance.Pass(s.ctx, "Adopt changeover",
		&upgradetypes.MsgSoftwareUpgrade{Authority: authority, Plan: upgradetypes.Plan{Name: "changeover", Height: height}}))
	s.install(t, "after")
	old := s.Layout.Chain.Founders()
	s.restartForUpgrade(t, old)
	s.await(t, "the chain has passed the upgrade", func() (bool, error) {
		tip, err := s.Chains.Chain.Tip(s.ctx)
		return err == nil && tip.Height > height+2, err
	})
	// A block's time is that of the votes on the one before.
	t.Logf("the upgrade paused the chain for %s", s.blockAt(t, height+2).Time.Sub(s.blockAt(t, height+1).Time))

	require.Equal(t, before.ValidatorsHash, s.tip(t).NextValidatorsHash)
	status := s.status(t)
	require.Equal(t, types.PhaseIdle, status.Changeover.Phase)
	require.Len(t, status.Active, len(old))
	for _, member := range status.Active {
		require.True(t, slices.ContainsFunc(before.ValidatorSet.Validators, func(v *cmttypes.Validator) bool {
			return sdk.ConsAddress(v.Address).String() == member.Address && v.VotingPower == member.Power
		}))
	}
}

func (s *hubStory) stopForUpgrade(t *testing.T, nodes []*layout.Process) {
	for _, node := range nodes {
		s.await(t, node.Name+" has stopped for the upgrade", func() (bool, error) {
			_, err := os.Stat(filepath.Join(s.Fleet.Home(node), "data", upgradetypes.UpgradeInfoFilename))
			return true, err
		})
	}
	var stopping sync.WaitGroup
	for _, node := range nodes {
		stopping.Go(func() { s.Fleet.Kill(node) })
	}
	stopping.Wait()
}

// restartForUpgrade does what cosmovisor does, without its backup.
func (s *adoptionStory) restartForUpgrade(t *testing.T, nodes []*layout.Process) {
	s.stopForUpgrade(t, nodes)
	s.moveKeyToRemoteSigner(t, s.Layout.Role(layout.NewNode)[2])
	for _, node := range nodes {
		// The new binary cannot start from a snapshot of before the upgrade.
		require.NoError(t, os.RemoveAll(filepath.Join(s.Fleet.Home(node), "data", "snapshots")))
		require.NoError(t, s.Fleet.Start(node))
	}
}

func (s *adoptionStory) blockAt(t *testing.T, height int64) *cmttypes.LightBlock {
	block, err := s.Chains.Chain.LightBlock(s.ctx, height)
	require.NoError(t, err)
	return block
}
