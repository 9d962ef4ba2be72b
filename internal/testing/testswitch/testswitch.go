// Package testswitch connects CometBFT's switches in tests, however slow the host is.
package testswitch

import (
	"errors"
	"net"
	"time"
	_ "unsafe" // for go:linkname

	"github.com/cometbft/cometbft/p2p"
)

// Connect takes the place of [p2p.Connect2Switches], which panics if the handshake takes a second.
func Connect(switches []*p2p.Switch, i, j int) {
	ours, theirs := net.Pipe()
	added := make(chan error)
	go func() { added <- addPeer(switches[j], untimed{theirs}) }()
	if err := errors.Join(addPeer(switches[i], untimed{ours}), <-added); err != nil {
		panic(err)
	}
}

// untimed ignores the deadlines that CometBFT sets, which it does for the handshake alone.
type untimed struct{ net.Conn }

func (untimed) SetDeadline(time.Time) error { return nil }

// CometBFT has no public way to give a switch a connection, and its dialler's limits are fixed too.
//
//go:linkname addPeer github.com/cometbft/cometbft/p2p.(*Switch).addPeerWithConnection
func addPeer(*p2p.Switch, net.Conn) error
