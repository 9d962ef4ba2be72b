package doctor

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/spf13/viper"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/commas"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/module/listening"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/textfile"
	"example.org/changeover/operator/dashboard/gather"
	sender "example.org/changeover/x/changeover/ready"
)

// Home is a node's folder, and those of its settings that matter here. No key in it is read.
type Home struct {
	rpc          string
	data         []string // the application keeps its state in data/, wherever db_dir puts the blocks
	trustServers []string
	byVariable   bool // a variable gives it servers
	archive      bool
	stock        StockSettings
}

// ReadHome reads a node's settings, with the library that the node reads them with.
func ReadHome(dir string) (*Home, error) {
	settings := viper.New()
	settings.SetConfigType("toml")
	for _, name := range []string{"config.toml", "app.toml"} {
		path := filepath.Join(dir, "config", name)
		text, err := textfile.Read(path)
		if err != nil {
			return nil, fmt.Errorf("%w: name the folder that the node is given as its --home", err)
		}
		if err := settings.MergeConfig(bytes.NewReader(text)); err != nil {
			return nil, fmt.Errorf("%s: %w: fix the file, since the node cannot read it either", path, err)
		}
	}
	var read struct {
		DBDir     string `mapstructure:"db_dir"`
		RPC       *cmtconfig.RPCConfig
		StateSync struct {
			Servers []string `mapstructure:"rpc_servers"`
		}
		Changeover struct{ Archive bool }
		Mempool    struct {
			Type               string
			Recheck, Broadcast bool
		}
		Signer string `mapstructure:"priv_validator_laddr"`
		Retain int64  `mapstructure:"min-retain-blocks"`
	}
	read.DBDir, read.RPC, read.Changeover.Archive = "data", cmtconfig.DefaultRPCConfig(), true
	read.Mempool.Recheck, read.Mempool.Broadcast = true, true
	if err := settings.Unmarshal(&read); err != nil {
		return nil, fmt.Errorf("%w: fix the setting, since the node cannot read it either", err)
	}
	servers := commas.Split(strings.Join(read.StateSync.Servers, ","))
	home := &Home{trustServers: admit.NamedServers(servers), byVariable: slices.Contains(servers, admit.ServerOfAVariable), archive: read.Changeover.Archive}
	home.stock = StockSettings{SignerAddress: read.Signer, MinRetainBlocks: read.Retain,
		NoRecheck: !read.Mempool.Recheck, NoBroadcast: !read.Mempool.Broadcast, AppMempool: read.Mempool.Type == "app"}
	read.RPC.RootDir = dir
	rpc, err := listening.Find(dir, read.RPC)
	if err == nil {
		home.rpc, err = rpc.Address, admit.Local(rpc)
	}
	if err != nil {
		return nil, err
	}
	if !filepath.IsAbs(read.DBDir) {
		read.DBDir = filepath.Join(dir, read.DBDir)
	}
	home.data = slices.Compact([]string{filepath.Join(dir, "data"), read.DBDir})
	return home, nil
}

// Endpoints are where to ask about the chain: the servers that the node knows, since it may itself
// be what is wrong, and then the node.
func (h *Home) Endpoints() []string { return append(append([]string{}, h.trustServers...), h.rpc) }

func (h *Home) read(ctx context.Context, p *overview.Picture) (*Node, error) {
	n := &Node{Node: gather.Against(p, gather.AskNodes(ctx, []gather.Node{{RPC: h.rpc}})[0]), RPC: h.rpc, Archive: h.archive, TrustServers: len(h.trustServers), ServersByVariable: h.byVariable, Settings: h.stock}
	if err := n.measure(h.data); err != nil {
		return nil, err
	}
	own, err := ibcclient.Dial(p.Chain, h.rpc)
	if err != nil {
		return nil, err
	}
	status, err := ibcclient.Call(ctx, own, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultStatus, error) { return rpc.Status(ctx) })
	if err == nil && status.NodeInfo.Network != p.Chain {
		return nil, fmt.Errorf("the node at %s is on %s, and not on %s: name the home of a node of that chain", h.rpc, status.NodeInfo.Network, p.Chain)
	}
	if err == nil && n.Stock && status.SyncInfo.LatestBlockHeight > status.SyncInfo.EarliestBlockHeight {
		has := status.SyncInfo
		n.BlockInterval = has.LatestBlockTime.Sub(has.EarliestBlockTime) / time.Duration(has.LatestBlockHeight-has.EarliestBlockHeight)
	}
	if err == nil && n.Stock {
		ask := func(path string) (*coretypes.ResultABCIQuery, error) {
			return ibcclient.Call(ctx, own, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultABCIQuery, error) {
				return rpc.ABCIQuery(ctx, path, nil)
			})
		}
		room, err := ask(sender.RoomQuery)
		n.NoRoom = err == nil && !room.Response.IsOK()
		if said, err := ask(sender.SenderQuery); err == nil && said.Response.IsOK() {
			n.HasSender, n.Uncounted = true, overview.Plain(string(said.Response.Value))
		}
	}
	// A node that has no state yet answers neither question in full.
	if signing := p.Signing().Validators; err == nil && len(status.ValidatorInfo.Address) > 0 && len(signing) > 0 {
		n.Validator = gather.Readdress(signing[0].Address, status.ValidatorInfo.Address)
	}
	if info, err := ibcclient.Call(ctx, own, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultNetInfo, error) {
		return rpc.NetInfo(ctx)
	}); err == nil {
		n.Peers = []string{}
		for _, peer := range info.Peers {
			n.Peers = append(n.Peers, overview.Plain(peer.NodeInfo.Moniker))
		}
	}
	return n, nil
}
