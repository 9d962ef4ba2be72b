package rogue

import (
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"

	"example.org/changeover/node/nodetest"
)

// lieInSwarm offers the truth, and then spoils one of the chunks, changesets, headers or manifests in each answer.
func lieInSwarm(honest http.Handler, lying func() bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !lying() || strings.HasPrefix(r.URL.Path, nodetest.SwarmStatusPath) {
			honest.ServeHTTP(w, r)
			return
		}
		truth := httptest.NewRecorder()
		honest.ServeHTTP(truth, r)
		if frames := framesOf(truth.Body.Bytes()); len(frames) > 0 {
			frame := frames[rand.N(len(frames))]
			copy(frame, flipped(frame))
		}
		w.WriteHeader(truth.Code)
		_, _ = w.Write(truth.Body.Bytes())
	})
}

func framesOf(answer []byte) (frames [][]byte) {
	for len(answer) >= 4 {
		end := min(len(answer), 4+int(binary.BigEndian.Uint32(answer)))
		frames, answer = append(frames, answer[4:end]), answer[end:]
	}
	return frames
}
