package guard

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func signedProof(t testing.TB, signer ed25519.PrivKey, chainID string, at Position) proof {
	t.Helper()
	kind := map[int8]cmtproto.SignedMsgType{stepPrevote: cmtproto.PrevoteType, stepPrecommit: cmtproto.PrecommitType}[at.Step]
	signBytes := types.VoteSignBytes(chainID, &cmtproto.Vote{Type: kind, Height: at.Height, Round: at.Round})
	if at.Step == stepPropose {
		signBytes = types.ProposalSignBytes(chainID, &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: at.Height, Round: at.Round, PolRound: -1})
	}
	signature, err := signer.Sign(signBytes)
	require.NoError(t, err)
	return proof{at, signBytes, signature}
}

func TestTheLargestBulletinFitsAndSurvivesTheWire(t *testing.T) {
	k := key(bytes.Repeat([]byte{0xff}, maxKeyBytes))
	b := bulletin{Following: true, Height: math.MinInt64}
	for range maxCalls {
		b.Roll = append(b.Roll, call{k, missing, maxHops})
	}
	for range maxSightings {
		at := Position{math.MinInt64, math.MinInt32, math.MinInt8}
		b.Sightings = append(b.Sightings, sighting{k, proof{at, make([]byte, maxProofBytes-1), []byte{1}}})
	}
	decoded, err := decodeBulletin(b.encode())
	require.NoError(t, err)
	require.Equal(t, b, decoded)

	b.Roll = append(b.Roll, b.Roll[0])
	_, err = decodeBulletin(b.encode())
	require.Error(t, err)
}

func TestInventedCallsDoNotCrowdOutRealOnes(t *testing.T) {
	var liar, honest bulletin
	for i := range maxCalls {
		liar.Roll = append(liar.Roll, call{Key: key(fmt.Sprint("invented", i)), Says: missing})
	}
	for i := range 500 {
		honest.Roll = append(honest.Roll, call{Key: key(fmt.Sprint("real", i)), Says: asking, Hops: 5})
	}
	require.Len(t, gather(1, []bulletin{liar, honest}).who(asking), 500)
}

// Whatever a peer sends, only our own signature makes us think we forgot, and
// what we pass on is never something for which our peers would drop us.
func FuzzBulletin(f *testing.F) {
	signer := ed25519.GenPrivKeyFromSecret([]byte("fuzz"))
	self, _ := keyOf(signer.PubKey())
	other, _ := keyOf(ed25519.GenPrivKeyFromSecret([]byte("other")).PubKey())
	genuine := signedProof(f, signer, simChain, Position{7, 1, stepPrecommit})
	f.Add(bulletin{Following: true, Height: 7, Roll: roll{{other, asking, 1}, {other, present, 1}}, Sightings: []sighting{{self, genuine}}}.encode())
	f.Add(bulletin{Sightings: []sighting{{self, signedProof(f, signer, "another", Position{9, 0, stepPropose})}}}.encode())
	f.Add(bulletin{Roll: roll{{"", asking, 255}}, Sightings: []sighting{{self, proof{Position{Height: 99}, genuine.SignBytes, genuine.Signature}}}}.encode())

	f.Fuzz(func(t *testing.T, encoded []byte) {
		b, err := decodeBulletin(encoded)
		if err != nil {
			return
		}
		j, err := newJudge(simChain, signer.PubKey(), Position{}, nil)
		require.NoError(t, err)
		v := view{Height: 7, Following: true, Validators: []*types.Validator{types.NewValidator(signer.PubKey(), 1)}}
		ours, _ := j.tick(v, map[string]bulletin{"peer": b})
		require.Contains(t, []Position{{}, genuine.At}, j.forgotten)
		_, err = decodeBulletin(ours.encode())
		require.NoError(t, err)
	})
}
