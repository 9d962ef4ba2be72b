package dial

import (
	"errors"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/wait"
)

// StraysName is what a switch calls the reactor that [Strays] returns.
const StraysName = "STRAYS"

var errStray = errors.New("the connection was lost track of, as both ends dialled at once")

// Strays returns a reactor that closes connections which the switch has lost track of.
//
// When two nodes dial each other at once, one connection fails, and CometBFT may then strike the
// other from its list, since it goes by the peer's id. That one stays open and answers pings, so
// the peer refuses every new one as a duplicate; but no broadcast reaches it, for good.
func Strays() p2p.Reactor {
	s := new(strays)
	s.BaseReactor = *p2p.NewBaseReactor("Strays", s)
	return s
}

type strays struct{ p2p.BaseReactor }

// AddPeer is called once the switch has listed the connection.
func (s *strays) AddPeer(peer p2p.Peer) {
	go func() {
		for {
			select {
			case <-peer.Quit():
				return
			case <-time.After(wait.UntilBeat(interval)):
			}
			if s.Switch.Peers().Get(peer.ID()) != peer {
				s.Switch.StopPeerForError(peer, errStray)
			}
		}
	}()
}
