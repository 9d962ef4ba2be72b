package join

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/p2p"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
)

const (
	maxGenesisBytes = 2 << 30
	introductions   = 10
	genesisTimeout  = time.Minute
)

// ErrUntrustworthy means that what the node was told to trust is of no use, and asking again would not help.
var ErrUntrustworthy = errors.New("it cannot be trusted")

// TrustProvider returns a block of the chain that a provider's light client vouches for. The provider's server is believed, and the chain's are not.
func TrustProvider(ctx context.Context, providerServer, clientID, chainID string, servers []string) (light.TrustOptions, error) {
	client, err := providersClient(ctx, providerServer, clientID)
	switch {
	case err != nil:
		return light.TrustOptions{}, err
	case client.State.ChainId != chainID:
		return light.TrustOptions{}, fmt.Errorf("%w: it follows %s, and the genesis file is of %s", ErrUntrustworthy, client.State.ChainId, chainID)
	case client.Frozen() || time.Now().After(client.Expiry()):
		return light.TrustOptions{}, fmt.Errorf("%w: it is frozen, or has expired", ErrUntrustworthy)
	}
	trust := light.TrustOptions{Period: client.State.TrustingPeriod}
	// The provider keeps no block's hash. Anyone can make a header with the time and the app hash that it
	// does keep, but only the validators that it names can sign one. In a stall there is no next block.
	err = firstToAnswer(ctx, servers, 2*serverTimeout, func(ctx context.Context, _ *rpchttp.HTTP, server string) (failures error) {
		chain, err := ibcclient.Dial(chainID, server) // alone, or it would stay with a liar whose block is signed by others
		if err != nil {
			return err
		}
		for _, height := range []int64{client.Height() + 1, client.Height()} {
			block, err := chain.LightBlock(ctx, height) // which checks that the block's own validators signed it
			if err == nil && !bytes.Equal(block.ValidatorsHash, client.Consensus.NextValidatorsHash) {
				err = errors.New("its validators are not those that the provider expects")
			}
			if err == nil {
				trust.Height, trust.Hash = block.Height, block.Hash()
				return nil
			}
			failures = errors.Join(failures, fmt.Errorf("block %d: %w", height, err))
		}
		return failures
	})
	return trust, err
}

// ChainOfClient returns the id of the chain that a provider's light client follows.
func ChainOfClient(ctx context.Context, providerServer, clientID string) (string, error) {
	client, err := providersClient(ctx, providerServer, clientID)
	if err != nil {
		return "", err
	}
	return client.State.ChainId, nil
}

func providersClient(ctx context.Context, providerServer, clientID string) (*ibcclient.Client, error) {
	provider, err := ibcclient.Dial("", providerServer)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUntrustworthy, err)
	}
	return provider.Client(ctx, clientID)
}

// ChainOfBlock returns the chain's id from the block that has a hash.
func ChainOfBlock(ctx context.Context, height int64, hash []byte, servers []string) (chainID string, err error) {
	err = firstToAnswer(ctx, servers, serverTimeout, func(ctx context.Context, rpc *rpchttp.HTTP, _ string) error {
		header, err := headerWith(ctx, rpc, height, hash)
		if err == nil {
			chainID = header.ChainID
		}
		return err
	})
	return chainID, err
}

func headerWith(ctx context.Context, rpc *rpchttp.HTTP, height int64, hash []byte) (*cmttypes.Header, error) {
	commit, err := rpc.Commit(ctx, &height)
	if err != nil {
		return nil, err
	} else if !bytes.Equal(commit.Hash(), hash) {
		return nil, fmt.Errorf("its block %d has another hash", height)
	}
	return commit.Header, nil
}

// CheckTrust sees that the chain's servers have the block that the node is told to trust. The light
// client checks that too, but cannot tell a mistake from a passing failure, and so never stops trying.
func CheckTrust(ctx context.Context, trust light.TrustOptions, chainID string, servers []string) error {
	return firstToAnswer(ctx, servers, serverTimeout, func(ctx context.Context, rpc *rpchttp.HTTP, _ string) error {
		header, err := headerWith(ctx, rpc, trust.Height, trust.Hash)
		switch {
		case err != nil:
			return err
		case header.ChainID != chainID:
			return fmt.Errorf("it is of %s, and the genesis file is of %s", header.ChainID, chainID)
		case time.Since(header.Time) > trust.Period:
			return fmt.Errorf("block %d is older than the trust period of %s", trust.Height, trust.Period)
		}
		return nil
	})
}

// CheckServers sees that one of the chain's servers is running, and has come as far as a height.
func CheckServers(ctx context.Context, chainID string, height int64, servers []string) error {
	return firstToAnswer(ctx, servers, serverTimeout, func(ctx context.Context, rpc *rpchttp.HTTP, _ string) error {
		status, err := rpc.Status(ctx)
		if err == nil && (status.NodeInfo.Network != chainID || status.SyncInfo.LatestBlockHeight < height) {
			err = fmt.Errorf("it is at height %d of %s", status.SyncInfo.LatestBlockHeight, status.NodeInfo.Network)
		}
		return err
	})
}

// FetchGenesis returns a server's word for a chain's genesis file. A node that joins takes only the chain's id from
// it, so where no server gives one, as none does that has itself joined, the file has nothing else.
func FetchGenesis(ctx context.Context, chainID string, servers []string) ([]byte, error) {
	chosen := &cmttypes.GenesisDoc{ChainID: chainID, GenesisTime: time.Unix(0, 0).UTC(), InitialHeight: 1, ConsensusParams: cmttypes.DefaultConsensusParams(), AppState: []byte("{}")}
	_ = firstToAnswer(ctx, servers, genesisTimeout, func(ctx context.Context, rpc *rpchttp.HTTP, _ string) error {
		var text []byte
		for part, parts := 0, 1; part < parts; part++ {
			answer, err := rpc.GenesisChunked(ctx, uint(part))
			if err != nil {
				return err
			}
			if text, err = base64.StdEncoding.AppendDecode(text, []byte(answer.Data)); err != nil || len(text) > maxGenesisBytes {
				return errors.New("it is malformed, or too large")
			}
			parts = answer.TotalChunks
		}
		genesis, err := cmttypes.GenesisDocFromJSON(text)
		if err != nil {
			return err
		}
		if genesis.ChainID != chainID || time.Until(genesis.GenesisTime) > maxClockDrift { // CometBFT would sleep until then
			return errors.New("it is of another chain, or of one that has yet to begin")
		}
		chosen = genesis
		return nil
	})
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return cmtjson.Marshal(chosen) // not the server's text, in which the SDK could read another id than CometBFT has
}

// FindPeers returns each server's own node, and some of its peers, who may be anybody. All are asked, since any may name only dead ones.
func FindPeers(ctx context.Context, servers []string) (own, peers []string, _ error) {
	servers = distinct(servers)
	owns, theirs, failures := make([][]string, len(servers)), make([][]string, len(servers)), make([]error, len(servers))
	var asking sync.WaitGroup
	for i := range servers {
		asking.Go(func() {
			failures[i] = firstToAnswer(ctx, servers[i:i+1], serverTimeout, func(ctx context.Context, rpc *rpchttp.HTTP, server string) (err error) {
				owns[i], theirs[i], err = peersOf(ctx, rpc, admit.Hostname(server))
				return err
			})
		})
	}
	asking.Wait()
	if !slices.Contains(failures, nil) || ctx.Err() != nil {
		return nil, nil, errors.Join(append(failures, ctx.Err())...)
	}
	own = distinct(slices.Concat(owns...))
	return own, slices.DeleteFunc(distinct(slices.Concat(theirs...)), func(peer string) bool { return slices.Contains(own, peer) }), nil
}

func peersOf(ctx context.Context, rpc *rpchttp.HTTP, host string) (own, peers []string, _ error) {
	status, err := rpc.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	own = appendPeer(nil, status.NodeInfo, host)
	if network, err := rpc.NetInfo(ctx); err == nil {
		for _, i := range rand.Perm(len(network.Peers))[:min(len(network.Peers), introductions)] {
			peers = appendPeer(peers, network.Peers[i].NodeInfo, network.Peers[i].RemoteIP)
		}
	}
	if len(own)+len(peers) == 0 {
		return nil, nil, errors.New("it names no peer")
	}
	return own, peers, nil
}

// appendPeer goes by the host at which a node was seen, unless the node names one.
func appendPeer(peers []string, info p2p.DefaultNodeInfo, seenAt string) []string {
	host, port, err := net.SplitHostPort(strings.TrimPrefix(info.ListenAddr, "tcp://"))
	if err != nil {
		return peers
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = seenAt
	}
	// Parsed, since it is a stranger's text and goes into config.toml.
	address, err := p2p.NewNetAddressString(p2p.IDAddressString(info.ID(), net.JoinHostPort(host, port)))
	if err != nil {
		return peers
	}
	return append(peers, address.String())
}

// firstToAnswer gives each server a limit of its own, so that one that is silent does not use up the time of the rest.
func firstToAnswer(ctx context.Context, servers []string, limit time.Duration, ask func(ctx context.Context, rpc *rpchttp.HTTP, server string) error) (failures error) {
	for _, server := range distinct(servers) {
		err := func() (err error) {
			defer admit.Recover(&err)
			rpc, err := admit.Dial(server)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			return ask(ctx, rpc, server)
		}()
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", admit.Name(server), err))
	}
	return failures
}

// distinct is needed since config.toml must name a lone server twice.
func distinct(servers []string) (once []string) {
	for _, server := range servers {
		if !slices.Contains(once, server) {
			once = append(once, server)
		}
	}
	return once
}
