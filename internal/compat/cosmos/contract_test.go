package cosmos_test

import (
	"context"
	"errors"
	"testing"

	"cosmossdk.io/log"
	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec/address"
	"github.com/cosmos/cosmos-sdk/testutil/testdata"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	coreaddress "cosmossdk.io/core/address"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/runtime"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"example.org/changeover/internal/compat/cosmos"
)

var errOwn = errors.New("the application's own")

func newApp() *baseapp.BaseApp {
	app := baseapp.NewBaseApp("test", log.NewNopLogger(), dbm.NewMemDB(), func([]byte) (sdk.Tx, error) { return nil, errOwn })
	registry := testdata.NewTestInterfaceRegistry()
	testdata.RegisterInterfaces(registry)
	app.SetInterfaceRegistry(registry)
	app.MountStores(storetypes.NewKVStoreKey("test"))
	return app
}

func commit(t *testing.T, app *baseapp.BaseApp) {
	_, err := app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: app.LastBlockHeight() + 1})
	require.NoError(t, err)
	_, err = app.Commit()
	require.NoError(t, err)
}

func TestTheHandlersAreThoseThatWereSet(t *testing.T) {
	app := newApp()
	unset, err := cosmos.HandlersOf(app)
	require.NoError(t, err)
	require.Nil(t, unset.CheckTx, "a node tells by this whether an application has a CheckTx of its own")
	require.False(t, unset.ExtendsVotes())

	app.SetExtendVoteHandler(func(sdk.Context, *abci.RequestExtendVote) (*abci.ResponseExtendVote, error) { return nil, errOwn })
	app.SetBeginBlocker(func(sdk.Context) (sdk.BeginBlock, error) { return sdk.BeginBlock{}, errOwn })
	set, err := cosmos.HandlersOf(app)
	require.NoError(t, err)
	require.True(t, set.ExtendsVotes())
	_, err = set.BeginBlock(sdk.Context{})
	require.ErrorIs(t, err, errOwn)
	_, err = set.Decode(nil)
	require.ErrorIs(t, err, errOwn)
}

func TestARouteThatIsReplacedIsTheOneThatRuns(t *testing.T) {
	router := newApp().MsgServiceRouter()
	testdata.RegisterMsgServer(router, testdata.MsgServerImpl{})
	routes, err := cosmos.MsgRoutes(router)
	require.NoError(t, err)
	msg := &testdata.MsgCreateDog{}
	require.Contains(t, routes, sdk.MsgTypeURL(msg))
	routes[sdk.MsgTypeURL(msg)] = func(sdk.Context, sdk.Msg) (*sdk.Result, error) { return nil, errOwn }
	_, err = router.Handler(msg)(sdk.Context{}, msg)
	require.ErrorIs(t, err, errOwn)
}

func TestTheCheckStateIsBaseAppsOwnUntilTheNextCommit(t *testing.T) {
	app := newApp()
	require.NoError(t, app.LoadLatestVersion())
	state, err := cosmos.CheckState(app)
	require.NoError(t, err)
	state.SetContext(state.Context().WithBlockHeight(77))
	require.EqualValues(t, 77, app.GetContextForCheckTx(nil).BlockHeight())
	commit(t, app)
	require.EqualValues(t, 1, app.GetContextForCheckTx(nil).BlockHeight())
}

// services notes what BaseApp would serve by gRPC.
type services map[string]func(context.Context) error

func (s services) RegisterService(service *grpc.ServiceDesc, implementation any) {
	for _, method := range service.Methods {
		s["/"+service.ServiceName+"/"+method.MethodName] = func(ctx context.Context) error {
			_, err := method.Handler(implementation, ctx, func(any) error { return nil }, nil)
			return err
		}
	}
}

func TestAHookSeesEachQueryWithItsContextByABCIAndByGRPC(t *testing.T) {
	const echo = "/testpb.Query/Echo"
	app := newApp()
	testdata.RegisterQueryServer(app.GRPCQueryRouter(), testdata.QueryImpl{})
	require.NoError(t, app.LoadLatestVersion())
	commit(t, app)
	hooked := 0
	require.NoError(t, cosmos.HookQueries(app.GRPCQueryRouter(), func(method string, query sdk.Context, _ func(sdk.Context) error) error {
		require.Equal(t, echo, method)
		require.EqualValues(t, 1, query.BlockHeight())
		hooked++
		return errOwn
	}))
	answer, err := app.Query(t.Context(), &abci.RequestQuery{Path: echo})
	require.NoError(t, err)
	require.Contains(t, answer.Log, errOwn.Error())

	served := services{}
	app.RegisterGRPCServerWithSkipCheckHeader(served, true)
	require.ErrorIs(t, served[echo](metadata.NewIncomingContext(t.Context(), nil)), errOwn)
	require.Equal(t, 2, hooked)
}

type extension struct {
	snapshottypes.ExtensionSnapshotter
}

func (extension) SnapshotName() string       { return "own" }
func (extension) SnapshotFormat() uint32     { return 1 }
func (extension) SupportedFormats() []uint32 { return []uint32{1} }

func TestTheSnapshotExtensionsAreThoseThatWereRegistered(t *testing.T) {
	manager := snapshots.NewManager(nil, snapshottypes.SnapshotOptions{}, nil, nil, log.NewNopLogger())
	require.NoError(t, manager.RegisterExtensions(extension{}))
	extensions, err := cosmos.SnapshotExtensions(manager)
	require.NoError(t, err)
	require.Equal(t, map[string]snapshottypes.ExtensionSnapshotter{"own": extension{}}, extensions)
}

type accounts struct{ banktypes.AccountKeeper }

func (accounts) AddressCodec() coreaddress.Codec { return address.NewBech32Codec("cosmos") }

func TestASendRestrictionIsSeenWheneverItIsAdded(t *testing.T) {
	bank := bankkeeper.NewBaseKeeper(codec.NewProtoCodec(testdata.NewTestInterfaceRegistry()), runtime.NewKVStoreService(storetypes.NewKVStoreKey("bank")),
		accounts{}, nil, sdk.AccAddress("authority").String(), log.NewNopLogger())
	restriction, err := cosmos.SendRestriction(bank)
	require.NoError(t, err)
	require.Nil(t, *restriction)
	bank.AppendSendRestriction(banktypes.NoOpSendRestrictionFn)
	require.NotNil(t, *restriction)
}
