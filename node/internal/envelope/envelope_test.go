package envelope

import (
	"bytes"
	"testing"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestEachPurposeHasTheBytesOf030AndPassesForNothingElse(t *testing.T) {
	texts := map[Purpose]string{
		Pulse:     "changeover pulse\nchain \"a%d\"\nheight 7\n",
		Outcome:   "changeover outcome\nchain a%d\nheight 7\n",
		Receipt:   "changeover receipt\nchain a%d\nheight 7\n",
		RollCall:  "changeover roll call\nchain \"a%d\"\nheight 7\n",
		Inventory: "changeover/swarm/inventory \"a%d\" height 7\n",
	}
	for purpose, want := range texts {
		text := purpose.Textf("a%d", "height %d\n", 7)
		require.Equal(t, want, string(text))
		for other := range texts {
			beforeChain, _, _ := bytes.Cut([]byte(other), []byte("%"))
			require.Equal(t, other == purpose, bytes.HasPrefix(text, beforeChain))
		}
		asLongAsItSays := append(text, make([]byte, text[0])...)[:1+text[0]]
		require.Error(t, protoio.UnmarshalDelimited(asLongAsItSays, new(cmtproto.CanonicalVote)))
		require.Error(t, protoio.UnmarshalDelimited(asLongAsItSays, new(cmtproto.CanonicalProposal)))
	}
}

func TestOnlyTheKeyOrItsGranteeSignsAnEnvelope(t *testing.T) {
	validator, grantee, stranger := ed25519.GenPrivKey(), ed25519.GenPrivKey(), ed25519.GenPrivKey()
	text := Receipt.Textf("chain", "has block 7\n")
	signed := func(by crypto.PrivKey, delegation Delegation) Envelope {
		signature, err := by.Sign(text)
		require.NoError(t, err)
		return Envelope{From: validator.PubKey(), Text: text, Signature: signature, Delegation: delegation}
	}
	granted := func(by crypto.PrivKey, chainID string) Delegation {
		grant := &types.HeartbeatKeyGrant{Key: grantee.PubKey().Bytes(), Height: 3}
		var err error
		grant.Signature, err = by.Sign(cmttypes.ProposalSignBytes(chainID, grant.Proposal()))
		require.NoError(t, err)
		return ByGrant("chain", grant)
	}
	ofAnotherText := signed(validator, nil)
	ofAnotherText.Text = Outcome.Textf("chain", "has block 7\n")
	honest := []Envelope{signed(validator, ByGrant("chain", nil)), signed(grantee, granted(validator, "chain"))}
	forged := []Envelope{
		ofAnotherText, signed(stranger, nil), signed(grantee, nil), signed(stranger, granted(validator, "chain")),
		signed(validator, granted(validator, "chain")), signed(grantee, granted(stranger, "chain")), signed(grantee, granted(validator, "another")),
		signed(grantee, ByGrant("chain", &types.HeartbeatKeyGrant{Key: []byte{1}})),
	}

	remembering := NewVerifier()
	remembering.Learn(append(honest, forged...))
	for _, verify := range []func(Envelope) error{Envelope.Verify, remembering.Verify, remembering.Verify} {
		for i, e := range honest {
			require.NoError(t, verify(e), i)
		}
		for i, e := range forged {
			require.Error(t, verify(e), i)
		}
	}
}
