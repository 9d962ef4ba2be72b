// Package family evens out the public interfaces of the SDK's releases, for the module and the sender of heartbeats.
// It reads nothing private, so it holds on a fork: what does is in internal/compat. See families/README.md.
package family
