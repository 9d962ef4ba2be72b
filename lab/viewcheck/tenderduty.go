package viewcheck

import (
	"context"
	"errors"
	"fmt"
	"strings"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	slashing "github.com/cosmos/cosmos-sdk/x/slashing/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/gorilla/websocket"
)

// Duty is what tenderduty knows of its validator.
type Duty struct {
	// Address is what it looks for in commits, in hex.
	Name, Address              string
	Bonded, Jailed, Tombstoned bool
	Missed, Window             int64
}

// Tenderduty has the two settings that matter: a node's url, and the valoper_address.
type Tenderduty struct {
	RPC, Valoper string
	// Height is zero for the latest, which is all that the real one asks for.
	Height int64
}

// Poll makes the queries that tenderduty makes each minute.
func (t Tenderduty) Poll(ctx context.Context) (Duty, error) {
	client, err := rpchttp.New(t.RPC, "/websocket")
	if err != nil {
		return Duty{}, err
	}
	ask := func(method string, request, answer proto.Message) error {
		data, _ := proto.Marshal(request) // it has only strings
		result, err := client.ABCIQueryWithOptions(ctx, method, data, rpcclient.ABCIQueryOptions{Height: t.Height})
		if err == nil && result.Response.Value == nil {
			err = errors.New(result.Response.Log)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", method, err)
		}
		return proto.Unmarshal(result.Response.Value, answer)
	}
	var (
		found  staking.QueryValidatorResponse
		key    ed25519.PubKey
		info   slashing.QuerySigningInfoResponse
		params slashing.QueryParamsResponse
	)
	if err := ask("/cosmos.staking.v1beta1.Query/Validator", &staking.QueryValidatorRequest{ValidatorAddr: t.Valoper}, &found); err != nil {
		return Duty{}, err
	}
	if err := key.Unmarshal(found.Validator.ConsensusPubkey.Value); err != nil {
		return Duty{}, err
	}
	prefix, _, _ := strings.Cut(t.Valoper, "valoper")
	valcons, err := bech32.ConvertAndEncode(prefix+"valcons", key.Address())
	err = errors.Join(err,
		ask("/cosmos.slashing.v1beta1.Query/SigningInfo", &slashing.QuerySigningInfoRequest{ConsAddress: valcons}, &info),
		ask("/cosmos.slashing.v1beta1.Query/Params", &slashing.QueryParamsRequest{}, &params))
	return Duty{
		Name: found.Validator.GetMoniker(), Address: key.Address().String(), Bonded: found.Validator.IsBonded(), Jailed: found.Validator.Jailed,
		Tombstoned: info.ValSigningInfo.Tombstoned, Missed: info.ValSigningInfo.MissedBlocksCounter, Window: params.Params.SignedBlocksWindow,
	}, err
}

// NextProposer subscribes as tenderduty does, and waits for a block.
func (t Tenderduty) NextProposer(ctx context.Context) (address string, _ error) {
	conn, _, err := websocket.DefaultDialer.DialContext(ctx, strings.Replace(t.RPC, "http", "ws", 1)+"/websocket", nil) //nolint:bodyclose // it need not be
	if err != nil {
		return "", err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for _, event := range []string{"NewBlock", "Vote"} {
		request := map[string]any{"jsonrpc": "2.0", "id": 1, "method": "subscribe", "params": map[string]string{"query": "tm.event='" + event + "'"}}
		err = errors.Join(err, conn.WriteJSON(request))
	}
	for err == nil && address == "" {
		var reply struct {
			Result struct {
				Data struct {
					Value struct {
						Block struct {
							Header struct {
								Proposer string `json:"proposer_address"`
							}
						}
					}
				}
			}
		}
		err = conn.ReadJSON(&reply)
		address = reply.Result.Data.Value.Block.Header.Proposer
	}
	return address, err
}
