package mempool

import (
	"testing"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/tip"
)

func TestWhatAnApplicationsOwnCheckMayHaveKeptIsNotDenied(t *testing.T) {
	front := &Front{Config: Config{Tip: tip.New(1), OwnCheck: true}}
	ahead := Refusal{&abci.ResponseCheckTx{Codespace: errorsmod.UndefinedCodespace, Code: 1, Log: "tx nonce is higher than account nonce"}}
	err := front.notKept(ahead)
	require.NotErrorIs(t, err, errNotKept)
	require.ErrorContains(t, err, "may still take effect: "+ahead.Log) // which the EVM's server looks for

	require.ErrorIs(t, front.notKept(Refusal{&abci.ResponseCheckTx{Codespace: "sdk", Code: 13}}), errNotKept)
}
