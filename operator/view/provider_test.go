package view

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	providertypes "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	"github.com/stretchr/testify/require"

	consumertypes "example.org/changeover/x/changeover/provider/ccv/consumer"
	"example.org/changeover/x/changeover/types"
)

// The tests on the whole application are in lab/viewcheck. These are of chains that it cannot stand for.

func publicKey(name string) types.PublicKey {
	return types.PublicKey{Ed25519: ed25519.GenPrivKeyFromSecret([]byte(name)).PubKey().Bytes()}
}

func valcons(prefix, name string) string {
	address := addressOf(publicKey(name))
	return encode(prefix+"valcons", address[:])
}

// cannedNode is at height 50, and has only the queries that it is given, by the last word of their names. It fails while down.
func cannedNode(t *testing.T, down *atomic.Bool, replies map[string]proto.Message) string {
	replies["Bech32Prefix"] = &authtypes.Bech32PrefixResponse{}
	mux := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(mux, map[string]*rpcserver.RPCFunc{
		"status": rpcserver.NewRPCFunc(func(*rpctypes.Context) (*coretypes.ResultStatus, error) { return &coretypes.ResultStatus{}, nil }, ""),
		"abci_query": rpcserver.NewRPCFunc(func(_ *rpctypes.Context, method string, _ cmtbytes.HexBytes, _ int64, _ bool) (*coretypes.ResultABCIQuery, error) {
			reply, has := replies[path.Base(method)]
			switch {
			case down.Load():
				return nil, errors.New("down")
			case !has:
				return &coretypes.ResultABCIQuery{Response: *sdkerrors.QueryResult(sdkerrors.ErrUnknownRequest.Wrap("unknown query path"), false)}, nil
			}
			value, err := proto.Marshal(reply)
			return &coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Height: 50, Value: value}}, err
		}, "path,data,height,prove"),
	}, cmtlog.NewNopLogger())
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestAProviderThatIsDownCostsOnlyTheNamesThatItHasNotGiven(t *testing.T) {
	signer := func(key string) types.Signer {
		return types.Signer{Address: valcons("fern", key), PubKey: publicKey(key), Power: 1}
	}
	staked := func(name string, jailed bool) stakingtypes.Validator {
		validator, err := standIn(encode("hubvaloper", []byte(name)), publicKey(name), stakingtypes.Description{Moniker: name}, "")
		require.NoError(t, err)
		validator.Jailed = jailed
		return validator
	}
	var providerDown atomic.Bool
	providerDown.Store(true)
	v, err := Open(t.Context(), Config{
		Log: slog.New(slog.DiscardHandler),
		RPC: cannedNode(t, new(atomic.Bool), map[string]proto.Message{
			"Signers":       &types.QuerySignersResponse{Signers: []types.Signer{signer("alder"), signer("assigned")}},
			"FormerSigners": &types.QueryFormerSignersResponse{Signers: []types.FormerSigner{{PubKey: publicKey("cedar")}, {PubKey: publicKey("replaced")}}},
			"QueryParams":   &consumertypes.QueryParamsResponse{},
		}),
		Provider: cannedNode(t, &providerDown, map[string]proto.Message{
			"Validators": &stakingtypes.QueryValidatorsResponse{Validators: []stakingtypes.Validator{staked("alder", false), staked("birch", false), staked("cedar", true)}},
			"QueryAllPairsValConsAddrByConsumer": &providertypes.QueryAllPairsValConsAddrByConsumerResponse{
				PairValConAddr: []*providertypes.PairValConAddrProviderAndConsumer{{ProviderAddress: valcons("hub", "birch"), ConsumerAddress: valcons("hub", "assigned")}},
			},
			"QueryValidatorProviderAddr": &providertypes.QueryValidatorProviderAddrResponse{ProviderAddress: valcons("hub", "birch")},
		}),
	})
	require.NoError(t, err)
	shown := func(key string) stakingtypes.Validator {
		r, err := v.rosterAt(t.Context(), 0)
		require.NoError(t, err)
		return r.byKey[addressOf(publicKey(key))].validator
	}
	nameless := shown("assigned")
	require.Equal(t, valcons("fern", "assigned"), nameless.GetMoniker())
	require.Regexp(t, "^fernvaloper"+standInMark, nameless.OperatorAddress)

	providerDown.Store(false)
	for shown("assigned").GetMoniker() != "birch" {
		v.rosters.Purge() // as at a new block
		time.Sleep(50 * time.Millisecond)
	}
	providerDown.Store(true)
	v.rosters.Purge()
	for key, name := range map[string]string{"alder": "alder", "assigned": "birch", "cedar": "cedar", "replaced": "birch"} {
		require.Equal(t, name, shown(key).GetMoniker())
		require.Equal(t, key == "cedar", shown(key).Jailed)
	}
	require.Equal(t, nameless.OperatorAddress, shown("assigned").OperatorAddress)
}

func TestAChainWithNeitherStakingNorSlashingHasUptimesAndJailing(t *testing.T) {
	address := func(name string) [][]byte { return [][]byte{addressBytes(valcons("", name))} }
	signer := types.Signer{Name: "alder", Address: valcons("fern", "alder"), PubKey: publicKey("alder"), Power: 1, SeatedSince: 20, MissedBlocks: 7, Details: types.Details{Website: "w"}}
	v, err := Open(t.Context(), Config{RPC: cannedNode(t, new(atomic.Bool), map[string]proto.Message{
		"Signers": &types.QuerySignersResponse{Signers: []types.Signer{signer}},
		"FormerSigners": &types.QueryFormerSignersResponse{
			Signers: []types.FormerSigner{{PubKey: publicKey("silent")}, {PubKey: publicKey("cheat")}, {PubKey: publicKey("dropped")}},
			Shed:    address("silent"), Convicted: address("cheat"),
		},
	})})
	require.NoError(t, err)
	get := func(path string) string {
		recorder := httptest.NewRecorder()
		v.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, "*", recorder.Header().Get("Access-Control-Allow-Origin"))
		return recorder.Body.String()
	}
	require.Contains(t, get("/cosmos/slashing/v1beta1/params"), `"signed_blocks_window":"50"`)
	require.Regexp(t, signer.Address+`.*"index_offset":"30".*"missed_blocks_counter":"7"`, get("/cosmos/slashing/v1beta1/signing_infos?pagination.limit=1"), "a signer comes first")
	require.Contains(t, get("/cosmos/slashing/v1beta1/signing_infos/"+valcons("fern", "cheat")), `"tombstoned":true`)
	require.Contains(t, get("/cosmos/staking/v1beta1/validators?status=BOND_STATUS_BONDED"), `"moniker":"alder","identity":"","website":"w"`)
	r, err := v.rosterAt(t.Context(), 0)
	require.NoError(t, err)
	for name, jailed := range map[string]bool{"alder": false, "silent": true, "cheat": true, "dropped": false} {
		require.Equal(t, jailed, r.byKey[addressOf(publicKey(name))].validator.Jailed, name)
	}
}

func TestAChainThatLacksTheModuleIsLeftToItsNode(t *testing.T) {
	v, err := Open(t.Context(), Config{RPC: cannedNode(t, new(atomic.Bool), map[string]proto.Message{})})
	require.NoError(t, err)
	_, err = v.rosterAt(t.Context(), 0)
	require.ErrorIs(t, err, errPass)
}
