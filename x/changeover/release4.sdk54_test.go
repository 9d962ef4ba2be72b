//go:build ignore

package changeover_test

// The parked states of 0.4.0 are of SDK 0.53.
