package daemon

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/dustin/go-humanize"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/lab/rehearsal/fork"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/home"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/operator/served"
	"example.org/changeover/x/changeover/types"
)

// startFromCopy copies the real chain's state, and names the fork and its keys after it.
func (f *fitting) startFromCopy(ctx context.Context) error {
	d, dir := f.s.Daemon, filepath.Join(f.bin.scratch, forkFolder)
	source, err := fork.ReadHome(f.State)
	if err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	f.Say("copying %s of %s: %s", humanize.Bytes(uint64(source.Bytes)), f.State, strings.Join(source.Folders, ", "))
	if err := source.Copy(ctx, dir); err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	state, err := fork.Inspect(dir)
	if err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	if f.Upgrade != "" {
		if err := upgradable(state, f.able, f.Upgrade); err != nil {
			return fmt.Errorf("--upgrade: %s cannot upgrade the data in %s: %w", f.bin.name(), f.State, err)
		}
	} else if err := sameVersion(state, f.able); err != nil {
		return fmt.Errorf("--state: the data in %s is of another version than %s: %w", f.State, f.bin.name(), err)
	}

	// The data may be what an earlier rehearsal left, whose keys came from the same seed.
	salt := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%X/%d", source.ChainID, state.Height, state.AppHash, f.s.Seed))
	d.Fork = &scenario.Fork{Of: source.ChainID, Height: state.Height, Dir: dir, Seed: f.s.Seed, Inherited: state.Inherited}
	d.ChainID, f.s.Seed = fmt.Sprintf("fork%x-1", salt[:4]), int64(binary.BigEndian.Uint64(salt[4:])>>16)
	d.BondDenom, d.FirstUser, d.Consensus, d.ChunkedStore = state.BondDenom, state.NextAccount, state.Consensus, state.Chunked
	d.FirstHeight = state.Height + 2 // the rewriting takes one
	maps.Copy(d.AppConfig, fork.Settings(dir))
	f.feeHints += " " + source.GasPrices
	f.s.GrowState(source.Bytes)

	note(&f.s, "The chain is %s, a fork of %s. Its real validators are jailed, and the scenario's have new stake in their place.", d.ChainID, source.ChainID)
	if state.Changeovers > 0 {
		note(&f.s, "The real chain's changeovers are forgotten (it had %d), so the fork starts on its own staking.", state.Changeovers)
	}
	if len(state.Inherited) > 0 {
		note(&f.s, "No node has the events of the real chain's packets. New ones ask for them for %s, where a real one would for five minutes.", home.ForkPatience)
	}
	if f.Upgrade != "" {
		note(&f.s, "The fork's first block, %d, applies the upgrade %q.", d.FirstHeight, f.Upgrade)
	}
	if state.Upgrade != "" && state.Upgrade != f.Upgrade {
		note(&f.s, "The upgrade %q, which the real chain has scheduled, is called off.", state.Upgrade)
	}
	return nil
}

func sameChain(state fork.State, able rehearsable.Description) error {
	if state.Chunked && !able.ChunkedStore {
		return errors.New("it is in the chunked store, which the daemon was built without")
	}
	if !strings.HasPrefix(state.Operator, able.Prefixes.Validator+"1") {
		return fmt.Errorf("it is another chain's: it has the validator %s, and the daemon's begin with %s1", state.Operator, able.Prefixes.Validator)
	}
	return nil
}

// upgradable leaves it to the trial to show that the daemon has that upgrade, and that it works.
func upgradable(state fork.State, able rehearsable.Description, name string) error {
	switch {
	case !slices.Contains(state.Stores, upgradetypes.StoreKey):
		return errors.New("the chain has no x/upgrade")
	case slices.Contains(state.PastUpgrades, name):
		return fmt.Errorf("the chain has passed %q already: leave --upgrade out", name)
	}
	return sameChain(state, able)
}

// sameVersion compares what the data and the daemon say of themselves. A difference that neither tells of shows in the trial.
func sameVersion(state fork.State, able rehearsable.Description) error {
	if !slices.Contains(state.Stores, types.StoreKey) {
		return errors.New("it is from before the chain adopted changeover. Name the upgrade that adopts it as --upgrade")
	}
	if err := sameChain(state, able); err != nil {
		return err
	}
	var differences []string
	for _, store := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(state.Stores, able.Stores)))) {
		if !slices.Contains(able.Stores, store) {
			differences = append(differences, "only the data has the store "+store)
		} else if !slices.Contains(state.Stores, store) {
			differences = append(differences, "only the daemon has the store "+store)
		}
	}
	for _, module := range slices.Sorted(maps.Keys(able.Modules)) {
		if stored, known := state.Modules[module]; known && stored != able.Modules[module] {
			differences = append(differences, fmt.Sprintf("the module %s is at version %d in the data and %d in the daemon", module, stored, able.Modules[module]))
		}
	}
	if len(differences) > 0 {
		return fmt.Errorf("%s. Give the binary that the node last ran, or name the upgrade between them as --upgrade", strings.Join(differences, "; "))
	}
	return nil
}

// finishFork rewrites the copy itself, now that the trial has shown what its accounts must hold, and keeps it in the run's folder.
func (f *fitting) finishFork(ctx context.Context) error {
	forked, kept := f.s.Daemon.Fork, filepath.Join(f.Out, forkFolder)
	if err := f.rewrite(ctx, f.s, forked.Dir); err != nil {
		return err
	}
	if err := fork.Keep(forked.Dir, kept); err != nil {
		return err
	}
	forked.Dir = kept
	return nil
}

// rewrite puts a scenario's founding into the state at dir, and notes the outcome in its Daemon.
// That takes a process of its own, since the SDK keeps address prefixes in a global.
func (f *fitting) rewrite(ctx context.Context, s scenario.Scenario, dir string) error {
	b := builder(s)
	founding, err := b.Founding(b.Layout.Chain)
	if err != nil {
		return err
	}
	order := filepath.Join(f.bin.scratch, "rewrite.json")
	text, err := json.Marshal(fork.Order{Dir: dir, Founding: founding, Upgrade: f.Upgrade, VoteExtensions: s.Chain.VoteExtensions})
	if err := errors.Join(err, os.WriteFile(order, text, 0o600)); err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, f.Lab, "actor", "fork", order).CombinedOutput(); err != nil {
		return fmt.Errorf("--state: replacing the validators in the copy: %w\n%s", err, served.Gist(output))
	}
	state, err := fork.Inspect(dir)
	s.Daemon.Fork.AppHash, s.Daemon.Consensus = state.AppHash, state.Consensus
	return err
}

// builder is good for keys and stake, which do not depend on the machines.
func builder(s scenario.Scenario) genesis.Builder {
	return genesis.Builder{Scenario: s, Layout: layout.New(s, layout.Host{}), Time: time.Now()}
}
