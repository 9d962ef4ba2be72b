package pool

import (
	"errors"
	"math/rand/v2"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

const (
	trustedAfter = 200
	sampleOneIn  = 16
)

// trust is how many of a listed peer's transactions in a row have passed a full check.
//
// The node that takes a payment from a client checks it in full. Others always check its signature,
// so that nobody can take an account's place. But they check that it can pay its fee only in a sample,
// for as long as they find that it always can. So a peer that lies gets about sampleOneIn worthless
// payments in for every trustedAfter good ones. A stranger's are all checked in full.
type trust int

func (t trust) depth() depth {
	if t >= trustedAfter && rand.N(sampleOneIn) != 0 {
		return signatures
	}
	return inFull
}

func (t *trust) learn(checked depth, err error) {
	switch {
	case err == nil && checked == inFull:
		*t = min(*t+1, trustedAfter)
	case isFault(err):
		*t = 0
	}
}

// isFault is false of what honest peers send, by being a little ahead or behind, or by carrying rival relayers.
func isFault(err error) bool {
	return errors.As(err, &Invalid{}) && !errors.Is(err, sdkerrors.ErrWrongSequence) && !errors.Is(err, channeltypes.ErrRedundantTx) &&
		!errors.Is(err, errRefusedLately)
}
