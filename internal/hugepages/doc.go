// Package hugepages puts a large Go heap on pages of 2 MB, which Go itself does not ask for.
//
// Walking a tree, and collecting garbage, touch gigabytes at random. With pages of 4 KB nearly every
// step also misses the processor's table of addresses, which is dearest in a virtual machine.
package hugepages
