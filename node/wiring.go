package node

import (
	"errors"

	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// checkWiring refuses an application with which the node would run, and never be ready.
func checkWiring(app any) error {
	base, ok := app.(interface {
		MsgServiceRouter() *baseapp.MsgServiceRouter
	})
	if !ok {
		return nil
	}
	if base.MsgServiceRouter().HandlerByTypeURL(sdk.MsgTypeURL(&types.MsgHeartbeat{})) == nil {
		return errors.New("the application lacks x/changeover: call wiring.Install where it is built")
	}
	return nil
}
