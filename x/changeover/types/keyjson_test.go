package types_test

import (
	"fmt"
	"testing"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/secp256k1"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func keyCodec() *codec.ProtoCodec {
	registry := codectypes.NewInterfaceRegistry()
	sdk.RegisterInterfaces(registry)
	cryptocodec.RegisterInterfaces(registry)
	types.RegisterInterfaces(registry)
	return codec.NewProtoCodec(registry)
}

// keyInAPlan reads a message as `tx gov submit-proposal` does.
func keyInAPlan(key string) (types.PublicKey, error) {
	const plan = `{"@type": "/changeover.v1.MsgPlan", "plan": {"source": {"@type": "/changeover.v1.ListTerms", "validators": [{"pub_key": %s}]}}}`
	var msg sdk.Msg
	if err := keyCodec().UnmarshalInterfaceJSON(fmt.Appendf(nil, plan, key), &msg); err != nil {
		return types.PublicKey{}, err
	}
	list, _ := types.ListOf(msg.(*types.MsgPlan).Plan)
	return list.Validators[0].PubKey, nil
}

func TestAPlanTakesAKeyAsAnyToolPrintsIt(t *testing.T) {
	for _, key := range []crypto.PubKey{ed25519.GenPrivKey().PubKey(), secp256k1.GenPrivKey().PubKey()} {
		ofSDK, err := cryptocodec.FromCmtPubKeyInterface(key)
		require.NoError(t, err)
		shown, err := keyCodec().MarshalInterfaceJSON(ofSDK)
		require.NoError(t, err)
		inStatus, err := cmtjson.Marshal(key)
		require.NoError(t, err)

		read, err := keyInAPlan(string(shown))
		require.NoError(t, err)
		parsed, err := read.Parse()
		require.NoError(t, err)
		require.Equal(t, key, parsed)
		for _, text := range [][]byte{inStatus, keyCodec().MustMarshalJSON(&read)} {
			again, err := keyInAPlan(string(text))
			require.NoError(t, err)
			require.Equal(t, read, again)
		}
	}
}

func TestAKeyThatReadsInTwoWaysOrNoneIsRefused(t *testing.T) {
	for key, said := range map[string]string{
		`{"@type": "/cosmos.crypto.ed25519.PubKey", "key": "AA==", "ed25519": "AQ=="}`: `unknown field "ed25519"`,
		`{"ed25519": "AQ==", "key": "AA=="}`:                                           `unknown field "key"`,
		`{"ED25519": "AQ=="}`:                                                          `unknown field "ED25519"`,
		`{"type": "tendermint/PrivKeyEd25519", "value": "AA=="}`:                       "must be a public key",
		`{"ed25519": "?"}`:                                                             "base64",
		`"AQ=="`:                                                                       "comet show-validator",
	} {
		_, err := keyInAPlan(key)
		require.ErrorContains(t, err, said)
	}
}
