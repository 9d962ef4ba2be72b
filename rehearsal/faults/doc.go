// Package faults carries out a scenario's faults.
//
// When a fault comes due (progress.go), whom it strikes (pick.go) and what
// several faults on one process add up to (condition.go) are pure functions.
// The Engine watches the chain to feed them, and acts through signals, the
// wire's proxies, the processes' disks and their behaviour files. None of it
// needs root.
package faults
