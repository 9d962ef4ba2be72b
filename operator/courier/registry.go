package courier

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"example.org/changeover/internal/textfile"
)

// registryChain is the part of a chain-registry chain.json that a courier uses.
type registryChain struct {
	Name   string `json:"chain_name"`
	ID     string `json:"chain_id"`
	Prefix string `json:"bech32_prefix"`
	Fees   struct {
		Tokens []struct {
			Denom   string  `json:"denom"`
			Minimum float64 `json:"fixed_min_gas_price"`
			Low     float64 `json:"low_gas_price"`
			Average float64 `json:"average_gas_price"`
		} `json:"fee_tokens"`
	} `json:"fees"`
	APIs struct {
		RPC []struct {
			Address string `json:"address"`
		} `json:"rpc"`
	} `json:"apis"`
}

// registryLink is the part of a chain-registry _IBC file that a courier uses.
type registryLink struct {
	First  registryEnd `json:"chain_1"`
	Second registryEnd `json:"chain_2"`
}

type registryEnd struct {
	Name     string `json:"chain_name"`
	ID       string `json:"chain_id"`
	ClientID string `json:"client_id"`
}

// readRegistry fills in whatever the operator left unset from the registry files named.
func (c *ChainConfig) readRegistry() error {
	if c.Registry != "" {
		var chain registryChain
		if err := readJSON(c.Registry, &chain); err != nil {
			return err
		}
		if c.ID != "" && c.ID != chain.ID {
			return fmt.Errorf("%s describes %q, not %q", c.Registry, chain.ID, c.ID)
		}
		c.adoptChain(chain)
	}
	if c.RegistryIBC != "" {
		var link registryLink
		if err := readJSON(c.RegistryIBC, &link); err != nil {
			return err
		}
		return c.adoptClient(link)
	}
	return nil
}

func (c *ChainConfig) adoptChain(chain registryChain) {
	c.registryName = chain.Name
	c.ID = chain.ID
	c.Prefix = cmp.Or(c.Prefix, chain.Prefix)
	// The operator's own endpoints come first; the public ones stand in when those fail.
	for _, rpc := range chain.APIs.RPC {
		if !slices.Contains(c.RPC, rpc.Address) {
			c.RPC = append(c.RPC, rpc.Address)
		}
	}
	if c.GasPrice == "" && len(chain.Fees.Tokens) > 0 {
		token := chain.Fees.Tokens[0]
		price := max(token.Average, token.Low, token.Minimum)
		c.GasPrice = strconv.FormatFloat(price, 'f', -1, 64) + token.Denom
	}
}

func (c *ChainConfig) adoptClient(link registryLink) error {
	for _, end := range []registryEnd{link.First, link.Second} {
		here := (end.ID != "" && end.ID == c.ID) || (end.Name != "" && end.Name == c.registryName)
		if here && end.ClientID != "" {
			if !slices.Contains(c.Clients, end.ClientID) {
				c.Clients = append(c.Clients, end.ClientID)
			}
			return nil
		}
	}
	return fmt.Errorf("%s names no client on %q", c.RegistryIBC, c.ID)
}

func readJSON(path string, into any) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
