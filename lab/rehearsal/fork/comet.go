package fork

import (
	"bytes"
	"errors"
	"path/filepath"

	cometdb "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/crypto/merkle"
	sm "github.com/cometbft/cometbft/state"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
)

// Found gives the home of one of a fork's first nodes the state at dir, and CometBFT's own from the genesis file.
// CometBFT saves that only after InitChain, which it does not call on an application that has a state.
func Found(dir, home string, genesis []byte) error {
	if err := Clone(dir, home); err != nil {
		return err
	}
	file, err := genutiltypes.AppGenesisFromReader(bytes.NewReader(genesis))
	if err != nil {
		return err
	}
	document, err := file.ToGenesisDoc()
	if err != nil {
		return err
	}
	state, err := sm.MakeGenesisState(document)
	if err != nil {
		return err
	}
	state.LastResultsHash, state.Version.Consensus.App = merkle.HashFromByteSlices(nil), state.ConsensusParams.Version.App
	db, err := cometdb.NewGoLevelDB("state", filepath.Join(home, "data"))
	if err != nil {
		return err
	}
	return errors.Join(sm.NewStore(db, sm.StoreOptions{}).Save(state), db.Close())
}
