//go:build !linux

package hugepages

import "context"

// OnceLarge does nothing on this system.
func OnceLarge(context.Context, int64) {}
