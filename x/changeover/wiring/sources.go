package wiring

import (
	"errors"
	"fmt"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/module/wired"
	"example.org/changeover/x/changeover/internal/source/module"
	"example.org/changeover/x/changeover/types"
)

// Extension is a kind of source that an application adds. See sources.md.
type Extension interface {
	// Stores names those that it needs, which are mounted, and put in Config.Keys, before Install is called.
	Stores() []string
	// Check refuses an application that is not ready for it.
	Check(cfg Config) error
	// Install adds any modules, by [Changeover.Add], and makes its terms known to the codec.
	Install(cfg Config, c *Changeover) types.SourceKind
}

// ModuleSource makes a source of a module that returns validator updates, with no change to that module.
type ModuleSource struct {
	// Name is the module's.
	Name string
	// Current is the set that all its updates so far add up to. It may read only the chain's state.
	Current func(sdk.Context) ([]abci.ValidatorUpdate, error)
	// Identities, if set, names its validators for explorers, and any that it has removed in this block. It too may read only the chain's state.
	Identities func(sdk.Context) (types.Identities, error)
	// Liability is how long its validators answer for what they sign: the unbonding period of this chain's light clients.
	Liability func(sdk.Context) (time.Duration, error)
	// Voters names the modules whose BeginBlock pays or punishes its validators, perhaps itself.
	// They keep their turns, but see only the votes and the evidence of its time in power.
	Voters []string
	// LeavesFees says that none of those takes the fees, which then go to the stakers, or else to Config.Treasury.
	LeavesFees bool
	// Retire, if set, is for an incumbent that cannot come back. It ends each block that another source signs, and the module has no more turns.
	// If it fails, it is undone, and the block goes on.
	Retire func(sdk.Context) error
}

// Stores is empty: the module has its own already.
func (*ModuleSource) Stores() []string { return nil }

// Check refuses a source whose modules the application lacks.
func (m *ModuleSource) Check(cfg Config) error {
	switch {
	case m.Current == nil || m.Liability == nil:
		return fmt.Errorf("the source %q lacks Current or Liability: set both", m.Name)
	case m.Retire != nil && m != cfg.Incumbent:
		return fmt.Errorf("the source %q has Retire, and so would never run: make it Config.Incumbent, or leave Retire out", m.Name)
	}
	for _, name := range append([]string{m.Name}, m.Voters...) {
		if cfg.Modules.Modules[name] == nil {
			return fmt.Errorf("the source %q names the module %q, which the application lacks", m.Name, name)
		}
	}
	return nil
}

// Install leaves the module's turns to Load.
func (m *ModuleSource) Install(cfg Config, c *Changeover) types.SourceKind {
	source := &module.Source{Name: m.Name, Current: m.Current, Names: m.Identities, Retire: m.Retire, Slashing: cfg.Slashing, InPower: c.keeper.TermsInPower}
	if m.LeavesFees {
		source.PayRest = c.payRest
	}
	c.modules = append(c.modules, installedModule{m, source})
	return source
}

type installedModule struct {
	*ModuleSource
	source *module.Source
}

func (c *Changeover) showSources(parts *wired.Parts) {
	parts.Staked, parts.Currents = c.ownStaking != nil, map[string]func(sdk.Context) ([]abci.ValidatorUpdate, error){}
	for _, m := range c.modules {
		parts.Currents[m.Name] = m.Current
	}
	if c.cfg.Incumbent != nil {
		parts.Incumbent = c.cfg.Incumbent.Name
	}
}

func (cfg Config) extensions() []Extension {
	var all []Extension
	if cfg.Provider != nil {
		all = append(all, cfg.Provider)
	}
	if cfg.Incumbent != nil {
		all = append(all, cfg.Incumbent)
	}
	return append(all, cfg.Sources...)
}

func (cfg Config) checkExtensions() error {
	if slices.Contains(cfg.Sources, nil) {
		return errors.New("Config.Sources has a nil in it: leave that out")
	}
	for _, extension := range cfg.extensions() {
		if err := extension.Check(cfg); err != nil {
			return err
		}
	}
	return nil
}

// unbondingTime is the longest for which any of the chain's own modules holds its validators liable.
func (c *Changeover) unbondingTime(ctx sdk.Context) (longest time.Duration, err error) {
	if c.cfg.Staking != nil {
		longest, err = c.cfg.Staking.UnbondingTime(ctx)
	}
	for _, m := range c.modules {
		liability, failure := m.Liability(ctx)
		longest, err = max(longest, liability), errors.Join(err, failure)
	}
	return longest, err
}
