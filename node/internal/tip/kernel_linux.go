package tip

import "golang.org/x/sys/unix"

// kernelIsSynchronised reports whether a time daemon keeps the clock within a second. The call only reads, and a container sees its host's answer.
func kernelIsSynchronised() bool {
	const secondInMicros = 1_000_000
	var clock unix.Timex
	state, err := unix.Adjtimex(&clock)
	return err == nil && state != unix.TIME_ERROR && clock.Maxerror <= secondInMicros
}
