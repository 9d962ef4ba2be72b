package types_test

import (
	"errors"
	"testing"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/assert"

	"example.org/changeover/x/changeover/types"
)

func TestAUsedSequenceIsKnownWithOrWithoutTrace(t *testing.T) {
	mark := types.MarkSequenceUsed(sdkerrors.ErrUnauthorized).Error()
	for _, trace := range []bool{false, true} {
		used := func(err error) bool {
			return types.UsedSequence(sdkerrors.ResponseExecTxResultWithEvents(err, 0, 0, nil, trace))
		}
		for _, err := range []error{sdkerrors.ErrInsufficientFunds, errors.New("plain"), sdkerrors.ErrInvalidRequest.Wrapf("a memo\n\tof.go:1\n%s", mark)} {
			assert.True(t, used(types.MarkSequenceUsed(err)), "%q, trace %t", err, trace)
			assert.False(t, used(err), "%q, trace %t", err, trace)
		}
	}
}
