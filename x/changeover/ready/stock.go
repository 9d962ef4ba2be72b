package ready

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/internal/module/keyfile"
	"example.org/changeover/internal/module/listening"
	"example.org/changeover/internal/wait"
)

// ToleranceKey names a setting of config.toml that older releases of CometBFT lack.
const ToleranceKey = "consensus.block_time_tolerance"

// RoomQuery is the path of an ABCI query that succeeds only on a stock node that keeps room for heartbeats in its mempool.
const RoomQuery = "/changeover/room"

// Stock is a node on the SDK's own start command, for which a sender runs in its process or beside it.
type Stock struct {
	// Config is the node's config.toml. Tolerance is its [ToleranceKey], or zero.
	Config    *cmtconfig.Config
	Tolerance time.Duration
	Client    Client
	// Relay is nil if the key is in a file. Its caller runs it.
	Relay *Relay
	Watch *Watch
	Log   Logger
}

// Run sends heartbeats until stop ends. Then it gives notice, and returns once the node may be stopped.
// It waits for a node that does not answer yet, and fails only if the node is not that of the home, or has not its key.
func (s Stock) Run(stop context.Context) error {
	node := &rpcNode{client: s.Client, tolerance: cmp.Or(s.Tolerance, time.Minute), next: make(chan struct{})}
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
	cfg.Observe = func(now Tip, status Status) {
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
		complain()
	}
	return nil, ""
}

func (s Stock) giveKey(cfg *Config, node *rpcNode) (err error) {
	if err := checkNodeKey(s.Config.NodeKeyFile(), node.self); err != nil {
		return err
	}
	if s.Relay != nil { // even if a copy of the key lies here: a heartbeat should show that the signer works
		cfg.Grant = s.Relay.granter(cfg.ChainID)
		return nil
	}
	node.signState = s.Config.PrivValidatorStateFile()
	if cfg.Key, err = keyfile.Read(s.Config.PrivValidatorKeyFile()); err != nil {
		return err
	}
	if !bytes.Equal(cfg.Key.PubKey().Address(), cfg.Address) {
		return fmt.Errorf("the node signs as %s, which is not the key in %s: restart the node if that file is new", cfg.Address, s.Config.PrivValidatorKeyFile())
	}
	return nil
}

// checkNodeKey keeps another node's word from being signed for: its state may be whole when this one's is not,
// and a height that it has reached may be one at which this key has yet to vote.
func checkNodeKey(path string, self *coretypes.ResultStatus) error {
	key, err := keyfile.Read(path)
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
