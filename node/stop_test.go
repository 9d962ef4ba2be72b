package node_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/node"
)

const (
	hasAStuckServer = "has a server that never ends"
	hasASlowServer  = "has a server that ends once its home has a file"
)

func init() {
	options[hasAStuckServer] = node.Options{PostSetup: func(*server.Context, client.Context, context.Context, *errgroup.Group) error { select {} }}
	options[hasASlowServer] = node.Options{PostSetup: func(serverCtx *server.Context, _ client.Context, _ context.Context, _ *errgroup.Group) error {
		for ; ; time.Sleep(500 * time.Millisecond) {
			if _, err := os.Stat(filepath.Join(serverCtx.Config.RootDir, "end")); err == nil {
				return nil
			}
		}
	}}
}

// serveREST comes after any other change to app.toml.
func (p *process) serveREST() (address string) {
	address = testport.Reserve(p.t)
	settings, _ := os.ReadFile(p.path("config", "app.toml")) // a fast node has none
	settings = fmt.Appendf(settings, "\n[api]\nenable = true\naddress = 'tcp://%s'\n[grpc-web]\nenable = true\n", address)
	require.NoError(p.t, os.WriteFile(p.path("config", "app.toml"), settings, 0o600))
	return address
}

// waysToPay each return nil for code 0.
func (p *process) waysToPay(rest string) map[string]func(cmttypes.Tx) error {
	ctx, service := p.t.Context(), txService(p.t, p)
	accepted := func(code uint32, err error) error {
		if code != 0 {
			return fmt.Errorf("code %d", code)
		}
		return err
	}
	request := func(tx cmttypes.Tx) *txtypes.BroadcastTxRequest {
		return &txtypes.BroadcastTxRequest{TxBytes: tx, Mode: txtypes.BroadcastMode_BROADCAST_MODE_SYNC}
	}
	return map[string]func(cmttypes.Tx) error{
		"RPC": func(tx cmttypes.Tx) error {
			res, err := p.BroadcastTxSync(ctx, tx)
			if err != nil {
				return err
			}
			return accepted(res.Code, nil)
		},
		"RPC, for the result": func(tx cmttypes.Tx) error {
			res, err := p.BroadcastTxCommit(ctx, tx)
			if err != nil {
				return err
			}
			return accepted(res.CheckTx.Code+res.TxResult.Code, nil)
		},
		"REST": func(tx cmttypes.Tx) error { return accepted(postREST(ctx, http.DefaultClient, rest, tx)) },
		"gRPC": func(tx cmttypes.Tx) error {
			res, err := service.BroadcastTx(ctx, request(tx))
			if err != nil {
				return err
			}
			return accepted(res.TxResponse.Code, nil)
		},
		"websocket": func(tx cmttypes.Tx) error {
			socket, response, err := websocket.DefaultDialer.DialContext(ctx, "ws://"+p.rpc+"/websocket", nil)
			if err != nil {
				return err
			}
			defer socket.Close()
			call := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"broadcast_tx_sync","params":[%q]}`, base64.StdEncoding.EncodeToString(tx))
			var answer rpctypes.RPCResponse
			if err = errors.Join(response.Body.Close(), socket.WriteMessage(websocket.TextMessage, call), socket.ReadJSON(&answer)); err == nil && !bytes.Contains(answer.Result, []byte(`"code":0`)) {
				err = errors.New(answer.String())
			}
			return err
		},
		"gRPC-web": func(tx cmttypes.Tx) error {
			message := must(request(tx).Marshal())
			frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
			response, err := http.Post("http://"+rest+"/cosmos.tx.v1beta1.Service/BroadcastTx", "application/grpc-web+proto", bytes.NewReader(frame))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if frame, err = io.ReadAll(response.Body); err != nil || len(frame) < 5 {
				return errors.Join(err, errors.New("no message: "+response.Header.Get("Grpc-Message")))
			}
			var reply txtypes.BroadcastTxResponse
			if err := reply.Unmarshal(frame[5:][:binary.BigEndian.Uint32(frame[1:])]); err != nil {
				return err
			}
			return accepted(reply.TxResponse.Code, nil)
		},
	}
}

// stopWhileWalletsWait also has a connection open at each port, which sends nothing. ready returns when the wallets are to pay.
func (p *process) stopWhileWalletsWait(rest string, ready func()) map[string]error {
	ways, waiting, account := p.waysToPay(rest), map[string]chan error{}, uint64(0)
	for _, address := range []string{p.grpc, rest, p.rpc} {
		p.await("listen", func() bool {
			idle, err := net.Dial("tcp", address)
			if err == nil {
				p.t.Cleanup(func() { _ = idle.Close() })
			}
			return err == nil
		})
	}
	ready()
	for way, pay := range ways {
		account++
		tx, answer := payment(p.t, account), make(chan error, 1)
		waiting[way] = answer
		go func() { answer <- pay(tx) }()
	}
	p.await("take every payment", func() bool {
		taken := 0
		for _, answer := range waiting {
			taken += len(answer)
		}
		held, err := p.NumUnconfirmedTxs(p.t.Context())
		return err == nil && taken+held.Total >= len(ways)
	})
	p.stop()
	require.Empty(p.t, p.logLines("Gave up"))
	told := map[string]error{}
	for way, answer := range waiting {
		told[way] = <-answer
	}
	return told
}

func leavesItOpen(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "may still take effect") || strings.Contains(err.Error(), "timed out waiting"))
}

func TestAStopInAStallAnswersEveryInterfaceAndNoIdleConnectionHoldsItUp(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, leaver := nodes[0], nodes[1]
	validator.config.Consensus.TimeoutCommit, leaver.config.Consensus.TimeoutCommit = 2*time.Second, 2*time.Second
	rest := leaver.serveREST()
	start(nodes...)
	for way, err := range leaver.stopWhileWalletsWait(rest, func() {
		leaver.submit(payment(t, 20))
		validator.kill()
	}) {
		assert.True(t, leavesItOpen(err), "%s: %v", way, err)
	}
}

// An unmodified validator vouches for a block only by the next, which here comes after the stop.
func TestAStopAnswersWalletsWhoseBlockIsYetToBeVouchedFor(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, leaver := nodes[0], nodes[1]
	validator.kind = stockDaemon
	validator.config.Consensus.TimeoutCommit, leaver.config.Consensus.TimeoutCommit = 5*time.Second, 5*time.Second
	standard(leaver)
	start(nodes...)
	leaver.awaitReady(2)
	tx, told := payment(t, 1), make(chan error, 1)
	pay := leaver.waysToPay("")["RPC"]
	go func() { told <- pay(tx) }()
	height := validator.awaitSaved(tx)
	leaver.await("commit the payment", func() bool { return leaver.status().Height >= height })
	validator.kill()
	leaver.stop()
	require.NoError(t, <-told)
}

func TestANodeThatGivesUpOnACleanStopHasHandedOnAndSaysSoByItsExit(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.kind = hasAStuckServer
	start(p)
	p.awaitReady(2)
	p.signal(syscall.SIGTERM)
	p.cmd = nil
	require.Error(t, <-p.exited)
	require.NotEmpty(t, p.logLines("send peers the mempool"))
	require.NotEmpty(t, p.logLines("gave up waiting for a clean stop"))
}

func TestAPauseDuringAStopDoesNotMakeItUnclean(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.kind = hasASlowServer
	start(p)
	p.awaitReady(2)
	p.signal(syscall.SIGTERM)
	p.awaitLog("wait for running calls")
	p.signal(syscall.SIGSTOP)
	time.Sleep(11 * time.Second) // longer than a step may take
	require.NoError(t, os.WriteFile(p.path("end"), nil, 0o600))
	p.signal(syscall.SIGCONT)
	p.awaitCleanExit()
}
