//go:build !linux

package process

import "os/exec"

func startCrowded(cmd *exec.Cmd) error { return cmd.Start() }
