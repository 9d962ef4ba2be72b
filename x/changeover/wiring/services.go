package wiring

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	"google.golang.org/grpc"

	"example.org/changeover/internal/module/wired"
)

// hookable are the services that the module guards or answers for. Every other is registered as it is.
var hookable = []string{
	"cosmos.staking.v1beta1.Msg", "cosmos.slashing.v1beta1.Msg", "cosmos.consensus.v1.Msg", "changeover.v1.Msg",
	"cosmos.slashing.v1beta1.Query",
}

// NewConfigurator takes the place of module.NewConfigurator. The SDK's routers let nobody wrap a handler
// once it is registered, so this is how the module comes to guard a few messages, such as staking's MsgUpdateParams.
func NewConfigurator(cdc codec.Codec, msgServer, queryServer gogogrpc.Server) module.Configurator {
	hooks := newHooks()
	return module.NewConfigurator(cdc, hookingServer{msgServer, hooks}, hookingServer{queryServer, hooks})
}

// hooks are looked up at each call, since services are registered before the module is made. They are all added by the end of Load.
type hooks struct {
	services map[string]bool        // those that were registered through these
	messages map[string]wired.Guard // by type URL
	queries  map[string]queryHook   // by method
}

func newHooks() *hooks {
	return &hooks{map[string]bool{}, map[string]wired.Guard{}, map[string]queryHook{}}
}

// A queryHook answers a query, or has the method's own service do so.
type queryHook func(ctx sdk.Context, request any, own grpc.UnaryHandler) (any, error)

// hooksOf finds those of a configurator. One that is not from [NewConfigurator] has registered nothing through any.
func hooksOf(configurator module.Configurator) *hooks {
	if server, ours := configurator.MsgServer().(hookingServer); ours {
		return server.hooks
	}
	return newHooks()
}

type hookingServer struct {
	gogogrpc.Server
	*hooks
}

func (s hookingServer) RegisterService(service *grpc.ServiceDesc, server any) {
	if slices.Contains(hookable, service.ServiceName) {
		service = s.around(service)
	}
	s.Server.RegisterService(service, server)
}

// around copies a service, which every application in the process shares. The hooks go inside the router's interceptor, which makes the context.
func (h *hooks) around(own *grpc.ServiceDesc) *grpc.ServiceDesc {
	h.services[own.ServiceName] = true
	service := *own
	service.Methods = slices.Clone(own.Methods)
	for i, method := range own.Methods {
		name := "/" + own.ServiceName + "/" + method.MethodName
		service.Methods[i].Handler = func(server any, ctx context.Context, decode func(any) error, router grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(server, ctx, decode, func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				hooked := func(ctx context.Context, request any) (any, error) { return h.call(ctx, name, request, handle) }
				if router == nil {
					return hooked(ctx, request)
				}
				return router(ctx, request, info, hooked)
			})
		}
	}
	return &service
}

func (h *hooks) call(ctx context.Context, method string, request any, own grpc.UnaryHandler) (reply any, err error) {
	if hook := h.queries[method]; hook != nil {
		return hook(sdk.UnwrapSDKContext(ctx), request, own)
	}
	msg := request.(sdk.Msg) // as any request is
	guard := h.messages[sdk.MsgTypeURL(msg)]
	if guard == nil {
		return own(ctx, request)
	}
	_, err = guard(func(ctx sdk.Context, msg sdk.Msg) (_ *sdk.Result, err error) {
		reply, err = own(ctx, msg)
		return nil, err
	})(sdk.UnwrapSDKContext(ctx), msg)
	return reply, err
}

// guard wraps the handlers of messages, wherever those come from: governance, authz, groups and contracts all go by the router.
func (c *Changeover) guard(guard wired.Guard, messages ...sdk.Msg) error {
	for _, msg := range messages {
		url := sdk.MsgTypeURL(msg)
		service := strings.TrimSuffix(url[1:], path.Ext(url)) + ".Msg"
		switch inner := c.hooks.messages[url]; {
		case !c.hooks.services[service] && wired.Insides != nil:
			if err := wired.Insides.Guard(c.cfg.App, url, guard); err != nil {
				return err
			}
		case !c.hooks.services[service] && c.cfg.App.MsgServiceRouter().HandlerByTypeURL(url) != nil:
			return errUnhooked(service)
		case inner == nil:
			c.hooks.messages[url] = guard
		default:
			c.hooks.messages[url] = func(handle baseapp.MsgServiceHandler) baseapp.MsgServiceHandler { return guard(inner(handle)) }
		}
	}
	return nil
}

// answerFirst lets a function answer clients' calls of a method. What it does not answer goes to the
// method's own service, as does every call from a block or a transaction, since contracts use the same routes.
func answerFirst[Request, Reply any](c *Changeover, method string, answer func(sdk.Context, Request) (_ Reply, answered bool, _ error)) error {
	c.hooks.queries[method] = func(ctx sdk.Context, request any, own grpc.UnaryHandler) (any, error) {
		if fromClient := ctx.IsCheckTx() && len(ctx.TxBytes()) == 0; fromClient {
			if reply, answered, err := answer(ctx, request.(Request)); answered || err != nil {
				return reply, err
			}
		}
		return own(ctx, request)
	}
	switch service := path.Dir(method)[1:]; {
	case c.hooks.services[service] || c.cfg.App.GRPCQueryRouter().Route(method) == nil:
		return nil
	case wired.Insides == nil:
		return errUnhooked(service)
	default:
		return wired.Insides.ReplaceQueries(c.cfg.App, c.cfg.Codec.InterfaceRegistry(), service, c.hooks.around)
	}
}

func errUnhooked(service string) error {
	return fmt.Errorf("the module cannot guard %s: register the application's services with wiring.NewConfigurator, "+
		"in place of module.NewConfigurator, and give that as Config.Configurator", service)
}
