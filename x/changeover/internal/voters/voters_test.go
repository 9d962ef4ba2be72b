package voters_test

import (
	"context"
	"errors"
	"testing"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/testutil"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/internal/voters"
)

// forgetful has one validator, which it deletes at its first offence.
type forgetful struct{ store storetypes.StoreKey }

func (forgetful) IsAppModule()        {}
func (forgetful) IsOnePerModuleType() {}

func (f forgetful) BeginBlock(goCtx context.Context) error {
	ctx, gone := sdk.UnwrapSDKContext(goCtx), []byte("gone")
	for range ctx.CometInfo().GetEvidence().Len() {
		if ctx.KVStore(f.store).Has(gone) {
			return errors.New("no such validator")
		}
		ctx.KVStore(f.store).Set(gone, gone)
	}
	return nil
}

func TestASecondOffenceInABlockDoesNotFailIt(t *testing.T) {
	key := storetypes.NewKVStoreKey("forgetful")
	ctx := voters.Begin(testutil.DefaultContext(key, storetypes.NewTransientStoreKey("transient")))
	voter := voters.Voter{HasBeginBlocker: forgetful{key}, Name: key.Name()}
	require.NoError(t, voter.ShowEvidence(voters.WithEvidence(ctx, nil)))
	refusal := voter.ShowEvidence(voters.WithEvidence(ctx, nil))
	require.NoError(t, voter.BeginBlock(ctx))
	require.Error(t, refusal)
}
