package daemon

import (
	"context"
	"reflect"
	"testing"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/ready"
	"example.org/changeover/x/changeover/types"
)

// lenient accepts every transaction, and proposes what it is offered.
type lenient struct{ servertypes.Application }

func (lenient) CommitMultiStore() storetypes.CommitMultiStore { return nil }

func (lenient) CheckTx(*abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	return &abci.ResponseCheckTx{}, nil
}

func (lenient) PrepareProposal(req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return &abci.ResponsePrepareProposal{Txs: req.Txs}, nil
}

// create calls a creator as a start command would, whatever its SDK's arguments are.
func create(newApp servertypes.AppCreator, options servertypes.AppOptions) servertypes.Application {
	var args []reflect.Value
	for arg := range reflect.TypeOf(newApp).Ins() {
		args = append(args, reflect.Zero(arg))
	}
	args[len(args)-1] = reflect.ValueOf(options)
	return reflect.ValueOf(newApp).Call(args)[0].Interface().(servertypes.Application)
}

func withRoomAmongTen() servertypes.Application {
	newApp := reflect.MakeFunc(reflect.TypeFor[servertypes.AppCreator](), func([]reflect.Value) []reflect.Value {
		return []reflect.Value{reflect.ValueOf(lenient{})}
	}).Interface().(servertypes.AppCreator)
	settings := viper.New()
	settings.Set("mempool.size", 10)
	return create(WithRoom(newApp), settings)
}

func TestAMempoolThatFillsBeforeAnyPlanKeepsRoomForHeartbeats(t *testing.T) {
	app := withRoomAmongTen()
	var taken int
	for range 10 {
		res, err := app.CheckTx(&abci.RequestCheckTx{Tx: []byte("a payment"), Type: abci.CheckTxType_New})
		require.NoError(t, err)
		if res.IsOK() {
			taken++
		}
	}
	require.Equal(t, 8, taken)
}

func TestADaemonsOwnStartCommandKeepsRoomForHeartbeats(t *testing.T) {
	app := withRoomAmongTen()
	check := func(tx []byte) uint32 {
		res, err := app.CheckTx(&abci.RequestCheckTx{Tx: tx, Type: abci.CheckTxType_New})
		require.NoError(t, err)
		return res.Code
	}
	heartbeat, err := types.HeartbeatTx(&types.MsgHeartbeat{Height: 1})
	require.NoError(t, err)
	payment := []byte("a payment")

	require.Zero(t, check(heartbeat))
	for range 7 {
		require.Zero(t, check(payment))
	}
	require.Equal(t, sdkerrors.ErrMempoolIsFull.ABCICode(), check(payment), "the last fifth is for heartbeats")
	require.Zero(t, check(heartbeat))

	proposal, err := app.PrepareProposal(&abci.RequestPrepareProposal{Txs: [][]byte{payment}, MaxTxBytes: 1 << 20})
	require.NoError(t, err)
	require.Contains(t, proposal.Txs, heartbeat)

	room, err := app.Query(context.Background(), &abci.RequestQuery{Path: ready.RoomQuery})
	require.NoError(t, err)
	require.True(t, room.IsOK())
}
