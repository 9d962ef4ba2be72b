package gateway

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	maxRequestBytes = 16 << 20
	maxReplyBytes   = 256 << 20
	// requestTimeout allows for the results of a huge block. Dead nodes are found by probing.
	requestTimeout = 2 * time.Minute
	// outageTimeout is how long a request waits for there to be any fit node.
	outageTimeout = 3 * time.Second
	retryInterval = 20 * time.Millisecond
	// maxLackingNodes bounds how many nodes are asked for something that the first lacks.
	maxLackingNodes = 4
)

// forwarder serves one protocol, RPC or gRPC, from the pool's nodes.
type forwarder struct {
	pool *pool
	// A node may hold back its answers to broadcasts, which must then leave connections for all else.
	reads, broadcasts http.RoundTripper
	address           func(Node) string
	drain             time.Duration // the least grace of a broadcast
}

func (f *forwarder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == servicePath {
		f.pool.streamService(w, r)
		return
	}
	if r.Header.Get("Upgrade") != "" || strings.HasSuffix(r.URL.Path, "/ServerReflectionInfo") {
		f.stream(w, r)
		return
	}
	body, err := readAtMost(r.Body, maxRequestBytes)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	switch answer, all := f.answer(r.WithContext(ctx), body); {
	case answer == nil:
		unavailable(w)
	case len(all) > 1 && isBroadcast(r, body) && (answer.refuses(r) || answer.deniesWhatOthersMayHave(all)):
		inDoubt(w)
	default:
		answer.write(w)
	}
}

// answer asks nodes until one gives a reply worth passing on. It returns nil if none replies.
// It also returns what came of each attempt, with nil for one that failed.
func (f *forwarder) answer(r *http.Request, body []byte) (_ *reply, all []*reply) {
	var lacking []int // nodes without what was asked for
	var first *reply  // what the first of them said
	pinned := r.Header.Get(NodeHeader) != ""
	// Answering a huge request can itself make a node look late. Each time that one
	// is cut short, the next gets longer, or it would go round the nodes for ever.
	var grace time.Duration
	for began := time.Now(); r.Context().Err() == nil; {
		node, ok := f.pool.choose(r.Header, lacking)
		if !ok {
			if pinned || first != nil || time.Since(began) > outageTimeout {
				break
			}
			wait.Sleep(r.Context(), retryInterval)
			continue
		}
		answer, err := f.ask(node, r, body, grace)
		all = append(all, answer)
		switch {
		case err != nil:
			grace = 2 * time.Since(began)
			if pinned || !wait.Sleep(r.Context(), retryInterval) {
				return first, all
			}
		case !pinned && f.goesBackwards(answer) && f.pool.settling(),
			!pinned && answer.unsure() && time.Since(began) < outageTimeout:
			wait.Sleep(r.Context(), retryInterval)
		case answer.lacking() && len(lacking) < maxLackingNodes-1:
			if lacking = append(lacking, node.index); first == nil {
				first = answer
			}
		default:
			return answer, all
		}
	}
	return first, all
}

// goesBackwards reports whether a reply may come from a node that is behind its predecessor.
func (f *forwarder) goesBackwards(answer *reply) bool {
	if tip, ok := answer.tip(); ok {
		return f.pool.regresses(tip)
	}
	return answer.tooEarly()
}

// ask sends the request to one node and reads its whole reply, so that a node dying half way
// through is no different from one that was already dead. A node that falls out of service
// has until the grace is over.
func (f *forwarder) ask(node backend, r *http.Request, body []byte, grace time.Duration) (*reply, error) {
	transport := f.reads
	if isBroadcast(r, body) {
		transport, grace = f.broadcasts, max(grace, f.drain)
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(node.term, func() {
		wait.Sleep(ctx, grace)
		cancel()
	})()

	request, err := http.NewRequestWithContext(ctx, r.Method, "http://"+f.address(node.Node)+r.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = r.Header.Clone()
	request.Header.Del("Connection")
	response, err := transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusServiceUnavailable { // it is shutting down
		err = errors.Join(errors.New(response.Status), response.Body.Close())
	}
	if err != nil {
		if ctx.Err() == nil {
			f.pool.report(node.index, health{})
		}
		return nil, err
	}
	defer response.Body.Close()
	answer := &reply{node: node.Name, status: response.StatusCode, header: response.Header}
	if answer.body, err = readAtMost(response.Body, maxReplyBytes); err != nil {
		return nil, err
	}
	answer.trailer = response.Trailer
	return answer, nil
}

// stream ties a websocket or gRPC stream to one node, and ends it when that node falls out of
// service. Moving a subscription quietly would hide from the client that it has missed events.
func (f *forwarder) stream(w http.ResponseWriter, r *http.Request) {
	node, ok := f.pool.choose(r.Header, nil)
	if !ok {
		unavailable(w)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(node.term, cancel)()
	proxy := httputil.ReverseProxy{
		Transport:     f.reads,
		FlushInterval: -1,
		Rewrite: func(out *httputil.ProxyRequest) {
			out.SetURL(&url.URL{Scheme: "http", Host: f.address(node.Node)})
		},
		ModifyResponse: func(response *http.Response) error {
			response.Header.Set(NodeHeader, node.Name)
			return nil
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

// unavailable is understood by gRPC clients too, as the code of that name.
func unavailable(w http.ResponseWriter) {
	http.Error(w, "no live, caught-up node", http.StatusServiceUnavailable)
}

func (a *reply) write(w http.ResponseWriter) {
	maps.Copy(w.Header(), a.header)
	w.Header().Del("Connection")
	w.Header().Set(NodeHeader, a.node)
	w.WriteHeader(a.status)
	if len(a.body) > 0 {
		_, _ = w.Write(a.body)
	}
	for name, values := range a.trailer {
		w.Header()[http.TrailerPrefix+name] = values
	}
}
