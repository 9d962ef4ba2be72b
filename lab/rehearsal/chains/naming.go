package chains

import (
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/operator/courier"
)

// NameClients gives a courier those of each link that it serves, as the operator who opened them would.
func NameClients(config *courier.Config, opened []OpenedLink) {
	served := map[string]*courier.ChainConfig{config.Provider.ID: &config.Provider}
	for i := range config.Links {
		served[config.Links[i].ID] = &config.Links[i]
	}
	for _, link := range opened {
		for _, pair := range []ibcclient.Channel{link.Clients, link.V2} {
			if other := served[link.Counterparty]; other != nil && pair.A.ID != "" {
				config.Chain.Clients, other.Clients = append(config.Chain.Clients, pair.A.ID), append(other.Clients, pair.B.ID)
			}
		}
	}
}
