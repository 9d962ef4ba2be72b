package signer

import (
	"bytes"
	"fmt"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// repeat gives a vote the time of the key's last one, and fails unless the two are then the same. A signer with no memory may be asked for that.
// It is worth asking: a crash can leave a precommit in the sign state alone, which has no room for its extension.
func repeat(last proof, chainID string, vote *cmtproto.Vote) error {
	if signed := last.vote(nil); signed != nil {
		vote.Timestamp = signed.Timestamp
	}
	if !bytes.Equal(types.VoteSignBytes(chainID, vote), last.SignBytes) {
		return fmt.Errorf("%w: %w", errWithheld, errPassed)
	}
	return nil
}
