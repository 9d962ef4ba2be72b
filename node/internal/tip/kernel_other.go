//go:build !linux

package tip

func kernelIsSynchronised() bool { return false }
