package lostset

import (
	"net/url"
	"slices"

	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/internal/ibcclient"
)

// A link is a client on another chain, by which that chain may have accepted the old one's packets.
type link struct {
	// chain is empty if our client is of a type that does not say which it follows.
	chain, ours, theirs string
}

// where is its chain, or else our client of that chain. It is safe in a command, whatever a stranger has called the chain.
func (l link) where() string {
	if l.chain == "" {
		return url.QueryEscape(l.ours)
	}
	return url.QueryEscape(l.chain)
}

// name is what --skip-link takes.
func (l link) name() string { return l.where() + "/" + url.QueryEscape(l.theirs) }

func (l link) isAmong(names []string) bool {
	return slices.Contains(names, l.name()) || slices.Contains(names, l.where())
}

// exportedIBC is what is read of ibc-go's state.
type exportedIBC struct {
	Client struct {
		Clients []struct {
			ID    string `json:"client_id"`
			State struct {
				ChainID string `json:"chain_id"`
			} `json:"client_state"`
		}
		Metadata []struct {
			ID      string                        `json:"client_id"`
			Entries []struct{ Key, Value []byte } `json:"client_metadata"`
		} `json:"clients_metadata"`
	} `json:"client_genesis"`
	Connection struct {
		Connections []struct {
			ID, State    string
			Client       string `json:"client_id"`
			Counterparty struct {
				Client string `json:"client_id"`
			}
		}
	} `json:"connection_genesis"`
	Channel struct {
		packetHashes
		Channels []struct {
			exportedEnd
			Counterparty exportedEnd
			Hops         []string `json:"connection_hops"`
		}
	} `json:"channel_genesis"`
	V2 packetHashes `json:"channel_v2_genesis"`

	// links are the other ends of the open connections, and of the clients that have named a counterparty for IBC v2, which are the pairs.
	links, pairs []link
	connections  map[string]link
}

type packetHashes struct {
	Commitments, Acknowledgements []struct {
		exportedEnd
		Sequence uint64 `json:",string"`
		Data     []byte
	}
}

// exportedEnd has a port and a channel, or a client.
type exportedEnd struct {
	Port    string `json:"port_id"`
	Channel string `json:"channel_id"`
	Client  string `json:"client_id"`
}

func (e exportedEnd) end() ibcclient.ChannelEnd {
	return ibcclient.ChannelEnd{Port: e.Port, ID: e.Channel + e.Client}
}

func (g *Genesis) ibc() (*exportedIBC, error) {
	ibc := &exportedIBC{connections: map[string]link{}}
	if g.state["ibc"] == nil {
		return ibc, nil
	}
	if err := g.state.get("ibc", ibc); err != nil {
		return nil, err
	}
	chains, seen := map[string]string{}, map[string]bool{}
	for _, client := range ibc.Client.Clients {
		chains[client.ID] = client.State.ChainID
	}
	add := func(ours, theirs string) link {
		l := link{chains[ours], ours, theirs}
		if !seen[l.name()] {
			ibc.links, seen[l.name()] = append(ibc.links, l), true
		}
		return l
	}
	for _, connection := range ibc.Connection.Connections {
		if connection.State == "STATE_OPEN" && connection.Client != exported.LocalhostClientID {
			ibc.connections[connection.ID] = add(connection.Client, connection.Counterparty.Client)
		}
	}
	// Not from counterparty_infos, which must leave out two clients that have the same id.
	for _, client := range ibc.Client.Metadata {
		for _, entry := range client.Entries {
			var info clientv2.CounterpartyInfo
			if string(entry.Key) != clientv2.KeyCounterparty {
				continue
			} else if err := info.Unmarshal(entry.Value); err != nil {
				return nil, err
			}
			ibc.pairs = append(ibc.pairs, add(client.ID, info.ClientId))
		}
	}
	return ibc, nil
}
