package wired

import (
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"google.golang.org/grpc"

	"example.org/changeover/internal/module/family"
)

// Handlers are those of an application's for which BaseApp has setters and no getters.
type Handlers struct {
	PrepareProposal sdk.PrepareProposalHandler
	ProcessProposal sdk.ProcessProposalHandler
	CheckTx         family.CheckTxHandler
	Post            sdk.PostHandler
}

// A Guard wraps the handler of a message.
type Guard = func(baseapp.MsgServiceHandler) baseapp.MsgServiceHandler

// Insides reaches BaseApp's private fields. It is nil unless the program links our node, which reads them anyway.
//
// The module never needs it. With it, an application may leave out what it would otherwise have to tell the wiring.
var Insides interface {
	// Handlers are those that the application has set by now.
	Handlers(*baseapp.BaseApp) (_ Handlers, extendsVotes bool, _ error)
	// Guard wraps a message's route.
	Guard(_ *baseapp.BaseApp, typeURL string, _ Guard) error
	// ReplaceQueries changes a service that is registered already.
	ReplaceQueries(_ *baseapp.BaseApp, _ codectypes.InterfaceRegistry, service string, change func(*grpc.ServiceDesc) *grpc.ServiceDesc) error
	// MendBlockSTM tells that runner, if the application has it, of more stores.
	MendBlockSTM(*baseapp.BaseApp, ...storetypes.StoreKey) error
}
