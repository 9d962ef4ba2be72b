package dial

import (
	"net"
	"sync"

	"cosmossdk.io/log"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/compat/comet"
)

// BearLoss has every connection of a switch that is not running yet use BBR, where the system's default would slow down for each lost packet.
// With round trips of 100 ms and one packet in a thousand lost, CUBIC carries an eighth of a busy chain's load. See journal/at-full-size-again.md.
func BearLoss(sw *p2p.Switch, logger log.Logger) error {
	var warning sync.Once
	return comet.FilterConnections(sw, func(conn net.Conn) error {
		if err := preferBBR(comet.SocketOf(conn)); err != nil {
			warning.Do(func() {
				logger.Warn("Cannot use BBR, so lost packets will slow distant peers: set the sysctl net.ipv4.tcp_congestion_control to bbr", "err", err)
			})
		}
		return nil
	})
}
