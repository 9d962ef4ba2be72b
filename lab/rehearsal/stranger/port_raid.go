package stranger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/wait"
)

// A portRaid is one attack on one of a node's ports.
type portRaid struct {
	*campaign
	ctx     context.Context
	attack  *attack
	node    Node
	address string
}

func (r *portRaid) every(pause time.Duration, act func()) {
	r.repeat(r.ctx, r.attack, r.node, pause, act)
}

func (r *portRaid) delivered() { r.tally.add(r.attack.name, 1) }

// share is how many connections this stranger opens, of so many that the band must between them: no fewer than least, since
// a node that has more strangers has more room. Short of full volume, neither it nor the rehearsal's proxies must run out of descriptors.
func (r *portRaid) share(total, least int) int {
	const mostForOneAttack, sparedForProxies = 1500, 20
	each := func() int { return max(least, (total+r.band.Size-1)/r.band.Size) }
	if !r.volume.spares {
		return each()
	}
	if r.node.Proxied {
		total, least = total/sparedForProxies, 1
	}
	return max(1, min(each(), mostForOneAttack/len(r.Nodes)))
}

// hold keeps so many connections open. On each it says opening, and then reads nothing and writes drip every few
// seconds, which also tells it when the node has hung up. Each connection that takes its opening counts as delivered.
func (r *portRaid) hold(connections int, opening func() string, drip string) {
	const dripPause = 3 * time.Second
	var all sync.WaitGroup
	defer all.Wait()
	for range connections {
		all.Go(func() {
			r.every(r.volume.redialPause, func() {
				socket, err := r.dial(r.ctx, r.address, true)
				if err != nil {
					wait.Sleep(r.ctx, dripPause)
					return
				}
				defer socket.Close()
				defer context.AfterFunc(r.ctx, func() { _ = socket.Close() })()
				if _, err = io.WriteString(socket, opening()); err == nil {
					r.delivered()
				}
				for wait.Sleep(r.ctx, dripPause) && err == nil {
					_, err = io.WriteString(socket, drip)
				}
			})
		})
		wait.Sleep(r.ctx, 2*time.Millisecond)
	}
}

// flood posts one request after another, and reads the answers. A request counts as delivered if it has
// any answer, a refusal too, or if the node took it whole and then kept the stranger waiting until it gave up.
func (r *portRaid) flood(pause time.Duration, request func() (path, body string)) {
	client := r.httpClient()
	defer client.CloseIdleConnections()
	r.every(pause, func() {
		path, body := request()
		var taken atomic.Bool
		trace := &httptrace.ClientTrace{WroteRequest: func(wrote httptrace.WroteRequestInfo) { taken.Store(wrote.Err == nil) }}
		err := post(httptrace.WithClientTrace(r.ctx, trace), client, r.address+path, body, io.Discard)
		if err == nil || taken.Load() && errors.Is(err, context.DeadlineExceeded) {
			r.delivered()
		}
	})
}

func (s *stranger) httpClient() *http.Client {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return s.dial(ctx, address, false) }
	return &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DialContext: dial, DisableCompression: true}}
}

func post(ctx context.Context, client *http.Client, url, body string, answer io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+url, strings.NewReader(body))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(answer, response.Body)
	return err
}

// rawPost spells the head of a request that promises so many bytes.
func rawPost(path string, promised int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", path, promised)
}

// call spells a JSON-RPC request.
func call(method, params string, args ...any) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":{%s}}`, method, fmt.Sprintf(params, args...))
}
