package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"example.org/changeover/x/changeover/ready"
)

const (
	socketDirPrefix = "signer-relay-"
	// longestSocketDir leaves room for a short name within the kernel's limit.
	longestSocketDir = 95
)

// startRelay takes over priv_validator_laddr, and has CometBFT listen on a socket that only this user can reach.
// If there can be no such socket, the node signs without a relay, as an unmodified one does.
func (s *start) startRelay() (stop func(), err error) {
	public := s.Config.PrivValidatorListenAddr
	if !s.sends || public == "" {
		return func() {}, nil
	}
	socket, remove, err := s.makeSocket(public)
	if err != nil {
		s.sends = false
		s.log().Error("This validator can send no heartbeats or notice", "err", err)
		return func() {}, nil
	}
	s.Config.PrivValidatorListenAddr = "unix://" + socket
	if s.relay, err = ready.NewRelayAs(s.Config.NodeKeyFile(), public, s.Config.PrivValidatorListenAddr, s.log()); err != nil {
		remove()
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go s.relay.Run(ctx)
	return func() { cancel(); remove() }, nil
}

// makeSocket finds a path in the node's data, which nobody empties under a running node, as they do the temporary folder.
func (s *start) makeSocket(public string) (path string, remove func(), err error) {
	if !ready.CanRelay(public) {
		return "", nil, errors.New("its priv_validator_laddr begins with neither tcp:// nor unix://")
	}
	data := filepath.Join(s.Config.RootDir, "data")
	if err = os.MkdirAll(data, 0o700); err == nil { // the SDK makes it only later
		s.socketDir, err = os.MkdirTemp(data, socketDirPrefix)
	}
	if err != nil {
		return "", nil, fmt.Errorf("making a folder for the remote signer's socket: %w", err)
	}
	dir, err := os.Open(s.socketDir)
	if err != nil {
		return "", nil, err
	}
	remove = func() { _, _ = os.RemoveAll(s.socketDir), dir.Close() }
	if path = filepath.Join(s.socketDir, "signer"); len(s.socketDir) > longestSocketDir {
		path = fmt.Sprintf("/proc/self/fd/%d/signer", dir.Fd())
	}
	trial, err := net.Listen("unix", path)
	if err == nil {
		err = trial.Close()
	}
	if err != nil {
		remove()
		return "", nil, fmt.Errorf("making the remote signer's socket in %s: %w", s.socketDir, err)
	}
	return path, remove, nil
}

// removeOldSockets clears what a crash has left. It comes once the database is locked, so no other node runs in this home.
func (s *start) removeOldSockets() {
	data := filepath.Join(s.Config.RootDir, "data")
	entries, _ := os.ReadDir(data) // they do no harm
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), socketDirPrefix) && entry.Name() != filepath.Base(s.socketDir) {
			_ = os.RemoveAll(filepath.Join(data, entry.Name()))
		}
	}
}
