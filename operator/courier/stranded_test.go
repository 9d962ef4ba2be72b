package courier

import (
	"encoding/hex"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func TestARefusedPacketIsARiskUntilItIsCarried(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	transfer(t, p.A.NewAccount(), channel.A, 1, time.Hour)
	var mended atomic.Bool
	cfg := rescueConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{inFrontOf(t, p.B.RPC, func(q *question) any {
		if data, _ := q.Params["data"].(string); !mended.Load() && strings.Contains(strings.ToLower(data), hex.EncodeToString([]byte("MsgRecvPacket"))) {
			return map[string]any{"response": map[string]any{"codespace": "app", "code": 2, "log": "message index: 1: the application is off"}}
		}
		return nil
	})}
	c, _ := start(t, cfg)
	shows := func(cause Cause) func() bool {
		return func() bool {
			return slices.ContainsFunc(c.Status(), func(s Status) bool { return s.Subject == "rescue" && s.Cause == cause })
		}
	}
	require.Eventually(t, shows(Refused), ibcclienttest.Patience, tick)
	require.Never(t, shows(""), 2*time.Second, tick)
	mended.Store(true)
	p.A.WaitCleared(channel.A)
	require.Eventually(t, shows(""), ibcclienttest.Patience, tick)
}
