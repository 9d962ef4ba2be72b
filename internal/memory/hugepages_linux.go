package memory

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// step is small, because Go clears the whole of an allocation if any of it was in use before.
const step = 32 << 20

// AskForHugePages has the heap grow in them, up to limit bytes. It does nothing unless the
// system gives them on request: otherwise it gives them unasked, or not at all.
func AskForHugePages(limit int64) {
	if policy, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); bytes.Contains(policy, []byte("[madvise]")) {
		advise(limit - read("/memory/classes/total:bytes") + read("/memory/classes/heap/released:bytes"))
		debug.FreeOSMemory()
	}
}

// advise has Go map the next bytes of its heap now, since advice holds only for what is mapped.
// They are never touched, so they take no memory, and Go uses the same addresses again.
func advise(bytes int64) {
	var held [][]byte
	for ; bytes >= step; bytes -= step {
		room := make([]byte, step)
		_ = unix.Madvise(room, unix.MADV_HUGEPAGE) // it is only advice
		held = append(held, room)
	}
	runtime.KeepAlive(held)
}
