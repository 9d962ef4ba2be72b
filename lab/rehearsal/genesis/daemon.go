package genesis

import (
	"encoding/json"
	"fmt"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/lab/rehearsal/scenario"
)

// daemonsChain is the genesis of a team's own chain. It changes no more of the daemon's default than a run depends on.
func (b Builder) daemonsChain(d *scenario.Daemon, defaults []byte) ([]byte, error) {
	if d.Fork != nil {
		return b.forkedChain(d)
	}
	founding, err := b.Founding(b.Layout.Chain)
	if err != nil {
		return nil, err
	}
	people, err := founding.accountsAndStake(d.FirstUser)
	if err != nil {
		return nil, err
	}
	changes := []settings{people, founding.Rules.ofStaking(), founding.Rules.ofGovernance()}
	if b.Scenario.Chain.Inflation > 0 {
		changes = append(changes, b.inflation())
	}
	appState, err := edit(defaults, changes...)
	if err != nil {
		return nil, fmt.Errorf("the daemon's genesis: %w", err)
	}
	return json.Marshal(b.file(b.Layout.Chain, appState, founding.Rules.Apply(d.Consensus)))
}

// forkedChain names a finished state by its hash, and has none of its own. CometBFT then asks the application for no validators.
func (b Builder) forkedChain(d *scenario.Daemon) ([]byte, error) {
	file := b.file(b.Layout.Chain, []byte("{}"), d.Consensus)
	file.AppHash = d.Fork.AppHash
	for _, node := range b.Layout.Chain.Founders() {
		key := ed25519.PubKey(node.ConsensusKey().PubKey().Bytes())
		file.Consensus.Validators = append(file.Consensus.Validators, cmttypes.GenesisValidator{Address: key.Address(), PubKey: key, Power: node.GenesisPower, Name: node.Name})
	}
	return json.MarshalIndent(file, "", " ")
}
