package changeover_test

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// allowKeyTypes does what a genesis file or an upgrade handler can.
func (c *chain) allowKeyTypes(names ...string) {
	params := c.app.GetConsensusParams(c.state())
	params.Validator = &cmtproto.ValidatorParams{PubKeyTypes: names}
	require.NoError(c, c.app.StoreConsensusParams(c.state(), params))
}

func TestTypesOfKeyThatALinkedChainCannotVerifyAreRefused(t *testing.T) {
	c := newChain(t, oldSet)
	propose := func(names ...string) error {
		params := c.app.GetConsensusParams(c.state())
		return c.try(&consensustypes.MsgUpdateParams{
			Authority: governance, Block: params.Block, Evidence: params.Evidence, Validator: &cmtproto.ValidatorParams{PubKeyTypes: names},
		})
	}
	for _, name := range []string{"ml_dsa_65", "bls12_381", "secp256k1eth"} {
		require.ErrorContains(t, propose("ed25519", name), `not every IBC counterparty can verify a key of type "`+name)
		c.allowKeyTypes("ed25519", name)
		err := c.try(plan(t, &types.StakingTerms{}, types.Rules{}))
		require.ErrorIs(t, err, types.ErrInvalidPlan)
		require.ErrorContains(t, err, "validator.pub_key_types")
		require.NoError(t, propose("ed25519", "secp256k1"))
	}
	c.handOver(&types.StakingTerms{}, oldSet)
}
