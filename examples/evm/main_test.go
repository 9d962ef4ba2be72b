package main

import (
	"context"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/node"
	"example.org/changeover/node/fast"
	"example.org/changeover/x/changeover/wiring"
)

// cosmos/evm keeps a chain's settings in globals, and sets them once. So each application gets a process: this binary, with one of these in buildVariable.
const (
	buildVariable = "EVM_TEST_BUILD"

	sound, fastNode = "sound", "fast"
	// stockStaking gives the EVM the staking keeper. So does hiddenStaking, once Load has looked.
	stockStaking, hiddenStaking = "stock-staking", "hidden-staking"
	// deaf gives the JSON-RPC server a client that cannot subscribe.
	deaf = "deaf"
	// minersUnrecorded makes blocks as version 0.2.0 did.
	minersUnrecorded = "miners-unrecorded"
)

func TestMain(m *testing.M) {
	options := node.Options{AddFlags: addEVMFlags, PostSetup: serveJSONRPC}
	switch os.Getenv(buildVariable) {
	case "":
		os.Exit(m.Run())
	case fastNode:
		options.Replace = fast.Parts
	case stockStaking:
		stakingForEVM = func(p *wiring.Proposers) vmtypes.StakingKeeper { return p.Keeper }
	case hiddenStaking:
		right := stakingForEVM
		stakingForEVM = func(p *wiring.Proposers) vmtypes.StakingKeeper {
			return &stakedOnly{StakingKeeper: right(p), staking: p.Keeper}
		}
	case minersUnrecorded:
		minerEvent = "unread"
	case deaf:
		options.PostSetup = func(serverCtx *server.Context, clientCtx client.Context, ctx context.Context, servers *errgroup.Group) error {
			return serveJSONRPC(serverCtx, clientCtx.WithClient(unstarted{clientCtx.Client.(rpcclient.Client)}), ctx, servers)
		}
	}
	go func(parent int) {
		for os.Getppid() == parent {
			time.Sleep(time.Second)
		}
		os.Exit(1) // the tests died without cleaning up
	}(os.Getppid())
	if os.Args[1] == conformCommand {
		exitOn(conform(os.Args[2]))
	} else {
		exitOn(run(options))
	}
}

func daemon(build string, args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], args...)
	cmd.Env = append(os.Environ(), buildVariable+"="+build, "GOMAXPROCS=2")
	return cmd
}

type stakedOnly struct {
	vmtypes.StakingKeeper
	staking *stakingkeeper.Keeper
	loaded  atomic.Bool
}

func (s *stakedOnly) GetValidatorByConsAddr(ctx context.Context, proposer sdk.ConsAddress) (stakingtypes.Validator, error) {
	if _, err := s.staking.GetValidatorByConsAddr(ctx, proposer); s.loaded.Swap(true) && err != nil {
		return stakingtypes.Validator{}, err
	}
	return s.StakingKeeper.GetValidatorByConsAddr(ctx, proposer)
}

type unstarted struct{ rpcclient.Client }

func (unstarted) Subscribe(ctx context.Context, subscriber, query string, _ ...int) (<-chan coretypes.ResultEvent, error) {
	return new(rpchttp.WSEvents).Subscribe(ctx, subscriber, query)
}
