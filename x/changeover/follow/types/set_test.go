package types_test

import (
	"bytes"
	"testing"

	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/follow/types"
)

func TestASetMayHaveKeysOfATypeThatThisChainDoesNotKnow(t *testing.T) {
	key := bytes.Repeat([]byte{7}, 48)
	encoded := append([]byte{9<<3 | 2, 48}, key...)
	members, hash, err := (&types.MsgProveSet{Validators: []types.ProviderValidator{{PubKey: encoded, Power: 5}}}).Members()
	require.NoError(t, err)
	record := types.StakingRecord{ConsensusPubkey: types.StakingRecord_AnyKey{TypeUrl: "/new.PubKey", Value: types.StakingRecord_Key{Key: key}}}
	require.Equal(t, []types.ProvenMember{{KeyHash: record.KeyHash(), Power: 5}}, members)
	require.Equal(t, merkle.HashFromByteSlices([][]byte{append(append([]byte{1<<3 | 2, 50}, encoded...), 2<<3, 5)}), hash)

	for cut := range encoded {
		_, _, err := (&types.MsgProveSet{Validators: []types.ProviderValidator{{PubKey: encoded[:cut], Power: 5}}}).Members()
		require.Error(t, err)
	}
}
