package dial

import (
	"net"
	"sync"

	"cosmossdk.io/log"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/congestion"
)

// BearLoss has every connection of a switch that is not running yet keep a short queue and use BBR. It warns once if the system refuses.
func BearLoss(sw *p2p.Switch, logger log.Logger) error {
	var warning sync.Once
	return comet.FilterConnections(sw, func(conn net.Conn) error {
		congestion.KeepQueueShort(comet.SocketOf(conn))
		if err := congestion.PreferBBR(comet.SocketOf(conn)); err != nil {
			warning.Do(func() {
				logger.Warn("Cannot use BBR, so lost packets will slow distant peers: set the sysctl net.ipv4.tcp_congestion_control to bbr", "err", err)
			})
		}
		return nil
	})
}
