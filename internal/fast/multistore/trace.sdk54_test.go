//go:build ignore

package multistore_test

import "testing"

func sameTraces(*testing.T, *twins) {}
