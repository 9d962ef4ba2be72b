package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/types/tx"
)

// The ways to broadcast, as a record's methods. The last two have their results written as the first has.
const (
	bySync   = "broadcast_tx_sync"
	byAsync  = "broadcast_tx_async"
	byCommit = "broadcast_tx_commit"
	byGRPC   = "grpc_broadcast"
	byREST   = "rest_broadcast"
)

var ways = []string{bySync, byAsync, byCommit, byGRPC, byREST}

// nodeError is an error in a node's own words, as opposed to the lack of an answer.
type nodeError string

func (e nodeError) Error() string { return string(e) }

// send falls back on the RPC while a node has no port open for another way.
func (l line) send(ctx context.Context, way string, signed cmttypes.Tx) exchange {
	p := params{"tx": base64.StdEncoding.EncodeToString(signed)}
	if way != byGRPC && way != byREST {
		return l.call(ctx, way, p)
	}
	address := l.node.ports.address(ctx, way)
	if address == "" {
		return l.call(ctx, bySync, p)
	}
	post := l.postREST
	if way == byGRPC {
		post = postGRPC
	}
	return l.exchange(ctx, way, p, func(ctx context.Context) (json.RawMessage, error) {
		result, err := post(ctx, address, signed)
		if err != nil {
			return nil, err
		}
		return cmtjson.Marshal(result)
	})
}

// postGRPC speaks HTTP/2 itself, since a gRPC client gives a broken connection the same status as a node's refusal.
func postGRPC(ctx context.Context, address string, signed cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	const prefix = 5
	message := must((&tx.BroadcastTxRequest{TxBytes: signed, Mode: tx.BroadcastMode_BROADCAST_MODE_SYNC}).Marshal())
	transport := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true}
	transport.Protocols.SetUnencryptedHTTP2(true)
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	ending, body, err := fetch(ctx, &http.Client{Transport: transport}, address+"/cosmos.tx.v1beta1.Service/BroadcastTx", "application/grpc", frame)
	if err != nil {
		return nil, err
	}
	var answer tx.BroadcastTxResponse
	if status := ending.Get("Grpc-Status"); status != "" && status != "0" {
		words, _ := url.PathUnescape(ending.Get("Grpc-Message"))
		return nil, nodeError(fmt.Sprintf("status %s: %s", status, words))
	} else if status == "" || len(body) < prefix || answer.Unmarshal(body[prefix:]) != nil || answer.TxResponse == nil {
		return nil, errors.New("the call was cut short")
	}
	return &coretypes.ResultBroadcastTx{Code: answer.TxResponse.Code, Log: answer.TxResponse.RawLog}, nil
}

func (l line) postREST(ctx context.Context, address string, signed cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	request := must(json.Marshal(map[string]any{"tx_bytes": []byte(signed), "mode": "BROADCAST_MODE_SYNC"}))
	_, body, err := fetch(ctx, l.http, address+"/cosmos/tx/v1beta1/txs", "application/json", request)
	if err != nil {
		return nil, err
	}
	var answer struct {
		Code     int    `json:"code"`
		Message  string `json:"message"`
		Response *struct {
			Code uint32 `json:"code"`
			Log  string `json:"raw_log"`
		} `json:"tx_response"`
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return nil, err
	} else if answer.Response == nil {
		return nil, nodeError(fmt.Sprintf("status %d: %s", answer.Code, answer.Message))
	}
	return &coretypes.ResultBroadcastTx{Code: answer.Response.Code, Log: answer.Response.Log}, nil
}

// fetch returns the headers with the trailers among them, and the body.
func fetch(ctx context.Context, client *http.Client, address, kind string, content []byte) (http.Header, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(content))
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Content-Type", kind)
	response, err := client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	maps.Copy(response.Header, response.Trailer)
	return response.Header, body, err
}
