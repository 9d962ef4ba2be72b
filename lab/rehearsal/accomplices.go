package rehearsal

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/process"
	"example.org/changeover/lab/rehearsal/rogue"
	"example.org/changeover/lab/rehearsal/scenario"
)

// stockNodeCommand has a node sign through its accomplice, if it has one.
func (n *Network) stockNodeCommand(p *layout.Process, binary string) process.Command {
	command := n.nodeCommand(p, binary)
	if socket := n.signerSockets[p.Name]; socket != "" {
		_ = os.Remove(socket) // a node that was killed has left it behind
		command.Args = append(command.Args, "--priv_validator_laddr", "unix://"+socket)
	}
	return command
}

// enlistAccomplices gives one to each of this host's stock nodes that may have to misbehave.
func (n *Network) enlistAccomplices() (err error) {
	n.signerSockets = map[string]string{}
	for _, p := range n.own(n.Layout.Role(layout.HubNode, layout.LinkNode)) {
		accomplice := rogue.Accomplice{ChainID: p.Chain, RPC: p.RPC, Behaviour: behaviour.Watch(n.BehaviourPath(p))}
		if n.mayStrike(p, scenario.Equivocate, scenario.Skew) {
			if n.signerSockets[p.Name], err = n.signFor(p, accomplice); err != nil {
				return err
			}
		}
		if p.Front != "" {
			if err := n.front(p, accomplice); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *Network) signFor(p *layout.Process, accomplice rogue.Accomplice) (socket string, err error) {
	dir, err := os.MkdirTemp("", "signer") // a socket's path must be short, and the run's folder may not be
	if err != nil {
		return "", err
	}
	socket = filepath.Join(dir, "socket")
	n.background(n.life, func(ctx context.Context) error {
		accomplice.Sign(ctx, socket, p.ConsensusKey(), filepath.Join(n.Home(p), "signer_state.json"))
		return os.RemoveAll(dir)
	})
	return socket, nil
}

func (n *Network) front(p *layout.Process, accomplice rogue.Accomplice) error {
	listener, err := new(net.ListenConfig).Listen(n.life, "tcp", p.Host.Bind(p.Front))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: accomplice.Front(), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(n.life, func() { _ = server.Close() })
	n.background(n.life, func(context.Context) error { return server.Serve(listener) })
	return nil
}
