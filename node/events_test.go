package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

// An unmodified validator vouches for a block only by the next, so while it is down, the last block is committed and not served.
func TestASubscriberHearsOfTheBlockAfterTheOneThatStatusShows(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			validator, p := nodes[0], nodes[1]
			validator.kind = stockDaemon
			start(nodes...)
			p.awaitReady(3)
			if validator.kill(); restarted {
				p.stop()
				start(p)
			}
			var socket *websocket.Conn
			p.await("open a websocket", func() bool {
				socket, _, _ = websocket.DefaultDialer.Dial("ws://"+p.rpc+"/websocket", nil) //nolint:bodyclose // it needs no closing
				return socket != nil
			})
			defer socket.Close()
			next := func() (height int64) { // 0 for the answer to the call
				var message struct {
					Error  any
					Result struct {
						Data struct {
							Value struct {
								Header struct {
									Height int64 `json:",string"`
								}
							}
						}
					}
				}
				require.NoError(t, socket.ReadJSON(&message))
				require.Nil(t, message.Error)
				return message.Result.Data.Value.Header.Height
			}
			require.NoError(t, errors.Join(socket.SetReadDeadline(time.Now().Add(patience)),
				socket.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","id":1,"method":"subscribe","params":["tm.event='NewBlockHeader'"]}`))))
			first := next()
			shown := must(p.Status(t.Context())).SyncInfo.LatestBlockHeight
			start(validator)
			if first == 0 {
				first = next()
			}
			require.Positive(t, first)
			require.LessOrEqual(t, first, shown+1)
		})
	}
}
