package signer

import (
	"bytes"
	"crypto/sha256"
	"math"
	"strings"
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
	long, signature := key(bytes.Repeat([]byte{0xff}, maxKeyBytes)), make([]byte, maxSignatureBytes)
	b := bulletin{Asks: long, Height: math.MinInt64, Answers: long, Following: true, Missing: true, Unguarded: math.MinInt64}
	c := callOf(keyNumber(0), math.MaxUint8, math.MinInt64, timeAt(0))
	c.Heard, c.Noted, c.NotedSignature = math.MinInt64, strings.Repeat("F", 2*sha256.Size), signature
	c.Signature, c.Warrant = signature, &warrant{[]byte(long), math.MinInt64, math.MinInt64, signature, math.MinInt32}
	for range maxListed {
		at := Position{math.MinInt64, math.MinInt32, math.MinInt8}
		b.Calls, b.Sightings = append(b.Calls, c), append(b.Sightings, sighting{long, proof{at, make([]byte, maxProofBytes-1), []byte{1}}})
	}
	decoded, err := decodeBulletin(b.encode())
	require.NoError(t, err)
	require.Equal(t, b, decoded)

	b.Calls = append(b.Calls, c)
	_, err = decodeBulletin(b.encode())
	require.Error(t, err)

	c.Noted = strings.Repeat("\x00", 2*sha256.Size)
	_, err = decodeBulletin(bulletin{Calls: []call{c}}.encode())
	require.Error(t, err, "a bulletin of such calls would not fit")
}

// Whatever a peer sends, only our own signature makes us think we forgot, and
// what we pass on is never something for which our peers would drop us.
func FuzzBulletin(f *testing.F) {
	signer, other := keyNumber(0), keyNumber(1)
	self, _ := keyOf(signer.PubKey())
	genuine, asks := signedProof(f, signer, simChain, Position{7, 1, stepPrecommit}), callOf(other, asking|present, 7, timeAt(1))
	f.Add(bulletin{Following: true, Asks: asks.Key, Height: 7, Calls: []call{asks}, Sightings: []sighting{{self, genuine}}}.encode())
	f.Add(bulletin{Sightings: []sighting{{self, signedProof(f, signer, "another", Position{9, 0, stepPropose})}}}.encode())
	asks.Warrant = &warrant{Time: math.MinInt64, Height: -1}
	f.Add(bulletin{Calls: []call{asks}, Sightings: []sighting{{self, proof{Position{Height: 99}, genuine.SignBytes, genuine.Signature}}}}.encode())

	f.Fuzz(func(t *testing.T, encoded []byte) {
		b, err := decodeBulletin(encoded)
		if err != nil {
			return
		}
		j := policyOf(t, signer, Position{})
		v := view{Now: timeAt(2), Height: 7, Following: true, Validators: []*types.Validator{types.NewValidator(signer.PubKey(), 1), types.NewValidator(other.PubKey(), 1)}}
		told, _ := j.tick(v, map[string]bulletin{"peer": b})
		require.Contains(t, []Position{{}, genuine.At}, j.lastLost)
		ours, err := decodeBulletin(told["peer"].encode())
		require.NoError(t, err)
		_, liars := policyOf(t, keyNumber(2), Position{}).tick(v, map[string]bulletin{"us": ours})
		require.Empty(t, liars)
	})
}
