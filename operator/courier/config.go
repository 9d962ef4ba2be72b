package courier

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"github.com/pelletier/go-toml/v2"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/textfile"
)

// Config is a courier's whole configuration. docs/reference/courier.toml is a commented example.
type Config struct {
	KeyFile    string `toml:"key_file,omitempty"    comment:"Holds a mnemonic, or a secp256k1 key in hex. It pays on every chain that names no key of its own."`
	StatusAddr string `toml:"status_addr,omitempty" comment:"host:port on which /status and /metrics are served."`

	Rescue       *bool    `toml:"rescue,omitempty" comment:"Carry the packets that relayers leave waiting. On by default."`
	RescueAfter  Duration `toml:"rescue_after,omitempty" comment:"How long to leave them to relayers, counting a block as a second at most. By default, 5s."`
	SpendingFile string   `toml:"spending_file,omitempty" comment:"Holds the last day's spending. By default it is beside this file."`

	Listings []string `toml:"listings,omitempty" comment:"Where the validators of a followed provider publish their listings: folders, files or https URLs."`

	Chain    ChainConfig   `toml:"chain"          comment:"The chain that changes hands."`
	Provider ChainConfig   `toml:"provider,omitempty"  comment:"The provider. Leave it out if the new set comes from elsewhere."`
	Links    []ChainConfig `toml:"link,omitempty" comment:"A linked chain. With none, the courier serves the provider alone."`
}

// ChainConfig says how to reach one chain, and how to pay on it.
type ChainConfig struct {
	ID       string   `toml:"id,omitempty"`
	RPC      []string `toml:"rpc,omitempty"       comment:"Tried in turn; none is trusted."`
	GasPrice string   `toml:"gas_price,omitempty"`
	Prefix   string   `toml:"prefix,omitempty"    comment:"Of bech32 account addresses."`
	KeyFile  string   `toml:"key_file,omitempty"`
	KeyType  string   `toml:"key_type,omitempty"  comment:"For Ethereum-style keys: cosmos-evm, ethermint or injective."`
	Clients  []string `toml:"clients,omitempty"   comment:"The light clients to keep here. changeover courier name-clients writes them."`
	Refresh  Duration `toml:"refresh,omitempty"   comment:"Update a client once it is this old. By default, at half its trusting period."`
	DailyGas uint64   `toml:"daily_gas,omitempty" comment:"The most gas to buy here for one link's packets in 24 hours. By default, 2,000 million."`

	Trust Checkpoint `toml:"trust,omitempty" comment:"HEIGHT:HASH of a block, from which the account's balance is proven if endpoints differ."`

	Registry    string `toml:"registry,omitempty"     comment:"A chain-registry chain.json, which fills in what is not set here."`
	RegistryIBC string `toml:"registry_ibc,omitempty" comment:"A chain-registry _IBC file, which names the client to keep."`

	registryName string
}

// Duration is written in TOML as a string, such as "36h".
type Duration time.Duration

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// LoadConfig reads a TOML file and the chain-registry files that it names.
// Relative paths are taken from the file's own folder.
func LoadConfig(path string) (Config, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return Config{}, err
	}
	return parseConfig(path, text)
}

// looksLikeKey matches a key in hex or a mnemonic, which an error about a missing file would quote.
var looksLikeKey = regexp.MustCompile(`^\s*((0x)?[[:xdigit:]]{64}|([a-z]+\s+){11,}[a-z]+)\s*$`)

func parseConfig(path string, text []byte) (cfg Config, _ error) {
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&cfg); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, explainTOML(text, err))
	}
	cfg.SpendingFile = cmp.Or(cfg.SpendingFile, strings.TrimSuffix(filepath.Base(path), ".toml")+".spending.json")
	anchorPaths(filepath.Dir(path), &cfg.SpendingFile)
	for i, place := range cfg.Listings {
		if !strings.Contains(place, "://") {
			anchorPaths(filepath.Dir(path), &cfg.Listings[i])
		}
	}
	for _, chain := range cfg.chains() {
		if chain.KeyFile == "" {
			chain.KeyFile = cfg.KeyFile
		}
		if looksLikeKey.MatchString(chain.KeyFile) {
			return Config{}, fmt.Errorf("%s: key_file must be the path of a file that holds the key, and not the key itself", path)
		}
		anchorPaths(filepath.Dir(path), &chain.KeyFile, &chain.Registry, &chain.RegistryIBC)
		if err := chain.readRegistry(); err != nil {
			return Config{}, fmt.Errorf("%s: %w", path, err)
		}
		if chain.Prefix == "" {
			chain.Prefix = sdk.Bech32MainPrefix
		}
	}
	if err := cfg.validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return cfg, nil
}

// Save writes the configuration as commented TOML, which LoadConfig reads back.
func (c Config) Save(path string) error {
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

func (c *Config) rescues() bool { return c.Rescue == nil || *c.Rescue }

func (c *Config) hasProvider() bool {
	return c.Provider.ID != "" || c.Provider.Registry != "" || len(c.Provider.RPC) > 0
}

func (c *Config) chains() []*ChainConfig {
	chains := []*ChainConfig{&c.Chain}
	if c.hasProvider() {
		chains = append(chains, &c.Provider)
	}
	for i := range c.Links {
		chains = append(chains, &c.Links[i])
	}
	return chains
}

// ErrUnnamed is why no courier starts with a configuration that names no client on some chain. Anyone can create a
// client and open a connection on it, so nothing on a chain says which of them matter.
var ErrUnnamed = errors.New("no clients are named")

// CheckNamed fails with [ErrUnnamed] unless every chain's clients are.
func (c Config) CheckNamed() error {
	var unnamed []string
	for _, chain := range c.chains() {
		if len(chain.Clients) == 0 {
			unnamed = append(unnamed, chain.ID)
		}
	}
	if len(unnamed) > 0 {
		return fmt.Errorf("%w on %s", ErrUnnamed, strings.Join(unnamed, ", "))
	}
	return nil
}

// NamedClients gives the clients that a courier keeps, by the id of the chain that they are on.
func (c Config) NamedClients() map[string][]string {
	named := map[string][]string{}
	for _, chain := range c.chains() {
		named[chain.ID] = chain.Clients
	}
	return named
}

func (c *Config) validate() error {
	if c.RescueAfter != 0 && c.RescueAfter < Duration(time.Second) {
		return errors.New(`rescue_after must be a second or more, as in "5s"`)
	}
	if len(c.Listings) > 0 && !c.hasProvider() {
		return errors.New("listings are proven from the chain that is followed: name it as the [provider]")
	}
	var seen []string
	for _, chain := range c.chains() {
		if err := chain.validate(); err != nil {
			return fmt.Errorf("chain %q: %w", chain.ID, err)
		}
		if slices.Contains(seen, chain.ID) {
			return fmt.Errorf("chain %q is named twice", chain.ID)
		}
		seen = append(seen, chain.ID)
	}
	if len(seen) == 1 {
		return errors.New("nothing to do: name a [provider], a [[link]], or both")
	}
	return nil
}

func (c *ChainConfig) validate() error {
	switch {
	case c.ID == "":
		return errors.New("id is missing")
	case len(c.RPC) == 0:
		return errors.New("rpc is missing")
	case c.KeyFile == "":
		return errors.New("key_file is missing")
	case c.Refresh != 0 && c.Refresh < Duration(time.Second):
		return errors.New(`refresh must be a second or more, as in "36h"`)
	case c.DailyGas != 0 && c.DailyGas < leastDailyGas:
		return fmt.Errorf("daily_gas must be %d or more; to carry no packets, set rescue = false", leastDailyGas)
	}
	for i, address := range c.RPC {
		if _, err := admit.Dial(address); err != nil {
			return fmt.Errorf("rpc: address %d: %w", i+1, err)
		} else if u, err := url.Parse(strings.TrimSpace(address)); err != nil || u.Host == "" {
			return fmt.Errorf("rpc: address %d is not a URL such as http://host:26657", i+1)
		}
	}
	if _, _, err := c.Trust.parse(); c.Trust != "" && err != nil {
		return fmt.Errorf("trust: %w", err)
	}
	for i, id := range c.Clients {
		if !clienttypes.IsValidClientID(id) {
			return fmt.Errorf("clients: entry %d is not a client's id such as 07-tendermint-0", i+1)
		}
	}
	if _, err := ibcclient.ParseGasPrice(c.GasPrice); err != nil {
		return fmt.Errorf("gas_price: %w", err)
	}
	return c.checkKeyType()
}

func anchorPaths(dir string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
}
