//go:build !linux

package signer

// TellsCopies is true only on Linux.
func TellsCopies(string) bool { return false }
