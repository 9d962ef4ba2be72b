package lostset

import (
	"net/url"
	"slices"

	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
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

// links lists the other ends of the open connections, and of the clients that have named a counterparty for IBC v2.
func (g *Genesis) links() (links []link, _ error) {
	var ibc struct {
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
				ID           string `json:"client_id"`
				State        string
				Counterparty struct {
					ClientID string `json:"client_id"`
				}
			}
		} `json:"connection_genesis"`
	}
	if g.state["ibc"] == nil {
		return nil, nil
	}
	if err := g.state.get("ibc", &ibc); err != nil {
		return nil, err
	}
	chains, seen := map[string]string{}, map[string]bool{}
	for _, client := range ibc.Client.Clients {
		chains[client.ID] = client.State.ChainID
	}
	add := func(ours, theirs string) {
		if l := (link{chains[ours], ours, theirs}); ours != exported.LocalhostClientID && !seen[l.name()] {
			links, seen[l.name()] = append(links, l), true
		}
	}
	for _, connection := range ibc.Connection.Connections {
		if connection.State == "STATE_OPEN" {
			add(connection.ID, connection.Counterparty.ClientID)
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
			add(client.ID, info.ClientId)
		}
	}
	return links, nil
}
