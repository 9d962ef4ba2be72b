package programs

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/internal/jobs"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/process"
	"example.org/changeover/lab/rehearsal/rogue"
	"example.org/changeover/lab/rehearsal/scenario"
)

// stockNodeCommand has a node sign through its accomplice, if it has one.
func (pr *Programs) stockNodeCommand(p *layout.Process, binary string) process.Command {
	command := pr.nodeCommand(p, binary)
	if socket := pr.signerSockets[p.Name]; socket != "" {
		_ = os.Remove(socket) // a node that was killed has left it behind
		command.Args = append(command.Args, "--priv_validator_laddr", "unix://"+socket)
	}
	return command
}

// EnlistAccomplices gives one to each of this host's nodes that may have to misbehave, and have no rogue build.
// They are jobs of this process, and end with its life.
func (pr *Programs) EnlistAccomplices(life *jobs.Group) (err error) {
	pr.signerSockets = map[string]string{}
	for _, p := range pr.Own(pr.Layout.Processes) {
		if !p.IsNode() || layout.HasRogueBuild(pr.Scenario, p) {
			continue
		}
		accomplice := rogue.Accomplice{ChainID: p.Chain, RPC: p.RPC, Behaviour: behaviour.Watch(pr.BehaviourPath(p))}
		if pr.MayStrike(p, scenario.Equivocate, scenario.Skew) {
			if pr.signerSockets[p.Name], err = pr.signFor(life, p, accomplice); err != nil {
				return err
			}
		}
		if p.Front != "" {
			if err := pr.front(life, p, accomplice); err != nil {
				return err
			}
		}
	}
	return nil
}

func (pr *Programs) signFor(life *jobs.Group, p *layout.Process, accomplice rogue.Accomplice) (socket string, err error) {
	dir, err := os.MkdirTemp("", "signer") // a socket's path must be short, and the run's folder may not be
	if err != nil {
		return "", err
	}
	socket = filepath.Join(dir, "socket")
	life.Go(life.Context(), func(ctx context.Context) error {
		accomplice.Sign(ctx, socket, p.ConsensusKey(), filepath.Join(pr.Home(p), "signer_state.json"))
		return os.RemoveAll(dir)
	})
	return socket, nil
}

func (pr *Programs) front(life *jobs.Group, p *layout.Process, accomplice rogue.Accomplice) error {
	listener, err := new(net.ListenConfig).Listen(life.Context(), "tcp", p.Host.Bind(p.Front))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: accomplice.Front(), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(life.Context(), func() { _ = server.Close() })
	life.Go(life.Context(), func(context.Context) error { return server.Serve(listener) })
	return nil
}
