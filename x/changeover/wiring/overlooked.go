package wiring

import (
	"reflect"
	"slices"
	"strings"
	"sync"

	"cosmossdk.io/log"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/types/mempool"

	"example.org/changeover/internal/module/wired"
)

// overlooked names a handler that the application has set and has not declared, and which Load would replace. Our nodes must be told of the others too.
//
// BaseApp has no getters. So this looks in it for values of the handlers' public types, and compares their code with that in a new BaseApp.
// It names no field, and calls and changes nothing: all that it can do is to refuse a start (journal/public-wiring.md).
func overlooked(app *baseapp.BaseApp, declared Handlers) string {
	defaults := reflect.ValueOf(DefaultHandlers(app)).Elem()
	for field, handler := range reflect.ValueOf(declared).Fields() {
		matters := strings.HasSuffix(field.Name, "Proposal") || wired.Insides != nil
		isDeclared := !slices.Equal(codeOf(field.Type, handler), codeOf(field.Type, defaults.FieldByIndex(field.Index))) && !handler.IsZero()
		if !matters || isDeclared {
			continue
		}
		set := codeOf(field.Type, reflect.ValueOf(app).Elem())
		if !slices.ContainsFunc(untouched, func(fresh func() reflect.Value) bool { return slices.Equal(set, codeOf(field.Type, fresh())) }) {
			return field.Name
		}
	}
	return ""
}

// untouched has a new BaseApp for each kind of mempool, since their handlers differ. The compiler copies the SDK's default into whichever function
// asks for it, so one that an application has made, perhaps with a selector of its own, is not taken for theirs.
var untouched = []func() reflect.Value{newBaseApp(mempool.NoOpMempool{}), newBaseApp(mempool.DefaultPriorityMempool())}

func newBaseApp(pool mempool.Mempool) func() reflect.Value {
	return sync.OnceValue(func() reflect.Value {
		return reflect.ValueOf(baseapp.NewBaseApp("", log.NewNopLogger(), nil, nil, baseapp.SetMempool(pool))).Elem()
	})
}

// codeOf lists the code of each function of a type that a value is, or holds.
func codeOf(kind reflect.Type, value reflect.Value) (code []uintptr) {
	switch {
	case value.Kind() == reflect.Func && value.Type() == kind && !value.IsNil():
		return []uintptr{value.Pointer()}
	case value.Kind() == reflect.Struct:
		for _, field := range value.Fields() {
			code = append(code, codeOf(kind, field)...)
		}
	}
	return code
}
