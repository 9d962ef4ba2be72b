package ready

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/cometbft/cometbft/rpc/client/local"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/internal/module/listening"
	"example.org/changeover/internal/wait"
)

// ToleranceKey names a setting of config.toml that older releases of CometBFT lack.
const ToleranceKey = "consensus.block_time_tolerance"

// RoomQuery is the path of an ABCI query that succeeds only on a stock node that keeps room for heartbeats in its mempool.
const RoomQuery = "/changeover/room"

// SenderQuery is the path of one that succeeds only on a stock node that has a sender in its process. Its value is [Verdict.Why].
const SenderQuery = "/changeover/sender"

// Stock is a node on the SDK's own start command, for which a sender runs in its process or beside it.
type Stock struct {
	// Config is the node's config.toml. Tolerance is its [ToleranceKey], or zero.
	Config    *cmtconfig.Config
	Tolerance time.Duration
	Client    Client
	// Relay is nil if the key is in a file. Its caller runs it.
	Relay *Relay
	// Keys is set if the key is in a file, and this is the node's own process.
	Keys  *KeyFiles
	Watch *Watch
	Log   Logger
}

// Run sends heartbeats until stop ends. Then it gives notice, and returns once the node may be stopped.
// It waits for a node that does not answer yet, and fails only if the node is not that of the home, or has not its key.
func (s Stock) Run(stop context.Context) error {
	if s.Relay == nil && s.Keys == nil {
		s.Keys = readKeyFiles(s.Config)
	}
	if !s.Config.Mempool.Broadcast {
		s.Watch.Unheard = "set broadcast = true under [mempool] in config.toml"
	}
	node := &rpcNode{client: s.Client, keys: s.Keys, log: s.Log, tolerance: cmp.Or(s.Tolerance, time.Minute), next: make(chan struct{})}
	cfg := Config{Node: node, Home: s.Config.RootDir, CarriesLastBlock: true, Watch: s.Watch, Log: s.Log}
	request := newLeaveRequest(cfg.Home)
	if node.self, cfg.Prefix = s.await(stop, node); node.self == nil {
		return nil
	}
	cfg.ChainID, cfg.Address = node.self.NodeInfo.Network, node.self.ValidatorInfo.Address
	if err := s.giveKey(&cfg, node); err != nil {
		return err
	}
	var mayLeave, overlapped bool
	var awaited atomic.Bool
	cfg.Observe = func(now Tip, status Status) {
		awaited.Store(status.Awaited && now.Following)
		if status.Pending || status.Awaited || status.ChangingHands {
			node.sample(now.Height)
		}
		if status.MayLeave && !status.Barred && (status.ChangingHands || overlapped) && now.Following && !mayLeave {
			s.Log.Info("This validator may leave: the new set has committed a block", "height", now.Height)
		}
		mayLeave, overlapped = status.MayLeave, overlapped || status.Overlapping
	}
	sender := New(cfg)
	sender.request = request
	node.poll(stop)
	s.Log.Info("Sending heartbeats whenever the chain asks for them", "address", cfg.Address.String())
	ctx, cancel := sender.AfterNotice(stop, func() {})
	defer cancel()
	var calling sync.WaitGroup
	calling.Go(func() { node.follow(ctx) })
	calling.Go(func() { sender.Run(ctx) })
	calling.Go(func() { s.noteStandstill(ctx, node, &awaited) })
	<-ctx.Done()
	// A call within the node's process cannot be given up, and would panic if the node closed its stores under it.
	ended := make(chan struct{})
	go func() { calling.Wait(); <-sender.noticeEnded; close(ended) }()
	select {
	case <-ended:
	case <-time.After(callTime): // the application hangs
	}
	return nil
}

// await returns once the node has state. It returns nil if ctx ends first.
func (s Stock) await(ctx context.Context, node *rpcNode) (self *coretypes.ResultStatus, prefix string) {
	var err error
	complain := sync.OnceFunc(func() { s.Log.Info("Waiting for the node to have state, and to answer", "reason", err) })
	for first := true; first || wait.Sleep(ctx, 5*pollInterval); first = false {
		var accounts authtypes.Bech32PrefixResponse
		if err = ask(ctx, node, "/cosmos.auth.v1beta1.Query/Bech32Prefix", &authtypes.Bech32PrefixRequest{}, &accounts); err == nil {
			if self, err = s.Client.Status(ctx); err == nil {
				return self, accounts.Bech32Prefix
			}
		}
		node.noteCall(err)
		complain()
	}
	return nil, ""
}

func (s Stock) giveKey(cfg *Config, node *rpcNode) (err error) {
	if _, isOwn := s.Client.(*local.Local); !isOwn {
		if err := checkNodeKey(s.Config.NodeKeyFile(), node.self); err != nil {
			return err
		}
	}
	if s.Relay != nil { // even if a copy of the key lies here: a heartbeat should show that the signer works
		cfg.Grant = s.Relay.granter(cfg.ChainID)
		return nil
	}
	cfg.Key, err = s.Keys.keyOf(cfg.Address)
	return err
}

// noteStandstill says why a validator is no longer counted when no block comes, since the sender acts only after one.
func (s Stock) noteStandstill(ctx context.Context, node *rpcNode, awaited *atomic.Bool) {
	for said := int64(0); wait.Sleep(ctx, time.Second); {
		if now := node.Tip(); awaited.Load() && now.Height != said && time.Since(now.Committed) > stallTime+stallBlocks*now.Pace {
			said = now.Height
			s.Watch.Fail(fmt.Errorf("the node has had no block since %d, so it is cut off or has failed, unless the chain has stalled", now.Height))
			s.Log.Info("The chain does not count this validator as ready", "reason", s.Watch.Verdict().Why)
		}
	}
}

// checkNodeKey keeps another node's word from being signed for: its state may be whole when this one's is not,
// and a height that it has reached may be one at which this key has yet to vote.
func checkNodeKey(path string, self *coretypes.ResultStatus) error {
	key, err := readKey(path)
	if err == nil && !strings.EqualFold(key.PubKey().Address().String(), string(self.NodeInfo.ID())) {
		err = fmt.Errorf("the node that answers is %s, and %s is another's: name this home's own node", self.NodeInfo.ID(), path)
	}
	return err
}

// Dial returns a client of the node that runs in a home.
func Dial(config *cmtconfig.Config) (Client, error) {
	rpc, err := listening.Find(config.RootDir, config.RPC)
	if err != nil {
		return nil, err
	}
	return rpchttp.NewWithClient("http://localhost", "/websocket", &http.Client{Transport: &http.Transport{DialContext: rpc.Dial}})
}
