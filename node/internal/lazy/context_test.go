package lazy_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/lazy"
)

func TestAContextEndsForEachCauseWhetherOrNotItWasAwaited(t *testing.T) {
	reason := errors.New("the parent's reason")
	for cause, want := range map[string]error{"parent": reason, "other": context.Canceled, "own": context.Canceled, "deadline": context.DeadlineExceeded} {
		for _, awaited := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				parent, endParent := context.WithCancelCause(context.WithValue(t.Context(), t, "value"))
				defer endParent(nil)
				other, endOther := context.WithCancel(t.Context())
				defer endOther()
				either, release := lazy.Either(parent, other)
				defer release()
				ctx, cancel := lazy.Until(either, time.Now().Add(time.Minute))
				defer cancel()
				if awaited {
					child, cancel := context.WithCancel(ctx)
					defer cancel()
					ctx = child
				}
				deadline, _ := ctx.Deadline()
				require.Equal(t, time.Minute, time.Until(deadline))
				require.NoError(t, context.Cause(ctx))

				map[string]func(){"parent": func() { endParent(reason) }, "other": endOther, "own": cancel, "deadline": func() { time.Sleep(time.Minute) }}[cause]()
				synctest.Wait()
				require.Error(t, ctx.Err(), cause)
				require.ErrorIs(t, context.Cause(ctx), want, cause)
				require.Equal(t, "value", ctx.Value(t))
				<-ctx.Done()
			})
		}
	}
}
