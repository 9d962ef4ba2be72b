package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/tempfile"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/spf13/cobra"

	"changeover/internal/wait"
	"changeover/node/join"
)

const joinHelp = `Takes a node from an empty folder to ready, and goes on running it as start would.

It trusts one thing: either the light client of the chain that a hub keeps, read from a node of
the hub that you trust, or a height and its block's hash. The chain's RPC servers and peers need
not be honest. Keys, a genesis file and settings that the home already has are kept, and the rest
are made. It can be run again at any time, and goes on from where it was.`

// joinFlags are those that join has besides start's.
type joinFlags struct {
	rpc, peers     []string
	hub, hubClient string
	trustHeight    int64
	trustHash      string
}

func joinCommand(defaultHome string, newApp servertypes.AppCreator, options Options) *cobra.Command {
	var flags joinFlags
	cmd := server.StartCmdWithOptions(newApp, defaultHome, server.StartCmdOptions{
		StartCommandHandler: func(serverCtx *server.Context, clientCtx client.Context, _ servertypes.AppCreator, _ bool, _ server.StartCmdOptions) error {
			ctx, release := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
			err := flags.prepareHome(ctx, serverCtx)
			if stopped := ctx.Err() != nil; stopped || err != nil {
				if release(); stopped {
					return nil
				}
				return err
			}
			defer release()
			return start(serverCtx, clientCtx, newApp, options)
		},
	})
	cmd.Use, cmd.Short, cmd.Long, cmd.Args = "join", "Take a new node from an empty folder to ready", joinHelp, cobra.NoArgs
	cmd.Example = "join --chain-rpc https://rpc.example.org --hub-rpc http://localhost:36657 --hub-client 07-tendermint-7"
	set := cmd.Flags()
	set.StringSliceVar(&flags.rpc, "chain-rpc", nil, "the chain's RPC servers; by default, rpc_servers in config.toml")
	set.StringSliceVar(&flags.peers, "peers", nil, "peers as id@host:port; by default those in config.toml, or else the RPC server and its peers")
	set.StringVar(&flags.hub, "hub-rpc", "", "a node of the hub that you trust")
	set.StringVar(&flags.hubClient, "hub-client", "", "the hub's light client of the chain")
	set.Int64Var(&flags.trustHeight, "trust-height", 0, "a recent height of the chain")
	set.StringVar(&flags.trustHash, "trust-hash", "", "the hash of the block at that height")
	cmd.MarkFlagsRequiredTogether("hub-rpc", "hub-client")
	cmd.MarkFlagsRequiredTogether("trust-height", "trust-hash")
	cmd.MarkFlagsOneRequired("hub-rpc", "trust-height")
	cmd.MarkFlagsMutuallyExclusive("hub-rpc", "trust-height")
	return cmd
}

// prepareHome writes what start needs in order to join.
func (j joinFlags) prepareHome(ctx context.Context, serverCtx *server.Context) error {
	config := serverCtx.Config
	sync, network := config.StateSync, config.P2P
	syncBefore, networkBefore := *sync, *network
	if len(j.rpc) > 0 {
		sync.RPCServers = j.rpc
	}
	if len(sync.RPCServers) == 0 {
		return errors.New("--chain-rpc is needed")
	} else if len(sync.RPCServers) == 1 {
		sync.RPCServers = append(sync.RPCServers, sync.RPCServers[0]) // the light client wants a witness
	}
	network.PersistentPeers = cmp.Or(strings.Join(j.peers, ","), network.PersistentPeers)
	if j.trustHeight > 0 {
		sync.TrustHeight, sync.TrustHash = j.trustHeight, j.trustHash
	}

	for pause := time.Second; ; pause = min(2*pause, 5*time.Second) {
		err := j.ask(ctx, config)
		if err == nil {
			break
		}
		if errors.Is(err, join.ErrUntrustworthy) {
			return err
		}
		if serverCtx.Logger.Error("Cannot prepare to join, and will try again", "err", err); !wait.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
	sync.Enable = true
	if err := config.ValidateBasic(); err != nil {
		return err
	}
	if !reflect.DeepEqual(*sync, syncBefore) || *network != networkBefore {
		path := filepath.Join(config.RootDir, cmtconfig.DefaultConfigDir, cmtconfig.DefaultConfigFileName)
		cmtconfig.WriteConfigFile(path+".new", config)
		text, err := os.ReadFile(path + ".new")
		if err != nil {
			return err
		}
		return errors.Join(tempfile.WriteFileAtomic(path, text, 0o600), os.Remove(path+".new"))
	}
	return nil
}

// ask gets from the network what the home lacks.
func (j joinFlags) ask(ctx context.Context, config *cmtconfig.Config) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	sync := config.StateSync
	if _, err := os.Stat(config.GenesisFile()); err != nil {
		text, err := join.FetchGenesis(ctx, sync.RPCServers)
		if err != nil {
			return fmt.Errorf("the genesis file: %w", err)
		}
		if err := tempfile.WriteFileAtomic(config.GenesisFile(), text, 0o600); err != nil {
			return err
		}
	}
	genesis, err := genutiltypes.AppGenesisFromFile(config.GenesisFile())
	if err != nil {
		return fmt.Errorf("%w: %w", join.ErrUntrustworthy, err)
	}
	if j.hub != "" && !trustIsFresh(config) {
		trust, err := join.TrustHub(ctx, j.hub, j.hubClient, genesis.ChainID, sync.RPCServers)
		if err != nil {
			return fmt.Errorf("the hub's light client: %w", err)
		}
		sync.TrustHeight, sync.TrustHash, sync.TrustPeriod = trust.Height, fmt.Sprintf("%X", trust.Hash), trust.Period
	}
	if config.P2P.PersistentPeers == "" && config.P2P.Seeds == "" {
		peers, err := join.FindPeers(ctx, sync.RPCServers)
		if err != nil {
			return fmt.Errorf("finding peers, since --peers names none: %w", err)
		}
		config.P2P.PersistentPeers = strings.Join(peers, ",")
	}
	return nil
}

// trustIsFresh reports whether the node has lately followed the chain, and so can start again without the hub.
func trustIsFresh(config *cmtconfig.Config) bool {
	anchor, err := os.Stat(anchorPath(config))
	return err == nil && config.StateSync.TrustHeight > 0 && time.Since(anchor.ModTime()) < config.StateSync.TrustPeriod/2
}
