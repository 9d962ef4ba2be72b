package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/gorilla/websocket"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.org/changeover/lab/internal/jsonrpc"
)

// A way sends one payment to the first validator, and returns once that has code 0.
type way func(ctx context.Context, tx []byte) error

// ways are those other than lasting connections to the RPC. What each opens lasts as long as ctx.
var ways = map[string]func(ctx context.Context, n *network) (way, error){
	"redial": byRedialling, "rest": byREST, "grpc": byGRPC, "websocket": byWebsocket,
}

func byRedialling(_ context.Context, n *network) (way, error) {
	return func(ctx context.Context, tx []byte) error {
		conn, err := jsonrpc.Dial(ctx, n.rpcs[0].Address)
		if err != nil {
			return err
		}
		defer conn.Close()
		answer, err := conn.Broadcast(time.Time{}, false, tx)
		if err == nil && !bytes.Contains(answer, []byte(`"result":{"code":0,`)) {
			err = fmt.Errorf("%s", answer)
		}
		return err
	}, nil
}

func byREST(_ context.Context, n *network) (way, error) {
	client := dial(n.rest).HTTP
	return func(ctx context.Context, tx []byte) error {
		body, _ := json.Marshal(jsonrpc.Params{"tx_bytes": tx, "mode": "BROADCAST_MODE_SYNC"}) // it has only strings
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+n.rest+"/cosmos/tx/v1beta1/txs", bytes.NewReader(body))
		if err != nil {
			return err
		}
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var answer struct {
			Result *struct{ Code uint32 } `json:"tx_response"`
		}
		if body, err = io.ReadAll(response.Body); err != nil || json.Unmarshal(body, &answer) != nil || answer.Result == nil || answer.Result.Code != 0 {
			return errors.Join(err, fmt.Errorf("%s", body))
		}
		return nil
	}, nil
}

func byGRPC(ctx context.Context, n *network) (way, error) {
	conn, err := grpc.NewClient(n.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return func(ctx context.Context, tx []byte) error {
		answer, err := txtypes.NewServiceClient(conn).BroadcastTx(ctx, &txtypes.BroadcastTxRequest{TxBytes: tx, Mode: txtypes.BroadcastMode_BROADCAST_MODE_SYNC})
		if err == nil && answer.TxResponse.Code != 0 {
			err = errors.New(answer.TxResponse.RawLog)
		}
		return err
	}, nil
}

func byWebsocket(ctx context.Context, n *network) (way, error) {
	conn, response, err := websocket.DefaultDialer.DialContext(ctx, "ws://"+n.rpcs[0].Address+"/websocket", nil)
	if err != nil {
		return nil, err
	}
	_ = response.Body.Close()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var writing sync.Mutex
	var calls int
	var awaited sync.Map // of channels, by ID
	go func() {
		for {
			var reply rpctypes.RPCResponse
			if err := conn.ReadJSON(&reply); err != nil {
				n.fail(fmt.Errorf("read the websocket: %w", err))
				return
			}
			if answered, found := awaited.LoadAndDelete(reply.ID); found {
				answered.(chan rpctypes.RPCResponse) <- reply
			}
		}
	}()
	return func(ctx context.Context, tx []byte) error {
		answered := make(chan rpctypes.RPCResponse, 1)
		writing.Lock()
		calls++
		awaited.Store(rpctypes.JSONRPCIntID(calls), answered)
		err := conn.WriteJSON(jsonrpc.Params{"jsonrpc": "2.0", "id": calls, "method": "broadcast_tx_sync", "params": jsonrpc.Params{"tx": tx}})
		if writing.Unlock(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case reply := <-answered:
			if !jsonrpc.IsAccepted(reply.Result) {
				return fmt.Errorf("%s%s", reply.Result, fmt.Sprint(reply.Error))
			}
			return nil
		}
	}, nil
}
