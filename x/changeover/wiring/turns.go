package wiring

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"cosmossdk.io/core/appmodule"
	"cosmossdk.io/x/evidence"
	evidencetypes "cosmossdk.io/x/evidence/types"
	"github.com/cosmos/cosmos-sdk/x/distribution"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/x/changeover/internal/source/staking"
	"example.org/changeover/x/changeover/internal/voters"
	"example.org/changeover/x/changeover/types"
)

// stockVoters begin each block by paying or punishing signers. They take every signer to be in staking, and fail the block on one that is not.
var stockVoters = map[string]reflect.Type{
	distrtypes.ModuleName:    reflect.TypeFor[distribution.AppModule](),
	slashingtypes.ModuleName: reflect.TypeFor[slashing.AppModule](),
	evidencetypes.ModuleName: reflect.TypeFor[evidence.AppModule](),
}

// findVoters gives each source the modules that keep their turns: those that it names, and for staking, the chain's own versions of the stock ones.
func (c *Changeover) findVoters() error {
	modules := c.cfg.Modules.Modules
	c.voters = map[string]voters.Voter{}
	for _, m := range c.modules {
		for _, name := range m.Voters {
			begins, ok := modules[name].(appmodule.HasBeginBlocker)
			if !ok || !slices.Contains(c.cfg.Modules.OrderBeginBlockers, name) {
				return fmt.Errorf("the BeginBlock of the module %s never runs: keep it in SetOrderBeginBlockers, or take it out of the Voters of %q", name, m.Name)
			}
			if name == evidencetypes.ModuleName && c.ownStaking != nil && slices.Contains(m.Voters, slashingtypes.ModuleName) {
				begins = staking.SharedEvidence{HasBeginBlocker: begins, Source: c.ownStaking, Late: m.source.OutOfPower}
			}
			c.voters[name] = voters.Voter{HasBeginBlocker: begins, Name: name}
			m.source.Voters = append(m.source.Voters, c.voters[name])
		}
	}
	if _, shared := c.voters[slashingtypes.ModuleName]; shared && c.ownStaking != nil {
		c.ownStaking.SharesSlashing = true
	}
	for _, name := range slices.Sorted(maps.Keys(stockVoters)) {
		_, claimed := c.voters[name]
		begins, ok := modules[name].(appmodule.HasBeginBlocker)
		switch found, stock := reflect.TypeOf(begins), stockVoters[name]; {
		case claimed || !ok:
		case c.ownStaking == nil:
			return fmt.Errorf("x/%s would halt the chain on a validator from elsewhere: name it in the Voters of Config.Incumbent", name)
		case found != stock && found != reflect.PointerTo(stock):
			c.voters[name] = voters.Voter{HasBeginBlocker: begins, Name: name}
			c.ownStaking.Wrapped[name] = c.voters[name]
		}
	}
	return nil
}

// takeTurns puts the added modules where they must be, wherever the application has listed them, or if it has not.
// x/changeover calls staking's stock modules itself, and must begin a block before the other voters.
func (c *Changeover) takeTurns() {
	m := c.cfg.Modules
	keepsTurn := func(name string) bool { _, keeps := c.voters[name]; return keeps }
	begin := without(m.OrderBeginBlockers, c.added)
	turn := slices.Index(begin, distrtypes.ModuleName) // what fills the fee collector, or takes its cut, comes before that
	if turn < 0 {
		turn = slices.IndexFunc(begin, keepsTurn)
	}
	if turn < 0 {
		turn = len(begin)
	}
	before := slices.DeleteFunc(slices.Clone(begin[:turn]), keepsTurn)
	begin = slices.Concat(before, []string{types.ModuleName}, without(begin, before))
	m.OrderBeginBlockers = slices.DeleteFunc(begin, func(name string) bool { return stockVoters[name] != nil && !keepsTurn(name) })
	c.enders = append(without(m.OrderEndBlockers, c.added), types.ModuleName)
	m.OrderEndBlockers = []string{types.ModuleName}
	if len(c.voters) > 0 || len(c.modules) > 0 {
		c.beginners, m.OrderBeginBlockers = m.OrderBeginBlockers, []string{types.ModuleName}
	}
	c.comeLastInGenesis()
}
