//go:build !linux

package swarm

// lowerPriority does nothing where a priority is the whole process's.
func lowerPriority() {}
