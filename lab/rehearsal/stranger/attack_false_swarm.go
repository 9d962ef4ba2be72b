package stranger

import (
	"encoding/json"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// announceAFalseSwarm tells the node of a server that claims to have the newest checkpoints of all, and
// every other. Half of the strangers then send their answers a byte at a time, and the rest send noise.
func announceAFalseSwarm(r *peerRaid) {
	host, _, _ := net.SplitHostPort(r.from.String())
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return
	}
	server := &http.Server{Handler: http.HandlerFunc(r.campaign.serveFalseSwarm), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	r.every(10*time.Second, func() {
		r.send(urgentChannel, framed(portProtocol, fields{}.number(1, int64(listener.Addr().(*net.TCPAddr).Port))))
	})
}

func (c *campaign) serveFalseSwarm(w http.ResponseWriter, r *http.Request) {
	switch {
	case strings.Contains(r.URL.Path, "/status/"):
		height := c.scout.latest.Load().height
		checkpoints := []json.Number{json.Number(r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:])}
		for _, h := range []int64{height / 100 * 100, height - 3, height + 1000} {
			checkpoints = append(checkpoints, json.Number(strconv.FormatInt(max(1, h), 10)))
		}
		status, _ := json.Marshal(map[string]any{"chain": c.ChainID, "oldest": 1, "height": height + 1000, "checkpoints": checkpoints, "bytes": 1 << 20})
		_, _ = w.Write(frame(status))
	case c.band.Rank%2 == 1:
		_, _ = w.Write(frame(noise(1 << 10)))
	default:
		_, _ = w.Write(frame(make([]byte, 1<<10))[:4])
		every(r.Context(), time.Second, func() {
			_, _ = w.Write([]byte{0})
			_ = http.NewResponseController(w).Flush()
		})
	}
}
