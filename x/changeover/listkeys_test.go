package changeover_test

import (
	"maps"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// listRotation is a member's request, from one key to another.
func listRotation(member, from, to string, edits ...func(*types.Listing)) *types.MsgRotateKey {
	listing := types.Listing{
		ChainId: chainID, Name: member, Payee: account(member).String(), PubKey: types.PublicKey{Ed25519: consensusKey(to).PubKey().Bytes()},
		Proof: types.ListingProof{Height: 1, Time: types.ListingEpoch},
	}
	for _, edit := range edits {
		edit(&listing)
	}
	listing.Proof.Signature = must(consensusKey(to).Sign(cmttypes.ProposalSignBytes(listing.ChainId, listing.Proposal())))
	msg := &types.MsgRotateKey{Payee: listing.Payee, Listing: listing}
	msg.Signature = must(consensusKey(from).Sign(msg.Consent()))
	return msg
}

func (c *chain) rotateListed(member, from, to string) {
	c.Helper()
	c.do(listRotation(member, from, to))
	c.beating[to] = true
	c.blocks(5)
	require.Equal(c, member, c.signer(to).Name)
}

func (p powers) replacing(from, to string) powers {
	next := maps.Clone(p)
	next[to] = p[from]
	delete(next, from)
	return next
}

func TestAListedKeyIsRotatedOnceTheNewOneRuns(t *testing.T) {
	set := listedSet.replacing("listed1", "user")
	c := onAList(t, set)
	c.send(listRotation("user", "user", "fresh"))
	c.blocks(30)
	c.requireActive(set)
	require.Equal(t, consAddress("fresh").String(), c.signer("user").NextAddress)
	require.False(t, c.validatorStatus("fresh").MayLeave)

	c = c.reborn(c.height + 1)
	c.blocks(12)
	require.Zero(t, c.block(c.encode(c.heartbeat("fresh", c.height-10)))[0].Code)
	c.requireActive(set) // that node is ten blocks behind

	c.beating["fresh"] = true
	c.block()
	c.requireSet(c.height+1, set)
	c.requireActive(set.replacing("user", "fresh"))
	require.False(t, c.validatorStatus("user").MayLeave, "it signs one more block")
	c.blocks(4)
	require.True(t, c.validatorStatus("user").MayLeave)

	c = c.reborn(c.height + 1)
	signer := c.signer("fresh")
	require.Equal(t, []string{consAddress("user").String()}, signer.FormerAddresses)
	require.Empty(t, signer.NextAddress)
	require.Zero(t, signer.MissedBlocks)
	require.Equal(t, earned(c.signer("listed2")), earned(signer), "it was paid for every block")

	c.block()
	c.handOver(paidList(set), set.replacing("user", "fresh")) // drafted before the rotation
	set["fresh"] = 1
	require.ErrorContains(t, c.try(plan(t, paidList(set), types.Rules{})), "in the set twice")
}

func TestAListedKeyIsNotRotatedByAThiefOrByMistake(t *testing.T) {
	require.ErrorContains(t, newChain(t, oldSet).try(listRotation("old1", "old1", "fresh")), "the active set does not come from a list")

	c := onAList(t, listedSet)
	forged, redirected := listRotation("listed1", "listed1", "fresh"), listRotation("listed1", "listed1", "other")
	forged.Listing.Proof.Signature, redirected.Signature = redirected.Listing.Proof.Signature, forged.Signature
	for name, attempt := range map[string]struct {
		msg     *types.MsgRotateKey
		refusal string
	}{
		"the key's thief, as payee": {listRotation("user", "listed1", "fresh"), "not signed by the present key"},
		"another member, as payee":  {listRotation("listed2", "listed1", "fresh"), "not signed by the present key"},
		"the payee alone":           {listRotation("listed1", "fresh", "fresh"), "not signed by the present key"},
		"a consent to another key":  {redirected, "not signed by the present key"},
		"a key that it lacks":       {forged, "did not sign it"},
		"another member's key":      {listRotation("listed1", "listed1", "listed2"), "in use"},
		"its own key":               {listRotation("listed1", "listed1", "listed1"), "in use"},
		"another chain":             {listRotation("listed1", "listed1", "fresh", func(l *types.Listing) { l.ChainId = "other" }), "for the chain"},
		"another name":              {listRotation("listed1", "listed1", "fresh", func(l *types.Listing) { l.Name = "listed2" }), "has the name"},
	} {
		err := c.try(attempt.msg)
		require.ErrorIs(t, err, types.ErrRotation, name)
		require.ErrorContains(t, err, attempt.refusal, name)
	}
	require.NotZero(t, c.block(c.tx(listRotation("listed1", "listed1", "fresh")))[0].Code, "the thief cannot sign for the true payee")
	require.Empty(t, c.signer("listed1").NextAddress)

	c.do(listRotation("listed1", "listed1", "fresh"))
	require.ErrorContains(t, c.try(listRotation("listed2", "listed2", "fresh")), "in use")
	c.rotateListed("listed1", "listed1", "second") // in place of that request
	require.False(t, c.validatorStatus("fresh").Awaited)
	require.ErrorContains(t, c.try(listRotation("listed1", "second", "third")), "less than a day old")
	c.now = c.now.Add(24 * time.Hour)
	c.blocks(3)
	require.ErrorContains(t, c.try(listRotation("listed1", "listed1", "third")), "not signed by the present key")
	require.ErrorContains(t, c.try(listRotation("listed1", "second", "listed1")), "in use")
	c.rotateListed("listed1", "second", "third")
}

func TestAListedKeyWithARemoteSignerConsentsByItsGrantee(t *testing.T) {
	c := onAList(t, listedSet)
	msg := listRotation("listed1", "node", "fresh")
	msg.Grant = &types.HeartbeatKeyGrant{Key: consensusKey("node").PubKey().Bytes(), Height: 1, Time: c.now}
	require.ErrorIs(t, c.try(msg), types.ErrRotation)
	msg.Grant.Signature = must(consensusKey("listed1").Sign(cmttypes.ProposalSignBytes(chainID, msg.Grant.Proposal())))
	c.do(msg)
}

func TestAListedKeyThatWasRotatedStillAnswersForWhatItSigned(t *testing.T) {
	c := onAList(t, listedSet)
	offence := c.height
	c.rotateListed("listed1", "listed1", "fresh")
	rotated := listedSet.replacing("listed1", "fresh")
	c.handOver(paidList(rotated), rotated)
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "listed1", 1, offence, c.now)
	c.blocks(2)
	c.requireActive(powers{"listed2": 1, "listed3": 1, "listed4": 1})
	require.ErrorContains(t, c.try(listRotation("fresh", "fresh", "third")), "removed from the list")
}

func TestAListedKeysRequestEndsWithItsConvictionOrItsList(t *testing.T) {
	for name, intervene := range map[string]func(*chain){
		"conviction": func(c *chain) { c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "listed1", 1, c.height, c.now) },
		"staking":    func(c *chain) { c.handOver(&types.StakingTerms{}, oldSet) },
		"dropped": func(c *chain) {
			without := listedSet.replacing("listed1", "listed5")
			c.handOver(paidList(without), without)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := onAList(t, listedSet)
			c.do(listRotation("listed1", "listed1", "fresh"))
			c.block()
			intervene(c)
			c.beating["fresh"] = true
			c.blocks(3)
			require.False(t, c.sets[c.height+2].HasAddress(consAddress("fresh")))
			require.False(t, c.validatorStatus("fresh").Awaited)
			require.Equal(t, 1, c.countEvents("changeover.v1.EventKeyRotation"))
			require.ErrorIs(t, c.try(listRotation("listed1", "listed1", "fresh")), types.ErrRotation)
		})
	}
}

func TestAListedKeysRequestWaitsWhileAPlanIsPending(t *testing.T) {
	c := onAList(t, listedSet)
	c.do(listRotation("listed1", "listed1", "fresh"))
	c.do(plan(t, paidList(newSet), types.Rules{}))
	c.beating["fresh"] = true
	c.blocks(8)
	c.requireActive(listedSet)
	require.False(t, c.validatorStatus("fresh").MayLeave)
	require.ErrorContains(t, c.try(listRotation("listed2", "listed2", "other")), "plan 2 is under way")

	c.do(&types.MsgCancel{Authority: governance})
	c.blocks(6)
	c.requireActive(listedSet.replacing("listed1", "fresh"))
}

func TestAListedKeyIsRotatedOnlyWhileAClientCouldSkip(t *testing.T) {
	set := powers{"a": 35, "b": 20, "c": 13, "d": 12, "e": 10, "f": 10}
	c := onAList(t, set)
	trusted := c.sets[c.height]
	require.ErrorContains(t, c.try(listRotation("a", "a", "a2")), "more than a third")
	for _, member := range []string{"b", "c", "d", "e", "f"} { // each could, but not all
		c.do(listRotation(member, member, member+"2"))
		c.beating[member+"2"] = true
	}
	c.blocks(5)
	now := c.sets[c.height]
	require.NotEqual(t, trusted.Hash(), now.Hash())
	for commit := range 1 << now.Size() {
		var signed, known int64
		for i, v := range now.Validators {
			if commit>>i&1 == 1 {
				signed += v.VotingPower
				if trusted.HasAddress(v.Address) {
					known += v.VotingPower
				}
			}
		}
		require.False(t, signed > now.TotalVotingPower()*2/3 && known <= trusted.TotalVotingPower()/3, "%b", commit)
	}

	var refused string
	for _, signer := range c.signers().Signers[1:] {
		if len(signer.FormerAddresses) == 0 {
			refused = signer.Name
		}
	}
	require.ErrorContains(t, c.try(listRotation(refused, refused, refused+"2")), "more than a third")
	c.now = c.now.Add(unbonding)
	c.blocks(3)
	c.rotateListed(refused, refused, refused+"2")
}

func TestAListedKeysRotationsInAGenesisFileMustNotLoop(t *testing.T) {
	rotation := func(from, to string) types.KeyRotation {
		return types.KeyRotation{OldAddress: consAddress(from), NewKey: types.PublicKey{Ed25519: consensusKey(to).PubKey().Bytes()}}
	}
	validate := func(rotations ...types.KeyRotation) error { return types.GenesisState{Rotations: rotations}.Validate() }
	require.NoError(t, validate(rotation("b", "c"), rotation("a", "b")))
	require.ErrorContains(t, validate(rotation("a", "b"), rotation("c", "a"), rotation("b", "c")), "lead back")
	require.ErrorContains(t, validate(rotation("a", "c"), rotation("b", "c")), "is in another")
}

// oftenRotated gives the present key of listed1.
func oftenRotated(t *testing.T, times int) (_ *chain, key string) {
	c, key := onAList(t, listedSet), "listed1"
	for range times {
		c.now = c.now.Add(25 * time.Hour)
		c.block()
		c.rotateListed("listed1", key, key+"'")
		key += "'"
	}
	return c, key
}

func TestABlockReadsNoMoreForEachRotationOfAMember(t *testing.T) {
	gas := func(rotations int) uint64 {
		c, _ := oftenRotated(t, rotations)
		ctx, _ := c.state().CacheContext()
		must(c.app.Modules.EndBlock(ctx))
		return ctx.GasMeter().GasConsumed()
	}
	require.InDelta(t, gas(3), gas(15), 500)
}

// unindex leaves the rotations of some keys as version 2 stored them.
func (c *chain) unindex(names ...string) {
	const firstKeys, lastRotations = 48, 49
	for _, name := range names {
		c.moduleStore().Delete(append([]byte{firstKeys}, consAddress(name)...))
		c.moduleStore().Delete(append([]byte{lastRotations}, consAddress(name)...))
	}
}

func TestAQueryOfAHeightOfVersion2KnowsItsRotations(t *testing.T) {
	c, key := oftenRotated(t, 2)
	signers := func() []byte {
		return must(c.app.GRPCQueryRouter().Route("/changeover.v1.Query/Signers")(c.state(), &abci.RequestQuery{})).Value
	}
	before := signers()
	c.unindex("listed1", "listed1'", key)
	require.Equal(t, before, signers())
}

func TestTheRotationsOfVersion2HoldAfterTheUpgrade(t *testing.T) {
	c, key := oftenRotated(t, 2)
	c.unindex("listed1", "listed1'", key)
	c.asOfVersion2()
	c.upgrade()
	c.requireActive(listedSet.replacing("listed1", key))
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "listed1'", 1, c.height-8, c.now)
	c.blocks(2)
	require.False(t, c.isActive(key))
}
