package node

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime"
	"sync"
	"time"
)

// longestTurn keeps a request that is stuck from holding up the others.
const longestTurn = 250 * time.Millisecond

type turnKey struct{}

// inTurns works on only a few requests for broadcasts at once. Go shares the cores equally among
// goroutines and one goroutine executes the blocks, so a crowd of clients would leave it next to
// nothing, just when it has the most to do.
func inTurns(next http.Handler, maxBodyBytes int64) http.Handler {
	turns := make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength <= 0 || r.ContentLength > maxBodyBytes {
			next.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body) // what is cut short will not parse
		r.Body = io.NopCloser(bytes.NewReader(body))
		if broadcasts := bytes.Count(body, []byte(`"broadcast_tx_sync"`)); broadcasts == 0 || broadcasts != bytes.Count(body, []byte(`"method"`)) {
			next.ServeHTTP(w, r)
			return
		}
		select {
		case turns <- struct{}{}:
		case <-r.Context().Done():
			return
		}
		end := sync.OnceFunc(func() { <-turns })
		defer end()
		defer time.AfterFunc(longestTurn, end).Stop()
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), turnKey{}, end)))
	})
}

// endTurn is for a request that is about to wait.
func endTurn(request context.Context) {
	if end, ok := request.Value(turnKey{}).(func()); ok {
		end()
	}
}
