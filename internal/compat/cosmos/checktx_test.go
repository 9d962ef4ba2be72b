package cosmos

import (
	"testing"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"
)

type (
	embedding   struct{ *baseapp.BaseApp }
	byPointer   struct{ *baseapp.BaseApp }
	byValue     struct{ *baseapp.BaseApp }
	passingOn   struct{ *baseapp.BaseApp }
	withinPlain struct{ *embedding }
	withinOwn   struct{ *byPointer }
	behindAny   struct{ servertypes.ABCI }
)

func (*byPointer) CheckTx(*abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	return &abci.ResponseCheckTx{}, nil
}

func (byValue) CheckTx(*abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	return &abci.ResponseCheckTx{}, nil
}

func (p *passingOn) CheckTx(req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	return p.BaseApp.CheckTx(req)
}

func TestAnApplicationsOwnCheckTxIsFoundHoweverItIsEmbedded(t *testing.T) {
	base := baseapp.NewBaseApp("", log.NewNopLogger(), dbm.NewMemDB(), nil)
	for _, app := range []servertypes.ABCI{base, embedding{base}, &embedding{base}, &withinPlain{&embedding{base}}, behindAny{&embedding{base}}} {
		require.False(t, OverridesCheckTx(app), "%T", app)
	}
	for _, app := range []servertypes.ABCI{&byPointer{base}, byValue{base}, &byValue{base}, &passingOn{base}, &withinOwn{&byPointer{base}}, behindAny{byValue{base}}} {
		require.True(t, OverridesCheckTx(app), "%T", app)
	}
}

func TestBaseAppStillKeepsItsPrepareCheckStater(t *testing.T) {
	base := baseapp.NewBaseApp("", log.NewNopLogger(), dbm.NewMemDB(), nil)
	require.False(t, PreparesCheckState(base))
	base.SetPrepareCheckStater(func(sdk.Context) {})
	require.True(t, PreparesCheckState(base))
}

func TestBaseAppStillKeepsItsDecoder(t *testing.T) {
	own := func([]byte) (sdk.Tx, error) { return nil, nil }
	base := baseapp.NewBaseApp("", log.NewNopLogger(), dbm.NewMemDB(), own)
	require.True(t, DecodesAs(base, own))
	base.SetTxDecoder(func(tx []byte) (sdk.Tx, error) { return own(tx[1:]) })
	require.False(t, DecodesAs(base, own))
}
