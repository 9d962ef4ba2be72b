package changeover_test

import (
	"bytes"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func holder(name byte) []byte { return bytes.Repeat([]byte{name}, types.LeaseHolderSize) }

func (c *chain) claim(validator string, by byte, height int64) *types.MsgLease {
	claim := &types.MsgLease{Validator: sdk.AccAddress(consAddress(validator)).String(), Holder: holder(by), Height: height, Time: c.now}
	return c.signClaim(claim, validator, chainID)
}

func (c *chain) signClaim(claim *types.MsgLease, signer, chain string) *types.MsgLease {
	var err error
	claim.Signature, err = consensusKey(signer).Sign(cmttypes.ProposalSignBytes(chain, claim.Proposal()))
	require.NoError(c, err)
	return claim
}

func (c *chain) free(msg sdk.Msg) []byte {
	tx, err := types.FreeTx(msg)
	require.NoError(c, err)
	require.True(c, types.IsHeartbeatTx(tx))
	return tx
}

func (c *chain) leaseState(name string) types.LeaseState {
	stores := c.app.CommitMultiStore()
	return types.ReadLeaseState(stores.GetKVStore(stores.(storeKeys).StoreKeysByName()[types.StoreKey]).Get, consAddress(name).Bytes())
}

func TestALeaseChangesHandsOnceInATermAndNoClaimCountsTwice(t *testing.T) {
	c := newChain(t, oldSet)
	c.blocks(2)
	require.Zero(t, c.validatorStatus("old1").Lease.Since)
	first, rival := c.free(c.claim("old1", 'a', c.height)), c.free(c.claim("old1", 'b', c.height))
	require.Zero(t, c.offer(first).Code)
	require.Equal(t, types.ErrLease.ABCICode(), c.offer(rival).Code, "a mempool holds one for each validator")
	results := c.block(first, rival)
	require.Zero(t, results[0].Code)
	require.Equal(t, types.ErrLease.ABCICode(), results[1].Code)
	given := types.Lease{Holder: holder('a'), Since: c.height}

	for c.height < given.Since+types.LeaseTerm {
		for _, result := range c.block(first, rival, c.free(c.claim("old1", 'b', c.height))) {
			require.Equal(t, types.ErrLease.ABCICode(), result.Code)
		}
	}
	require.NotZero(t, c.block(rival)[0].Code, "it was made before the lease was given")
	require.Equal(t, given, c.validatorStatus("old1").Lease)
	require.Equal(t, types.LeaseState{Lease: given}, c.leaseState("old1"))

	require.Zero(t, c.block(c.free(c.claim("old1", 'b', c.height)))[0].Code)
	require.Equal(t, types.Lease{Holder: holder('b'), Since: c.height}, c.leaseState("old1").Lease)
}

func TestOnlyAValidatorsOwnFreshClaimGivesALease(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.blocks(types.LeaseClaimBlocks + 2)
	altered, short := h.claim("old1", 'a', h.height), h.claim("old1", 'a', h.height)
	altered.Holder, short.Holder = holder('b'), []byte{1}
	grant := &types.HeartbeatKeyGrant{Key: holder('a'), Height: h.height, Time: h.now}
	borrowed := h.claim("old1", 'a', h.height)
	var err error
	borrowed.Signature, err = consensusKey("old1").Sign(cmttypes.ProposalSignBytes(chainID, grant.Proposal()))
	require.NoError(t, err)

	for name, claim := range map[string]*types.MsgLease{
		"no validator's":      h.claim("stranger", 'a', h.height),
		"another's signature": h.signClaim(h.claim("old1", 'a', h.height), "old2", chainID),
		"another chain's":     h.signClaim(h.claim("old1", 'a', h.height), "old1", "other-1"),
		"a heartbeat's grant": borrowed,
		"altered":             altered,
		"malformed":           h.signClaim(short, "old1", chainID),
		"stale":               h.claim("old1", 'a', h.height-types.LeaseClaimBlocks-1),
		"postdated":           h.claim("old1", 'a', h.height+100),
	} {
		require.Equal(t, types.ErrLease.ABCICode(), h.offer(h.free(claim)).Code, name)
		require.Equal(t, types.ErrLease.ABCICode(), h.block(h.free(claim))[0].Code, name)
	}
	require.Zero(t, h.leaseState("old1"))

	require.Zero(t, h.block(h.free(h.claim("new1", 'a', h.height)))[0].Code, "a new validator claims before the handoff")
	require.Equal(t, types.LeaseState{Lease: types.Lease{Holder: holder('a'), Since: h.height}, Awaited: true}, h.leaseState("new1"))
	h.block(h.encode(h.heartbeat("new1", h.height-1)))
	require.True(t, h.leaseState("new1").Counted)
}

func TestAClaimThatWasMadeAtAnUpgradesHaltTakesNoLease(t *testing.T) {
	for name, resume := range map[string]func(*chain){"by a handler": (*chain).upgrade, "by a swap of binaries": func(c *chain) { c.block() }} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, oldSet)
			c.blocks(2)
			require.Zero(t, c.block(c.free(c.claim("old1", 'a', c.height)))[0].Code)
			c.blocks(types.LeaseTerm)
			standbys := c.free(c.claim("old1", 's', c.height))
			c.asOfVersion2()
			resume(c)
			require.Equal(t, types.ErrLease.ABCICode(), c.offer(standbys).Code)
			results := c.block(standbys, c.free(c.claim("old1", 'b', c.height)))
			require.Equal(t, types.ErrLease.ABCICode(), results[0].Code)
			require.Equal(t, holder('b'), c.leaseState("old1").Holder)
		})
	}
}

func TestAClaimInAnUpgradesOwnBlockCounts(t *testing.T) {
	c := newChain(t, oldSet)
	c.blocks(2)
	c.asOfVersion2()
	require.Zero(t, c.block(c.free(c.claim("old1", 's', c.height)))[0].Code)
}
