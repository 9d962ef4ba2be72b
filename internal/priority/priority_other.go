//go:build !linux

package priority

// Lower does nothing where a priority is the whole process's.
func Lower() {}

func onFirstThread() bool { return false }
