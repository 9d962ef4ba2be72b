package serving_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/serving"
)

func within(kinds ...serving.Kind) (current serving.Kind) {
	if len(kinds) == 0 {
		return serving.Current()
	}
	serving.As(kinds[0], func() { current = within(kinds[1:]...) })
	return current
}

func TestTheInnermostDeclarationHoldsWithinARequest(t *testing.T) {
	require.Equal(t, serving.Node, within())
	require.Equal(t, serving.Request, within(serving.Request))
	require.Equal(t, serving.Query, within(serving.Request, serving.Query))
	require.Equal(t, serving.Node, within(serving.Request, serving.Query, serving.Node))
	require.Equal(t, serving.Node, within(serving.Query), "nothing would recover from its panic")
}

func TestADeclarationReachesAnyDepthAndNoOtherGoroutine(t *testing.T) {
	var descend func(int) serving.Kind
	descend = func(depth int) serving.Kind {
		if depth == 0 {
			return serving.Current()
		}
		return descend(depth - 1)
	}
	serving.As(serving.Request, func() {
		require.Equal(t, serving.Request, descend(5000))
		other := make(chan serving.Kind)
		go func() { other <- serving.Current() }()
		require.Equal(t, serving.Node, <-other)
	})
}
