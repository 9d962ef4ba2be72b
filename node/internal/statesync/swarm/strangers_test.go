package swarm

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// occupy opens connections that each say something and then neither write nor read.
func occupy(t *testing.T, address string, connections int, says string) {
	t.Helper()
	for range connections {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.(*net.TCPConn).SetReadBuffer(1))
		go io.WriteString(socket, says) //nolint:errcheck // the server may hang up
	}
}

func TestStrangersWhoHoldEveryPlaceGiveWay(t *testing.T) {
	const request = "POST %s10 HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s"
	for name, occupants := range map[string]func(*chain) (int, string){
		"with requests that never end": func(*chain) (int, string) { return maxConnections + 8, fmt.Sprintf(request, PathChunks, 100, "") },
		"with answers that they never read": func(c *chain) (int, string) {
			roots := c.db.Checkpoints()[len(c.db.Checkpoints())-1].Roots
			hashes := strings.Repeat(string(roots[1].Hash[:]), maxChunksAsked)
			return maxUploads + 8, strings.Repeat(fmt.Sprintf(request, PathChunks, len(hashes), hashes), 32)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newChain(t, 15)
			c.silence = time.Hour
			source := c.validator(nil)
			count, says := occupants(c)
			occupy(t, source.address, count, says)
			for served := int64(-1); served < source.Served(); time.Sleep(time.Second) { // until their buffers are full
				served = source.Served()
			}
			c.member(false).mustJoin(source)
		})
	}
}

// impostor is a server that claims every checkpoint and some that don't exist, in a size that no disk could take, and then sends nothing.
func (c *chain) impostor() *member {
	m := c.validator(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if strings.HasPrefix(r.URL.Path, PathStatus) {
			_ = writeFrame(w, fmt.Appendf(nil, `{"chain":"test","oldest":1,"height":999,"checkpoints":[10,20,22],"bytes":%d}`, 1<<59))
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	})
	m.stranger = true
	return m
}

func TestImpostorsHaveNoSayBesideAListedPeer(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	peers := []*member{c.validator(nil)}
	for range maxPeers - 1 {
		peers = append(peers, c.impostor())
	}
	require.EqualValues(t, 20, c.member(false).mustJoin(peers...).begun)
}

func TestImpostorsCannotStopANodeThatListsNobody(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	peers := []*member{c.validator(nil)}
	for peers[0].stranger = true; len(peers) <= 24; {
		peers = append(peers, c.impostor())
	}
	c.member(false).mustJoin(peers...)
}

func TestAServerThatComesLateGetsAPlace(t *testing.T) {
	t.Parallel()
	for _, listed := range []bool{true, false} {
		p, now := newPeers(testChain, "", nil), time.Now()
		var addresses []string
		for i := range maxPeers {
			addresses = append(addresses, fmt.Sprint("stranger", i))
		}
		require.Len(t, p.admit(addresses, nil, now), maxPeers)
		now = now.Add(2 * pollTimeout)
		for _, known := range p.known {
			known.heard, known.forget = now, func() {}
		}
		p.admit(append(addresses, "late"), map[bool][]string{true: {"late"}}[listed], now)
		require.Contains(t, p.known, "late")
	}
}

func TestStrangersLeasesDoNotCrowdOutAFriends(t *testing.T) {
	t.Parallel()
	c := newChain(t, 5)
	shelf, now := &c.validator(nil).shelf, time.Now()
	for height := int64(interval); height <= (2*maxLeases+1)*interval; height += interval {
		c.advance(interval)
		shelf.status(height, now, height > 2*maxLeases*interval)
		shelf.expire(now)
	}
	c.advance(3 * interval)
	require.Contains(t, c.db.CheckpointVersions(), int64((2*maxLeases+1)*interval))
}
