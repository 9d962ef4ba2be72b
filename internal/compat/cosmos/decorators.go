package cosmos

import (
	"fmt"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"

	"example.org/changeover/internal/compat/internal/private"
)

const sdkModule = "github.com/cosmos/cosmos-sdk"

// WrapSigners replaces the keeper from which the SDK's SigVerificationDecorator takes a signer's account, in a handler that is not yet in use.
// Every other decorator keeps its own. It is false, having done nothing, unless sdk.ChainAnteDecorators made the handler, with that
// decorator in it. So it is with a fork of the SDK, whose decorator may do more with an account.
func WrapSigners(handler sdk.AnteHandler, wrap func(ante.AccountKeeper) ante.AccountKeeper) (wrapped bool) {
	if sdkIsForked() {
		return false
	}
	decorators := decoratorsOf(handler)
	for i, decorator := range decorators {
		if verifier, ok := decorator.(ante.SigVerificationDecorator); ok {
			if keeper, err := private.Field[ante.AccountKeeper](&verifier, "ak"); err == nil {
				*keeper = wrap(*keeper)
				decorators[i], wrapped = verifier, true
			}
		}
	}
	return wrapped
}

func sdkIsForked() bool {
	build, ok := debug.ReadBuildInfo()
	return !ok || slices.ContainsFunc(build.Deps, func(module *debug.Module) bool {
		return module.Path == sdkModule && module.Replace != nil && module.Replace.Path != module.Path
	})
}

// chained is a closure that sdk.ChainAnteDecorators returns.
type chained[Slice any] struct {
	_          uintptr // its code
	decorators Slice
	index      int
	handlers   Slice
}

// sliceWords is a slice whose pointer is not to be followed.
type sliceWords struct{ data, length, capacity uintptr }

// decoratorsOf returns the very slice that a handler runs, or nil. The compiler copies that closure's code into each caller, so it is known by its
// place in the source. Go does not promise how a closure is laid out, so that is checked first, in this one and in one whose decorators are known.
func decoratorsOf(handler sdk.AnteHandler) []sdk.AnteDecorator {
	known := make([]sdk.AnteDecorator, 3, 5)
	sample := sdk.ChainAnteDecorators(known...)
	if handler == nil || sourceOf(handler) != sourceOf(sample) || closureOf[sliceWords](sample).decorators != (sliceWords{reflect.ValueOf(known).Pointer(), 3, 5}) {
		return nil
	}
	if c := closureOf[sliceWords](handler); c.index != 0 || c.handlers.length != c.decorators.length+1 || c.handlers.capacity != c.handlers.length {
		return nil
	}
	return closureOf[[]sdk.AnteDecorator](handler).decorators
}

func closureOf[Slice any](handler sdk.AnteHandler) *chained[Slice] {
	return *(**chained[Slice])(unsafe.Pointer(&handler)) //nolint:gosec // see decoratorsOf
}

func sourceOf(handler sdk.AnteHandler) string {
	code := reflect.ValueOf(handler).Pointer()
	return fmt.Sprint(runtime.FuncForPC(code).FileLine(code))
}
