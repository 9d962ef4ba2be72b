//go:build !linux

package signer

import "time"

// identity tells a file from a copy of it only on Linux.
func identity(string) string { return "" }

func changed(string) time.Time { return time.Time{} }
