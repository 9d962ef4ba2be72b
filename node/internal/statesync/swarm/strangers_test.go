package swarm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/libs/log"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/swarmseam"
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

// The stranger names a checkpoint whose header nobody has any more, and says that it is fetching it too.
func TestAStrangerCannotStopAJoinerWithACheckpointThatCannotBeChecked(t *testing.T) {
	const oldestHeader = 15
	for _, claimed := range []int64{oldestHeader + 1, 1} {
		t.Run(fmt.Sprint("checkpoint ", claimed), func(t *testing.T) {
			t.Parallel()
			c := newChain(t, 25)
			c.mu.Lock()
			clear(c.headers[:oldestHeader-1])
			c.mu.Unlock()
			honest, joiner := c.validator(nil), c.member(false)
			stranger := c.validator(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
				if strings.HasPrefix(r.URL.Path, PathStatus) {
					_ = writeFrame(w, fmt.Appendf(nil, `{"chain":"test","checkpoints":[%d],"fetching":%[1]d}`, claimed))
				}
			})
			addresses := []string{honest.address, stranger.address}
			client, err := NewClient(Config{Store: joiner, Server: joiner.Server, Search: swarmseam.Search{
				Chain: testChain, Peers: func() []string { return slices.Clone(addresses) }, Listed: func() []string { return nil }, Tip: c.tip,
				Header: func(_ context.Context, height int64) (*cmttypes.Header, error) {
					if header := c.Header(height); header != nil {
						return header, nil
					}
					return nil, errors.New("light block not found")
				},
				Progress: joiner.progress, Log: log.NewNopLogger(), UnverifiedHeaders: c.unverifiedHeaders,
			}})
			require.NoError(t, err)
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for len(client.peers.usable()) < len(addresses) && wait.Sleep(ctx, 5*time.Millisecond) {
				continue
			}
			var last error
			attempts := 0
			for ; wait.Sleep(ctx, 20*time.Millisecond); attempts++ {
				if _, err := client.Sync(ctx); err == nil {
					return
				} else if ctx.Err() == nil {
					last = err
				}
			}
			t.Fatalf("after %d attempts it still chooses checkpoint %d, and the worst peer has %d strikes: %v", attempts, client.begun, client.peers.worst, last)
		})
	}
}

// The block is honest, and sets one key again and again, which is just what padding looks like.
func TestAStrangersChangesetIsBounded(t *testing.T) {
	for name, writes := range map[string]struct{ count, bytes int }{"in writes": {maxStrangersEdits + 1, 1}, "in bytes": {17, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newChain(t, 22)
			records, value := c.db.Tree("records"), make([]byte, writes.bytes)
			for range writes.count {
				require.NoError(t, records.Set(key(1), value))
			}
			c.advance(3)
			source, joiner := c.validator(nil), c.member(false)
			source.stranger = true
			ctx, cancel := context.WithTimeout(t.Context(), 2*turnLimit)
			defer cancel()
			_, err := joiner.join(ctx, source)
			require.Error(t, err)
			require.False(t, joiner.sawLie.Load())

			source.stranger = false
			joiner.mustJoin(source)
		})
	}
}
