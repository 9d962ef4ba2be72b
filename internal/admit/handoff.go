package admit

import (
	"bytes"
	"errors"

	cmttypes "github.com/cometbft/cometbft/types"
)

// HandoffRoute is where a node of ours gives a [Handoff] by its hash. Its height names another block once a chain has begun its heights again.
const HandoffRoute = "changeover_handoff"

// A Handoff is the last header that an old set signed, with its commit and both sets.
type Handoff struct {
	SignedHeader cmttypes.SignedHeader  `json:"signed_header"`
	Old          *cmttypes.ValidatorSet `json:"validator_set"`
	New          *cmttypes.ValidatorSet `json:"next_validator_set"`
}

func handoff(h *Handoff) (err error) {
	defer Recover(&err)
	if err := errors.Join(SignedHeader(&h.SignedHeader), h.Old.ValidateBasic(), h.New.ValidateBasic()); err != nil {
		return err
	}
	if !bytes.Equal(h.Old.Hash(), h.SignedHeader.ValidatorsHash) || !bytes.Equal(h.New.Hash(), h.SignedHeader.NextValidatorsHash) {
		return errors.New("its sets are not those that its header names")
	}
	return h.SignedHeader.ValidateBasic(h.SignedHeader.ChainID)
}
