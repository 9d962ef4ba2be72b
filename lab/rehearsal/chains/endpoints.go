package chains

import (
	"encoding/json"
	"os"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/layout"
)

// EndpointsFile is where in the run's folder the Endpoints are.
const EndpointsFile = "endpoints.json"

// Endpoints is what an outside client needs to join in.
type Endpoints struct {
	Chains []Endpoint `json:"chains"` // the one that changes hands, the hub, and then the linked ones
}

// Endpoint is one chain's public face.
type Endpoint struct {
	ID       string            `json:"id"`
	RPC      string            `json:"rpc"`
	GRPC     string            `json:"grpc"`
	Prefix   string            `json:"prefix"`
	HDPath   string            `json:"hd_path"`
	Denom    string            `json:"denom"`
	FeeDenom string            `json:"fee_denom"`
	GasPrice float64           `json:"gas_price"`
	Mnemonic string            `json:"mnemonic"`
	Channels []EndpointChannel `json:"channels"`
	V2       []EndpointPair    `json:"v2,omitempty"`
	Nodes    []EndpointNode    `json:"nodes"`
}

// EndpointNode is one node's own address, with no gateway in front. A new node answers once it has started.
type EndpointNode struct {
	Name string `json:"name"`
	RPC  string `json:"rpc"`
}

// EndpointChannel is an open channel, seen from one of its ends.
type EndpointChannel struct {
	Port                string `json:"port"`
	Channel             string `json:"channel"`
	Connection          string `json:"connection"`
	Client              string `json:"client"`
	Ordered             bool   `json:"ordered"`
	CounterpartyChain   string `json:"counterparty_chain"`
	CounterpartyPort    string `json:"counterparty_port"`
	CounterpartyChannel string `json:"counterparty_channel"`
}

// EndpointPair is a pair of clients that carries IBC v2 packets, seen from one of them.
type EndpointPair struct {
	Client             string `json:"client"`
	CounterpartyChain  string `json:"counterparty_chain"`
	CounterpartyClient string `json:"counterparty_client"`
}

// WriteEndpoints writes the EndpointsFile. The links must be open.
func (c *Chains) WriteEndpoints() error {
	channels, pairs := c.channelsByChain(), c.pairsByChain()
	var endpoints Endpoints
	for _, chain := range c.Layout.Chains() {
		mnemonic, _, err := c.Layout.Guest(chain)
		if err != nil {
			return err
		}
		endpoints.Chains = append(endpoints.Chains, Endpoint{
			ID:       chain.ID,
			RPC:      "http://" + chain.Gateway.RPC,
			GRPC:     chain.Gateway.GRPC,
			Prefix:   chain.Prefixes.Account,
			HDPath:   chain.HDPath,
			Denom:    chain.Denom,
			FeeDenom: chain.FeeDenom,
			GasPrice: chain.Price,
			Mnemonic: mnemonic,
			Channels: channels[chain.ID],
			V2:       pairs[chain.ID],
			Nodes:    endpointNodes(chain),
		})
	}
	text, err := json.MarshalIndent(endpoints, "", "  ")
	if err != nil {
		return err
	}
	// Clients wait for this file, and must not find half of it.
	path := c.Path(EndpointsFile)
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func endpointNodes(chain layout.Chain) (nodes []EndpointNode) {
	for _, node := range chain.Nodes {
		nodes = append(nodes, EndpointNode{Name: node.Name, RPC: "http://" + node.RPC})
	}
	return nodes
}

func (c *Chains) channelsByChain() map[string][]EndpointChannel {
	channels := map[string][]EndpointChannel{}
	add := func(here, there ibcclient.End, near, far ibcclient.ChannelEnd, ordered bool) {
		channels[here.Chain.ID()] = append(channels[here.Chain.ID()], EndpointChannel{
			Port: near.Port, Channel: near.ID, Connection: here.ConnectionID, Client: here.ClientID, Ordered: ordered,
			CounterpartyChain: there.Chain.ID(), CounterpartyPort: far.Port, CounterpartyChannel: far.ID,
		})
	}
	for _, link := range c.AllLinks() {
		for i, channel := range append([]ibcclient.Channel{link.Transfer}, link.Ordered...) {
			add(link.A, link.B, channel.A, channel.B, i > 0)
			add(link.B, link.A, channel.B, channel.A, i > 0)
		}
	}
	return channels
}

func (c *Chains) pairsByChain() map[string][]EndpointPair {
	pairs := map[string][]EndpointPair{}
	add := func(here, there ibcclient.End) {
		pairs[here.Chain.ID()] = append(pairs[here.Chain.ID()], EndpointPair{here.ClientID, there.Chain.ID(), there.ClientID})
	}
	for _, link := range c.Links {
		if link.V2 != nil {
			add(link.V2.A, link.V2.B)
			add(link.V2.B, link.V2.A)
		}
	}
	return pairs
}
