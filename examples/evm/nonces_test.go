package main

import (
	"context"
	"encoding/json"
	"errors"
	"testing"

	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/ethclient"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// saysZero is cosmos/evm, after any failure to read an account.
type saysZero struct{}

func (saysZero) GetTransactionCount(common.Address, json.RawMessage) hexutil.Uint64 { return 0 }

type failingAccounts struct {
	authtypes.QueryClient
	failure error
}

func (f failingAccounts) AccountInfo(context.Context, *authtypes.QueryAccountInfoRequest, ...grpc.CallOption) (*authtypes.QueryAccountInfoResponse, error) {
	return nil, f.failure
}

func TestANonceIsZeroOnlyIfTheNodeSaysSo(t *testing.T) {
	ask := func(failure error) error {
		server := ethrpc.NewServer()
		defer server.Stop()
		checked := checkedAPIs{namespaces: []string{"eth"}, eth: nulls{accounts: failingAccounts{failure: failure}}}
		for _, api := range checked.before(nil, []ethrpc.API{{Namespace: "eth", Service: saysZero{}}}) {
			require.NoError(t, server.RegisterName(api.Namespace, api.Service))
		}
		_, err := ethclient.NewClient(ethrpc.DialInProc(server)).NonceAt(t.Context(), common.Address{1}, nil)
		return err
	}
	require.NoError(t, ask(status.Error(codes.NotFound, "no such account")))
	require.ErrorContains(t, ask(errors.New("catching up")), "catching up")
}
