//go:build !linux

package memory

// Total is unknown on this system.
func Total() int64 { return 0 }

// Available is unknown on this system.
func Available() int64 { return 0 }

// AskForHugePages does nothing on this system.
func AskForHugePages(int64) HugeHeap { return 0 }

// TouchAhead does nothing on this system.
func (HugeHeap) TouchAhead(int64) {}

// MoveProgramToHugePages does nothing here.
func MoveProgramToHugePages() {}
