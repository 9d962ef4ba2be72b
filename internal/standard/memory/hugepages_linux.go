package memory

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// step is small, because Go clears the whole of an allocation if any of it was in use before.
const step = 32 << 20

func policyIs(name string) bool {
	policy, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return bytes.Contains(policy, []byte("["+name+"]"))
}

// AskForHugePages moves the heap into them, and has it grow in them, up to limit bytes. It does nothing unless the
// system gives them on request: otherwise it gives them unasked, or not at all.
func AskForHugePages(limit int64) HugeHeap {
	if !policyIs("madvise") {
		return 0
	}
	// New objects come from this mapping. Go uses its lowest addresses first, so it would stay the busiest part.
	start, end := mappingOf(make([]byte, 1<<17)) // too large for a stack
	advise(limit - Held())
	debug.FreeOSMemory()
	collapse(start, end)
	return HugeHeap(start)
}

// TouchAhead has Linux 5.14 supply now, on this thread, the fresh pages that the next bytes to be allocated will need. It changes no byte.
func (h HugeHeap) TouchAhead(allocating int64) {
	const hugePage = 2 << 20 // one at a time, since no mapping can change meanwhile
	extent, more := growth(allocating)
	for at := (uintptr(h) + uintptr(extent)) &^ (hugePage - 1); h != 0 && more > 0; at, more = at+hugePage, more-hugePage {
		if _, _, failure := unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_POPULATE_WRITE); failure != 0 {
			return
		}
	}
}

// growth returns how much of the heap's addresses is in use or free, and how much more it needs to allocate so many bytes.
// It needs no more than it would before the next collection.
func growth(allocating int64) (extent, more int64) {
	objects, free := read("/memory/classes/heap/objects:bytes"), read("/memory/classes/heap/free:bytes")
	extent = objects + free + read("/memory/classes/heap/unused:bytes") + read("/memory/classes/heap/stacks:bytes")
	return extent, min(allocating, read("/gc/heap/goal:bytes")-objects) - free
}

// MoveProgramToHugePages is for the program's code, which stays in the page cache. A request runs through hundreds
// of its small pages, and finds few of them in the TLB. See journal/on-the-wire.md.
func MoveProgramToHugePages() {
	if !policyIs("never") {
		collapse(mappingOf(MoveProgramToHugePages))
	}
}

// mappingOf takes a pointer, a slice or a function.
func mappingOf(object any) (start, end uintptr) {
	address := reflect.ValueOf(object).Pointer()
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && start <= address && address < end {
			return start, end
		}
	}
	return 0, 0
}

// collapse has Linux 6.1 copy small pages into huge ones now. An earlier one does it in time.
func collapse(start, end uintptr) {
	for ; start < end; start += step - start%step {
		for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, min(step-start%step, end-start), advice) // it is only advice
		}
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
