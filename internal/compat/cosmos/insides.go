package cosmos

import (
	"errors"
	"reflect"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"google.golang.org/grpc"

	"example.org/changeover/internal/compat/internal/private"
	"example.org/changeover/internal/module/wired"
)

func init() { wired.Insides = insides{} }

// insides is [wired.Insides].
type insides struct{}

func (insides) Handlers(app *baseapp.BaseApp) (wired.Handlers, bool, error) {
	own, err := HandlersOf(app)
	if err == nil && (own.InitChain == nil || own.BeginBlock == nil || own.EndBlock == nil) {
		err = errors.New("the application would run no modules: call SetInitChainer, SetBeginBlocker and SetEndBlocker before Load, " +
			"or, if it is built with depinject, use the module's config in place of Install")
	}
	return wired.Handlers{PrepareProposal: own.Prepare, ProcessProposal: own.Process, CheckTx: own.CheckTx, Post: own.Post}, own.ExtendsVotes(), err
}

func (insides) Guard(app *baseapp.BaseApp, typeURL string, guard wired.Guard) error {
	routes, err := MsgRoutes(app.MsgServiceRouter())
	switch {
	case err != nil:
		return err
	case routes[typeURL] == nil:
		routes[typeURL] = unrouted
	default:
		routes[typeURL] = guard(routes[typeURL])
	}
	return nil
}

// unrouted takes a route that the application has left empty. The SDK then refuses to register it later, when it would go unguarded.
func unrouted(_ sdk.Context, msg sdk.Msg) (*sdk.Result, error) {
	return nil, sdkerrors.ErrUnknownRequest.Wrapf("no handler of %s was registered before Changeover.Load", sdk.MsgTypeURL(msg))
}

// ReplaceQueries has a spare router make the routes, since the application's refuses to make any twice.
func (insides) ReplaceQueries(app *baseapp.BaseApp, registry codectypes.InterfaceRegistry, name string, change func(*grpc.ServiceDesc) *grpc.ServiceDesc) error {
	routes, services, err := queryTables(app.GRPCQueryRouter())
	for i, service := range services {
		if (*service).ServiceName != name {
			continue
		}
		data := private.Value(reflect.ValueOf(app.GRPCQueryRouter()), "serviceData").Index(i)
		server, err := private.At[any](private.Value(data, "handler"), "GRPCQueryRouter's field handler")
		if err != nil {
			return err
		}
		*service = change(*service)
		spare := baseapp.NewGRPCQueryRouter()
		spare.SetInterfaceRegistry(registry)
		spare.RegisterService(*service, *server)
		for _, method := range (*service).Methods {
			path := "/" + name + "/" + method.MethodName
			routes[path] = spare.Route(path)
		}
	}
	return err
}

func (insides) MendBlockSTM(app *baseapp.BaseApp, keys ...storetypes.StoreKey) error {
	return MendBlockSTM(app, keys...)
}
