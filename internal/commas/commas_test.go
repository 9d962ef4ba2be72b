package commas_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/commas"
)

func TestAListIsTheSameHoweverItIsTyped(t *testing.T) {
	for _, flags := range [][]string{{"a,b"}, {"a, b"}, {",a,,b,"}, {"a\nb\n"}, {"a,\r\n\tb"}, {"a\u00a0b"}, {"a", "", "b"}} {
		var list commas.List
		for _, flag := range flags {
			require.NoError(t, list.Set(flag))
		}
		require.Equal(t, commas.List{"a", "b"}, list, "%q", flags)
	}
}
