// Package faults carries out a scenario's faults.
//
// When a fault comes due (progress.go), whom it strikes (pick.go) and what
// several faults on one process add up to (condition.go) are pure functions.
// The Engine watches the chain to feed them, and acts through signals, the
// wire's proxies, the processes' disks and their behaviour files. None of it
// needs root.
//
// Each host has an Engine, which watches for itself and acts on its own processes.
// They agree on the victims by drawing from the same sighting (sighting.go).
package faults
