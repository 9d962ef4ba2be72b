// Package labelled lets the node recognise an ante handler of its own.
package labelled

import (
	"reflect"

	sdk "github.com/cosmos/cosmos-sdk/types"
)

// As returns an ante handler that does what the given one does, and that [Of] can tell from any other.
func As(handler sdk.AnteHandler, label any) sdk.AnteHandler {
	return (&labelled{handler, label}).handle
}

// Of returns nil unless a handler is one of [As]'s, with nothing around it. It calls no other.
func Of(handler sdk.AnteHandler) any {
	asked := &labelProbe{}
	if reflect.ValueOf(handler).Pointer() == reflect.ValueOf(new(labelled).handle).Pointer() {
		_, _ = handler(sdk.Context{}, asked, false)
	}
	return asked.label
}

type labelled struct {
	handler sdk.AnteHandler
	label   any
}

// labelProbe asks a handler for its label. No decoder can make one.
type labelProbe struct {
	sdk.Tx
	label any
}

func (l *labelled) handle(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
	if asked, probing := tx.(*labelProbe); probing {
		asked.label = l.label
		return ctx, nil
	}
	return l.handler(ctx, tx, simulate)
}
