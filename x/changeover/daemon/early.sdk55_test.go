//go:build ignore

package daemon

// CometBFT 0.40 dates a block as 0.38.27 does, so B53's test is for SDK 0.54 alone.
