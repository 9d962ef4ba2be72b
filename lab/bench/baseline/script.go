package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/bench/baseline/stock"
	"example.org/changeover/lab/rehearsal"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/home"
	"example.org/changeover/lab/rehearsal/layout"
)

// promptly is how soon the script notices that it has something to do. No person is as quick.
const promptly = 20 * time.Millisecond

// A variant is one way to go about the stock changeover. Both switches are off unless asked for, so that each contender in
// compare.sh names what it does. See journal/baseline.md.
//
// Turn filter on to go by ICS's book. It gains nothing: the slowest payment waited 15 to 17 s with it, and 3 to 5 without.
// Turn header on to play an expert. It frees the link whose relayer only skips, which otherwise kept 152 to 261 packets pending.
type variant struct {
	filter bool  // keep the example application's filter on transactions
	header bool  // submit the handoff header to each linked chain, which ICS's guide does not ask for
	notice int64 // blocks from the proposal to the upgrade
}

// A script does all that the people of a stock changeover must, and counts it.
type script struct {
	variant
	*rehearsal.Network
	bin string

	genesis []byte // the consumer's, from the proposal on
	upgrade int64
	trusted *cmttypes.LightBlock // by nodes that join

	swapped sync.Map // the nodes that have been
	steps   tally
}

// Proposal fetches the consumer's genesis, has every operator paste it, and picks the height.
func (s *script) Proposal(ctx context.Context, consumer string) ([]sdk.Msg, error) {
	launch, err := icsprovider.NewQueryClient(s.Chains.Hub).QueryConsumerGenesis(ctx, &icsprovider.QueryConsumerGenesisRequest{ConsumerId: consumer})
	if err != nil {
		return nil, err
	}
	if s.genesis, err = larkspur.Encoding().Codec.MarshalJSON(&launch.GenesisState); err != nil {
		return nil, err
	}
	s.steps.ahead("fetch the consumer's genesis", 1)
	for _, node := range s.Layout.Chain.Nodes {
		if err := paste(s.Fleet.Home(node), s.genesis); err != nil {
			return nil, err
		}
		s.steps.ahead("paste it", 1)
	}
	tip, err := s.Chains.Chain.Tip(ctx)
	if err != nil {
		return nil, err
	}
	s.upgrade, s.trusted = tip.Height+s.notice, tip
	return []sdk.Msg{&upgradetypes.MsgSoftwareUpgrade{
		Authority: authtypes.NewModuleAddress(govtypes.ModuleName).String(),
		Plan:      upgradetypes.Plan{Name: stock.UpgradeName, Height: s.upgrade},
	}}, nil
}

func paste(home string, genesis []byte) error {
	path := stock.GenesisFile(home)
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, genesis, 0o600))
}

// Command chooses a node's binary as cosmovisor does.
func (s *script) Command(node *layout.Process) (path string, args []string, err error) {
	path = filepath.Join(s.bin, "sovereignd")
	if s.halted(node) {
		path = filepath.Join(s.bin, "consumerd")
		if _, before := s.swapped.Swap(node, true); !before {
			s.steps.urgent("swap the binary", 1)
		}
	}
	snapshots := s.Scenario.Chain
	if node.Joins() {
		err = s.enableStateSync(node)
	} else {
		snapshots.StockNodes++ // so that it makes some
	}
	keep := home.RetentionFor(snapshots)
	return path, []string{
		"start", "--home", s.Fleet.Home(node), "--log_no_color", fmt.Sprintf("--%s=%t", stock.FlagFilter, s.filter),
		fmt.Sprint("--state-sync.snapshot-interval=", keep.SnapshotInterval), fmt.Sprint("--state-sync.snapshot-keep-recent=", keep.Snapshots),
	}, err
}

func (s *script) enableStateSync(node *layout.Process) error {
	path := filepath.Join(s.Fleet.Home(node), "config", "config.toml")
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var config map[string]any
	if err := toml.Unmarshal(text, &config); err != nil {
		return err
	}
	section := config["statesync"].(map[string]any)
	section["enable"], section["discovery_time"] = true, "5s" // the least that CometBFT allows
	section["trust_height"], section["trust_hash"] = s.trusted.Height, s.trusted.Hash().String()
	if text, err = toml.Marshal(config); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

func (s *script) halted(node *layout.Process) bool {
	info, err := os.Stat(filepath.Join(s.Fleet.Home(node), "data", upgradetypes.UpgradeInfoFilename))
	return err == nil && info.Size() > 0
}

// Excuses starts a node again that met the upgrade while it was catching up, which ends the process.
func (s *script) Excuses(node *layout.Process) bool {
	_, swapped := s.swapped.Load(node)
	return !swapped && s.halted(node) && s.Fleet.Start(node) == nil
}

// Attend swaps each binary the moment its node halts, and serves the links from the moment that it can.
func (s *script) Attend(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range s.Layout.Chain.Nodes {
		group.Go(func() error { return s.swapBinary(ctx, node) })
	}
	group.Go(func() error { return s.serveHub(ctx) })
	if s.header {
		for _, link := range s.Chains.Links {
			group.Go(func() error { return s.carryHeader(ctx, link) })
		}
	}
	return group.Wait()
}

// swapBinary leaves alone a node that a fault has down: Command sees to it when it is back.
func (s *script) swapBinary(ctx context.Context, node *layout.Process) error {
	for !s.halted(node) {
		if err := wait.For(ctx, promptly); err != nil {
			return err
		}
	}
	if _, swapped := s.swapped.Load(node); swapped || !s.Fleet.Running(node) {
		return nil
	}
	s.Fleet.Kill(node)
	return s.Fleet.Start(node)
}

// serveHub finishes the handshake that the upgrade begins, and relays for the hub throughout.
func (s *script) serveHub(ctx context.Context) error {
	link := &s.Chains.HubLink.Link
	var relaying sync.WaitGroup
	defer relaying.Wait()
	relaying.Go(func() { relay.Run(ctx, link, relay.Options{}) })
	s.steps.ahead("start the hub's relayer", 1)
	if _, err := s.Chains.Chain.WaitFor(ctx, s.upgrade); err != nil {
		return err
	}
	s.steps.urgent("open the provider channel", 1)
	return retry(ctx, func() error {
		channels, err := s.Chains.Chain.Channels(ctx, link.A.ConnectionID)
		i := slices.IndexFunc(channels, func(c *channeltypes.IdentifiedChannel) bool { return c.PortId == ccv.ConsumerPortID })
		if i < 0 {
			return errors.Join(err, errors.New("the handshake has not begun"))
		}
		_, err = link.FinishChannel(ctx, ibcclient.ChannelEnd{Port: ccv.ConsumerPortID, ID: channels[i].ChannelId})
		return err
	})
}

// carryHeader takes a linked chain's client past the handoff, which frees a relayer that cannot search for it.
func (s *script) carryHeader(ctx context.Context, link *chains.Link) error {
	if _, err := s.Chains.Chain.WaitFor(ctx, s.upgrade+1); err != nil {
		return err
	}
	s.steps.urgent("submit the handoff header", 1)
	return retry(ctx, func() error { return link.ToB().UpdateClient(ctx) })
}

func retry(ctx context.Context, try func() error) error {
	for try() != nil {
		if err := wait.For(ctx, promptly); err != nil {
			return err
		}
	}
	return nil
}
