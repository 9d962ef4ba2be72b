package vouch

import (
	"crypto/sha256"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/envelope"
)

// An execution is what the node made of a block.
type execution struct {
	height      int64
	block       []byte // its hash
	appHash     []byte
	resultsHash func() []byte
	validators  []abci.ValidatorUpdate
	params      *cmtproto.ConsensusParams
}

// signed names the block in its text, since a validator may sign for a proposal that is not then decided.
func (e *execution) signed(text []byte) []byte {
	return fmt.Appendf(slices.Clip(text), "block hash %X\n", e.block)
}

// text is what the block came to. before is the block's own parameters. A block that changes neither those nor
// the validators has no lines for them, as in the notes that 0.2.0 left. The order of updates is no part of consensus.
func (e *execution) text(chainID string, before cmttypes.ConsensusParams) []byte {
	text := envelope.Outcome.Textf(chainID, "block %d\napp hash %X\nresults %X\n", e.height, e.appHash, e.resultsHash())
	var updates []string
	for _, update := range e.validators {
		encoded, _ := update.Marshal() // it cannot fail
		updates = append(updates, string(encoded))
	}
	if slices.Sort(updates); len(updates) > 0 {
		text = fmt.Appendf(text, "validators %X\n", sha256.Sum256(fmt.Appendf(nil, "%X", updates)))
	}
	if after := new(before.Update(e.params)).ToProto(); !after.Equal(before.ToProto()) {
		encoded, _ := after.Marshal()
		text = fmt.Appendf(text, "parameters %X\n", sha256.Sum256(encoded))
	}
	return text
}
