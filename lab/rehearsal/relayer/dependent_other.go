//go:build !linux

package relayer

import "os/exec"

// runAsDependent runs a command. If this process is killed outright, it lives until the rehearsal ends.
func runAsDependent(command *exec.Cmd) error { return command.Run() }
