package cosmos

import (
	"errors"
	"reflect"
	"runtime"
	"strings"

	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"example.org/changeover/internal/compat/internal/private"
)

// Handlers are those of BaseApp for which it has setters and no getters.
type Handlers struct {
	Decode     sdk.TxDecoder
	Post       sdk.PostHandler
	CheckTx    sdk.CheckTxHandler
	Prepare    sdk.PrepareProposalHandler
	Process    sdk.ProcessProposalHandler
	ExtendVote sdk.ExtendVoteHandler
	InitChain  sdk.InitChainer
	BeginBlock sdk.BeginBlocker
	EndBlock   sdk.EndBlocker
}

// HandlersOf reads them, and writes nothing.
func HandlersOf(app *baseapp.BaseApp) (h Handlers, _ error) {
	err := errors.Join(
		readHandler(app, "txDecoder", &h.Decode), readHandler(app, "postHandler", &h.Post), readHandler(app, "checkTxHandler", &h.CheckTx),
		readHandler(app, "prepareProposal", &h.Prepare), readHandler(app, "processProposal", &h.Process), readHandler(app, "extendVote", &h.ExtendVote),
		readHandler(app, "initChainer", &h.InitChain), readHandler(app, "beginBlocker", &h.BeginBlock), readHandler(app, "endBlocker", &h.EndBlock),
	)
	return h, err
}

func readHandler[T any](app *baseapp.BaseApp, name string, into *T) error {
	handler, err := private.At[T](handlerField(app, name), "BaseApp's field "+name)
	if err == nil {
		*into = *handler
	}
	return err
}

// ExtendsVotes goes by the function's name, since BaseApp puts its own in where an application sets none.
func (h Handlers) ExtendsVotes() bool {
	return h.ExtendVote != nil && !strings.Contains(runtime.FuncForPC(reflect.ValueOf(h.ExtendVote).Pointer()).Name(), "NoOpExtendVote")
}

// MsgRoutes is the router's own map, by type URL. The router lets nobody replace a route.
func MsgRoutes(router *baseapp.MsgServiceRouter) (map[string]baseapp.MsgServiceHandler, error) {
	routes, err := private.Field[map[string]baseapp.MsgServiceHandler](router, "routes")
	if err != nil {
		return nil, err
	}
	return *routes, nil
}

// SnapshotExtensions are those that an application has registered, by name.
func SnapshotExtensions(manager *snapshots.Manager) (map[string]snapshottypes.ExtensionSnapshotter, error) {
	extensions, err := private.Field[map[string]snapshottypes.ExtensionSnapshotter](manager, "extensions")
	if err != nil {
		return nil, err
	}
	return *extensions, nil
}

// SendRestriction points to a bank's, which may be set at any time.
func SendRestriction(bank bankkeeper.BaseKeeper) (*banktypes.SendRestrictionFn, error) {
	return private.Field[banktypes.SendRestrictionFn](&bank.BaseSendKeeper, "sendRestriction", "fn")
}

// A State is one of those that BaseApp has in hand.
type State interface {
	Context() sdk.Context
	SetContext(sdk.Context)
}

// CheckState is the one on which BaseApp checks and simulates transactions, and from which queries take their header.
// It is replaced at each commit. BaseApp gives out only copies of its context.
func CheckState(app *baseapp.BaseApp) (State, error) {
	if state, ok := checkState(app).(State); ok {
		return state, nil
	}
	return nil, errors.New("BaseApp's field checkState is gone: use the SDK that go.mod names, or a fork that keeps it")
}
