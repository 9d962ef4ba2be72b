package relayer

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"text/template"
	"time"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/wait"
)

// ErrNoHermes says how to get Hermes.
var ErrNoHermes = errors.New("the scenario needs Hermes, which is not in .tools/, beside this program or on the PATH: " +
	"run `make hermes`, which builds it in some minutes with cargo, a C++ compiler and pip, or put your own there (see docs/reference/interop.md)")

// FindHermes looks for the binary in the project's .tools, beside this program, and on the PATH.
func FindHermes() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	bin := filepath.Dir(self)
	for _, candidate := range []string{filepath.Join(bin, "..", ".tools", "hermes"), "./.tools/hermes", filepath.Join(bin, "hermes"), "hermes"} {
		if path, err := exec.LookPath(candidate); err == nil {
			return filepath.Abs(path)
		}
	}
	return "", ErrNoHermes
}

// runHermes runs Hermes until ctx ends. If it stops by itself that is an error, not a restart: a
// relayer that has to be restarted has noticed the handoff.
func (r *relayer) runHermes(ctx context.Context) error {
	config, err := writeHermesHome(r.Config)
	if err != nil {
		return err
	}
	// Hermes gives up for good on a chain that does not answer as it starts.
	for i, link := range r.links {
		answers := func(ctx context.Context) bool {
			_, a := link.A.Chain.Height(ctx)
			_, b := link.B.Chain.Height(ctx)
			return a == nil && b == nil && link.Attach(ctx, r.Links[i].ConnectionID) == nil
		}
		if !waitUntil(ctx, answers) {
			return nil
		}
	}
	running, stop := context.WithCancel(ctx)
	var clearing sync.WaitGroup
	for _, link := range r.links {
		for _, packets := range slices.Concat(findOverlooked(ctx, link.ToA()), findOverlooked(ctx, link.ToB())) {
			clearing.Go(func() { r.clearOverlooked(running, config, link, packets) })
		}
	}
	clearing.Go(func() { r.askToClear(running) })
	err = runAsDependent(r.hermes(running, config, "start"))
	stop()
	clearing.Wait()
	select {
	case <-ctx.Done():
		return nil
	default:
		return errors.Join(errors.New("the Hermes process stopped"), err)
	}
}

func (r *relayer) hermes(ctx context.Context, config string, arguments ...string) *exec.Cmd {
	hermes := exec.CommandContext(ctx, r.Hermes, append([]string{"--config", config}, arguments...)...)
	hermes.Stdout, hermes.Stderr = os.Stdout, os.Stderr
	hermes.Env = append(os.Environ(), "NO_COLOR=1", "RUST_BACKTRACE=0", "TOKIO_WORKER_THREADS=2")
	hermes.WaitDelay = time.Second
	return hermes
}

// hermesClearEvery is how often Hermes is asked to look for packets that it has missed or dropped.
const hermesClearEvery = 4 * time.Second

// askToClear is the timer that docs/reference/interop.md has an operator run. A clearing that is asked for proves at the tip,
// and one by clear_interval at whatever block a channel's worker has reached. See journal/bug-K13-hermes-alone.md.
func (r *relayer) askToClear(ctx context.Context) {
	client := http.Client{Timeout: hermesClearEvery}
	for wait.Sleep(ctx, hermesClearEvery) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+r.REST+"/clear_packets", nil)
		if err != nil {
			return
		}
		if response, err := client.Do(request); err == nil { // it does not answer until it has started
			_ = response.Body.Close()
		}
	}
}

//go:embed hermes.toml.tmpl
var hermesTemplate string

// writeHermesHome writes Hermes's configuration and keys, and returns the path of the former.
func writeHermesHome(cfg Config) (string, error) {
	type chain struct {
		Chain
		Price sdk.DecCoin
	}
	served := []Chain{cfg.Chain}
	for _, link := range cfg.Links {
		served = append(served, link.Chain)
	}
	keys := filepath.Join(cfg.Home, "keys")
	var chains []chain
	for _, c := range served {
		c.Prefix = cmp.Or(c.Prefix, sdk.Bech32MainPrefix)
		price, err := sdk.ParseDecCoin(c.GasPrice)
		if err != nil {
			return "", fmt.Errorf("%s: gas price: %w", c.ID, err)
		}
		chains = append(chains, chain{c, price})
		if err := writeHermesKey(filepath.Join(keys, c.ID, "keyring-test"), c.Prefix, &secp256k1.PrivKey{Key: cfg.Key}); err != nil {
			return "", err
		}
	}
	host, port, err := net.SplitHostPort(cfg.REST)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	err = template.Must(template.New("").Parse(hermesTemplate)).Execute(&text, map[string]any{"Keys": keys, "Chains": chains, "Host": host, "Port": port, "TrustedNode": cfg.TrustedNode})
	if err != nil {
		return "", err
	}
	path := filepath.Join(cfg.Home, "config.toml")
	return path, os.WriteFile(path, []byte(text.String()), 0o600)
}

// writeHermesKey writes what `hermes keys add` would. That command takes only mnemonics.
func writeHermesKey(dir, prefix string, key *secp256k1.PrivKey) error {
	address := key.PubKey().Address()
	data, err := json.Marshal(map[string]any{
		"private_key":  hex.EncodeToString(key.Key),
		"public_key":   hex.EncodeToString(key.PubKey().Bytes()),
		"address":      [20]byte(address),
		"address_type": "Cosmos",
		"account":      sdk.MustBech32ifyAddressBytes(prefix, address),
	})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "relayer.json"), data, 0o600)
}
