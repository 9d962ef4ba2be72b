package rpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
)

func TestARequestOfManyValuesIsRefusedBeforeItIsDecoded(t *testing.T) {
	s, crowd := newSite(t, nil), "["+strings.Repeat("{},", 300_000)+"{}]"
	for name, c := range map[string]struct{ path, body string }{
		"a batch":           {"/", crowd},
		"an id":             {"/", `{"method":"health","id":` + crowd + "}"},
		"beside an address": {"/health", crowd},
	} {
		var before, after runtime.MemStats
		answer := httptest.NewRecorder()
		runtime.ReadMemStats(&before)
		s.server.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, c.path, strings.NewReader(c.body)))
		runtime.ReadMemStats(&after)
		assert.Less(t, int(after.TotalAlloc-before.TotalAlloc), 10*len(c.body), name)
		assert.True(t, strings.Contains(answer.Body.String(), "values"), name)
	}
	assert.Contains(t, ask(t, s.socket(wallet), crowd), "values")
}

func TestWhatIsStillComingInTakesRoom(t *testing.T) {
	const each, room = 400 << 10, 1 << 20
	for name, open := range map[string]func(site) net.Conn{
		"an address": func(s site) net.Conn { return s.say(stranger, "GET /health?"+strings.Repeat("0", each)) },
		"short headers": func(s site) net.Conn {
			return s.say(stranger, "GET /health HTTP/1.1\r\n"+strings.Repeat("a:\r\n", each/128))
		},
		"a second request": func(s site) net.Conn {
			return s.say(stranger, "GET /health HTTP/1.1\r\nHost: node\r\n\r\nGET /health?"+strings.Repeat("0", each))
		},
		"a websocket's message": func(s site) net.Conn {
			socket := s.socket(stranger)
			message, err := socket.NextWriter(websocket.TextMessage)
			require.NoError(s.t, err)
			_, _ = message.Write(make([]byte, each)) // the server may have hung up
			return socket.NetConn()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, nil, func(server *Server) { server.shares.buffers = fair.NewPool(room) })
			ended := make(chan error, 3)
			for range cap(ended) {
				conn := open(s)
				require.NoError(t, conn.SetReadDeadline(time.Now().Add(8*time.Second))) // before the server's own
				go func() {
					_, err := io.Copy(io.Discard, conn)
					ended <- err
				}()
			}
			require.False(t, errors.Is(<-ended, os.ErrDeadlineExceeded), "all three were kept")
			require.Contains(t, s.call(wallet, "health"), "well")
		})
	}
}

func TestAConnectionGivesUpTheRoomOfEachRequest(t *testing.T) {
	s := newSite(t, nil, func(server *Server) { server.shares.buffers = fair.NewPool(1 << 20) })
	padding, socket := strings.Repeat(" ", 400<<10), s.socket(wallet)
	for range 5 {
		require.Contains(t, ask(t, socket, `{"jsonrpc":"2.0","id":1,"method":"health"}`+padding), "well")
	}
	head := "GET /health HTTP/1.1\r\nHost: node\r\nPadding: a" + padding + "\r\n"
	answers, err := io.ReadAll(s.say(wallet, strings.Repeat(head+"\r\n", 4)+head+"Connection: close\r\n\r\n"))
	require.NoError(t, err)
	require.Equal(t, 5, strings.Count(string(answers), "well"))
}

func TestARequestOfUnknownLengthTakesOnlyTheRoomThatItNeeds(t *testing.T) {
	s := newSite(t, nil, func(server *Server) { server.shares.buffers = fair.NewPool(1 << 20) })
	s.server.shares.buffers.Take(fair.ClientAt(wallet+":1"), 1<<20, func() {})
	for padding, want := range map[int]string{0: "well", fair.UnmeteredBytes: "the node is busy"} {
		body := `{"jsonrpc":"2.0","id":1,"method":"health"}` + strings.Repeat(" ", padding)
		const head = "POST / HTTP/1.1\r\nHost: node\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
		answer, _ := io.ReadAll(s.say(wallet, fmt.Sprintf(head+"%x\r\n%s\r\n0\r\n\r\n", len(body), body))) // a refusal may end with a reset
		require.Contains(t, string(answer), want)
	}
}

func FuzzNoStringHidesOrAddsValues(f *testing.F) {
	for _, seed := range []string{`""`, `"\""`, `"\\"`, `"\\\"["`, `"`, `"\`, `{"a":"]]"}`, `"` + strings.Repeat("[", 2*deepest) + `"`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		err := checkShape(text, 0)
		if json.Unmarshal(text, new(string)) == nil {
			require.NoError(t, err)
		}
		if err == nil {
			require.Zero(t, testing.AllocsPerRun(100, func() { _ = checkShape(text, 0) }))
		}
		if json.Valid(text) {
			require.Error(t, checkShape([]byte("["+string(text)+","+strings.Repeat("[", deepest)), 0))
		}
	})
}
