package wiring

import (
	"reflect"
	"runtime"
	"strings"

	"github.com/cosmos/cosmos-sdk/baseapp"

	"example.org/changeover/internal/wired"
)

// overlooked names a handler that the application has set and has not declared, and which Load would replace. Our nodes must be told of the others too.
//
// BaseApp has no getters. So this looks for values of the handlers' public types in it, and reads where their code was made.
// It names no field, and calls and changes nothing: all that it can do is to refuse a start (journal/public-wiring.md).
func overlooked(app *baseapp.BaseApp, declared Handlers) string {
	for field, handler := range reflect.ValueOf(declared).Fields() {
		matters := strings.HasSuffix(field.Name, "Proposal") || wired.Insides != nil
		if matters && !isOwn(handler) && holdsOwn(reflect.ValueOf(app).Elem(), field.Type) {
			return field.Name
		}
	}
	return ""
}

func holdsOwn(holder reflect.Value, handlers reflect.Type) bool {
	if holder.Kind() != reflect.Struct {
		return holder.Type() == handlers && isOwn(holder)
	}
	for _, field := range holder.Fields() {
		if holdsOwn(field, handlers) {
			return true
		}
	}
	return false
}

// isOwn reports whether there is a handler, and neither BaseApp nor [DefaultHandlers] made it. The compiler copies the SDK's default into
// whichever function asks for it, so one that an application has made, perhaps with a mempool or a selector of its own, counts as its own.
func isOwn(handler reflect.Value) bool {
	if handler.Kind() != reflect.Func || handler.IsNil() {
		return false
	}
	name := runtime.FuncForPC(handler.Pointer()).Name()
	return !strings.HasPrefix(name, reflect.TypeFor[baseapp.BaseApp]().PkgPath()+".") &&
		!strings.HasPrefix(name, reflect.TypeFor[Handlers]().PkgPath()+".DefaultHandlers.")
}
