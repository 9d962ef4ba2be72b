package changeover_test

import (
	"fmt"
	"testing"
	"time"

	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func (c *chain) bridges() []types.Bridge {
	var answer types.QueryBridgesResponse
	c.query("/changeover.v1.Query/Bridges", &types.QueryBridgesRequest{}, &answer)
	return answer.Bridges
}

// headerKey is where the module keeps the header of a height, and bridgeKey its hash.
func headerKey(height int64) []byte { return heightKey(91, height) }
func bridgeKey(height int64) []byte { return heightKey(130, height) }

func heightKey(prefix byte, height int64) []byte {
	key := append([]byte{prefix}, sdk.Uint64ToBigEndian(uint64(height))...)
	key[1] ^= 0x80
	return key
}

func (c *chain) delegateToOld4(power int64) {
	c.do(stakingtypes.NewMsgDelegate(account("old4").String(), operator("old4").String(), stake(power)))
	c.block()
}

func TestSmallChangesOfTheSetAddUpToABridge(t *testing.T) {
	c := newChain(t, oldSet)
	for range 3 {
		c.delegateToOld4(2) // 20 of 100 grows to 26 of 106
	}
	c.blocks(2)
	require.Empty(t, c.bridges())

	c.delegateToOld4(2)
	announcing := c.height + 1
	c.blocks(2)
	require.NotEqual(t, c.sets[announcing].Hash(), c.sets[announcing+1].Hash())
	want := []types.Bridge{{Height: announcing, Hash: blockHash(announcing)}}
	require.Equal(t, want, c.bridges())

	c.delegateToOld4(2)
	c.blocks(2)
	require.Equal(t, want, c.bridges(), "drift counts from the last bridge")
}

func TestABridgesTrueHeaderIsKeptForAsLongAsItsSet(t *testing.T) {
	c := newChain(t, oldSet)
	c.delegateToOld4(20)
	c.blocks(3)
	height := c.bridges()[0].Height
	header := cmttypes.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: "larkspur-1", Height: height, Time: c.now.UTC(),
		ValidatorsHash: c.sets[height].Hash(), NextValidatorsHash: c.sets[height+1].Hash(), ProposerAddress: consAddress("old1").Bytes(),
	}
	msg, err := types.NewMsgKeepHandoff(account("old1").String(), c.signedBy(header, "old1", "old2", "old3", "old4"))
	require.NoError(t, err)
	require.ErrorIs(t, c.try(msg), types.ErrHandoffHeader, "a quorum has signed it, but it is not that block")

	encoded, err := (&types.Bridge{Height: height, Hash: header.Hash()}).Marshal() // this chain's blocks have no real hashes
	require.NoError(t, err)
	c.moduleStore().Set(bridgeKey(height), encoded)
	require.NoError(t, c.try(msg))
	c.block()
	var kept types.QueryHandoffHeaderResponse
	c.query("/changeover.v1.Query/HandoffHeader", &types.QueryHandoffHeaderRequest{Height: height}, &kept)
	require.Equal(t, msg.SignedHeader, kept.SignedHeader)

	c.now = c.now.Add(c.status().UnbondingTime + time.Hour)
	c.churn(3)
	require.Empty(t, c.bridges())
	require.False(t, c.moduleStore().Has(headerKey(height)))
}

func TestAHandoffsHeaderOutlastsItsBridge(t *testing.T) {
	c := newChain(t, oldSet)
	c.handOver(listOf(listedSet), listedSet)
	c.blocks(2)
	height := c.status().Changeover.HandoffHeight
	require.Equal(t, []types.Bridge{{Height: height, Hash: blockHash(height)}}, c.bridges())
	c.moduleStore().Set(headerKey(height), fmt.Append(nil, "header"))

	c.now = c.now.Add(c.status().UnbondingTime + time.Hour)
	c.blocks(1024 - int(c.height)) // the record that begins a span prunes the others
	require.Empty(t, c.bridges())
	require.True(t, c.moduleStore().Has(headerKey(height)))
}
