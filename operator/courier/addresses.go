package courier

import (
	"fmt"

	"example.org/changeover/internal/ibcclient"
)

// Addresses reads a courier's keys, and gives for each chain's id the address with which it signs there.
func (c Config) Addresses() (map[string]string, error) {
	addresses := map[string]string{}
	for _, config := range c.chains() {
		h, err := dial(*config, func(account *ibcclient.Account) ibcclient.Submitter { return account })
		if err != nil {
			return nil, fmt.Errorf("chain %q: %w", config.ID, err)
		}
		addresses[config.ID] = h.sender.Address()
	}
	return addresses, nil
}
