package types_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

func TestEachPhaseInProtobufIsTheProtocolsOfTheSameName(t *testing.T) {
	for number, name := range types.Phase_name {
		word := strings.ToLower(strings.TrimPrefix(name, "PHASE_"))
		require.Equal(t, word, handoff.Phase(number).String())
		var read handoff.Phase
		require.NoError(t, read.UnmarshalText([]byte(word)))
		require.Equal(t, handoff.Phase(number), read)
	}
}
