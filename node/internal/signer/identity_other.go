//go:build !linux

package signer

// identity tells a file from a copy of it only on Linux.
func identity(string) string { return "" }
