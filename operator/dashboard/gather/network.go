package gather

import (
	"context"
	"fmt"
	"strings"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

// Network is where to ask. Only Chain is needed.
type Network struct {
	Chain    *ibcclient.Chain
	Servers  []string // the chain's endpoints, for what each must be asked alone
	Provider *ibcclient.Chain
	Links    []*ibcclient.Chain
	Nodes    []Node // whose progress is of interest
	// Known are validators whose names the caller knows better than any chain.
	Known []types.ListedValidator
}

// Node is a node's name, and the address of its RPC.
type Node struct{ Name, RPC string }

// Peer is the provider or the linked chain with that id, or nil.
func (n Network) Peer(id string) *ibcclient.Chain {
	for _, chain := range append([]*ibcclient.Chain{n.Provider}, n.Links...) {
		if chain != nil && chain.ID() == id {
			return chain
		}
	}
	return nil
}

// Dial reaches a chain whose id is not known beforehand, by asking its endpoints.
func Dial(ctx context.Context, endpoints ...string) (*ibcclient.Chain, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	addresses := strings.Join(admit.Names(endpoints), ", ")
	chain, err := ibcclient.Dial(addresses, endpoints...)
	if err != nil {
		return nil, fmt.Errorf("%w: write one such as http://localhost:26657", err)
	}
	id, err := ibcclient.Call(ctx, chain, func(ctx context.Context, rpc *rpchttp.HTTP) (string, error) {
		status, err := rpc.Status(ctx)
		if err != nil {
			return "", err
		}
		return status.NodeInfo.Network, nil
	})
	if err != nil {
		return nil, fmt.Errorf("no CometBFT RPC answers at %s (%s): check that the node is up, and that this is its RPC port, usually 26657, and not gRPC or REST",
			addresses, Brief(err))
	}
	return ibcclient.Dial(id, endpoints...)
}

// Garbled is for an answer in which an amount or a coin is missing or impossible. The SDK's arithmetic would panic on it.
func Garbled(what string) error { return fmt.Errorf("the endpoint's answer garbles %s", what) }

// Brief is an error's text on one short line, without the layers around a failure to connect.
func Brief(err error) string {
	const longest = 160
	text := []rune(overview.Plain(err.Error()))
	if _, cause, found := strings.Cut(string(text), "dial tcp"); found {
		text = []rune("dial tcp" + cause)
	}
	if len(text) > longest {
		return string(text[:longest]) + "…"
	}
	return string(text)
}
