// Package memory asks the system what Go does not: how much memory the process may have, and for pages of 2 MB.
//
// Walking a tree, and collecting garbage, touch gigabytes at random. With pages of 4 KB nearly every
// step also misses the processor's table of addresses, which is dearest in a virtual machine.
package memory
