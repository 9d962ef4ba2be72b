package tip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestANewValidatorStandsByOnlyUntilItIsNeeded(t *testing.T) {
	var all []types.Validator
	for i := range byte(slowSet + 1) {
		all = append(all, types.Validator{PubKey: types.PublicKey{Ed25519: append(make([]byte, 31), i)}, Power: 1})
	}
	self, small, large := all[:1], all[2:], all[1:]
	type status = types.QueryValidatorStatusResponse
	is := func(s status) bool { return IsBystander(s, types.SetOf(self)[0].Address, false) }

	require.False(t, is(status{Active: large}), "a full node may be a validator's sentry")
	require.True(t, is(status{Awaited: true, Active: small}))
	require.False(t, is(status{Awaited: true, Active: small, Armed: self}))
	require.True(t, is(status{Awaited: true, Active: large, Armed: self}))
	require.False(t, is(status{Awaited: true, Active: all, Armed: self}), "it is in both sets")
	require.False(t, is(status{Active: self}), "from the swap")

	require.True(t, IsBystander(status{}, types.SetOf(self)[0].Address, true))
	require.False(t, IsBystander(status{Overlapping: true}, types.SetOf(self)[0].Address, true), "light clients need its votes in time")
}
