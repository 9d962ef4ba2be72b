// Package crash makes a running node die in its next commit: after CometBFT has
// stored a block, and before the application has saved it.
//
// That moment lasts a few milliseconds, so no signal sent from outside could be sure
// to hit it. And the hub, the linked chains and a team's own daemon have no hook of ours.
// So this package does what a debugger does for a breakpoint. It overwrites, in the
// process's own memory, the first instructions of the function that CometBFT calls at that
// moment, with a few that send the process SIGKILL. The binary on disk is not touched.
package crash

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"github.com/prometheus/procfs"
)

// commit is called once a block is in the block store and has been executed, and asks the application to
// save it. Consensus and block sync both go through it.
const commit = "github.com/cometbft/cometbft/state.(*BlockExecutor).Commit"

// A Trap is the place in one binary at which its processes can be made to die.
type Trap struct {
	program os.FileInfo
	offset  uint64 // in the file
}

// InCommit finds the place in a daemon. It must not have been stripped of its symbols.
func InCommit(program string) (*Trap, error) { return inFunction(program, commit) }

func inFunction(program, function string) (*Trap, error) {
	if runtime.GOOS != "linux" || selfKill(0) == nil {
		return nil, errors.New("only Linux on amd64 or arm64 can do that")
	}
	info, err := os.Stat(program)
	if err != nil {
		return nil, err
	}
	file, err := elf.Open(program)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	symbols, err := file.Symbols()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: build it without -s", program, err)
	}
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == function })
	if i < 0 {
		return nil, fmt.Errorf("%s has no function %s", program, function)
	}
	section := file.Sections[symbols[i].Section]
	return &Trap{program: info, offset: symbols[i].Value - section.Addr + section.Offset}, nil
}

// Set arms a process of the trap's binary, which must be a child of ours. Setting it again does no harm.
func (t *Trap) Set(pid int) error {
	address, err := t.addressIn(pid)
	if err != nil {
		return err
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = memory.WriteAt(selfKill(uint32(pid)), int64(address))
	return errors.Join(err, memory.Close())
}

// addressIn allows for a binary that may be loaded anywhere.
func (t *Trap) addressIn(pid int) (uint64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	link := fmt.Sprintf("/proc/%d/exe", pid)
	if running, err := os.Stat(link); err != nil || !os.SameFile(running, t.program) {
		return 0, errors.Join(err, fmt.Errorf("process %d does not run the %s that was there at the start", pid, t.program.Name()))
	}
	path, err := os.Readlink(link)
	if err != nil {
		return 0, err
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return 0, err
	}
	for _, m := range mappings {
		if from := uint64(m.Offset); m.Pathname == path && from <= t.offset && t.offset-from < uint64(m.EndAddr-m.StartAddr) {
			return uint64(m.StartAddr) + t.offset - from, nil
		}
	}
	return 0, fmt.Errorf("process %d has not loaded its code", pid)
}

// selfKill is the machine code for kill(pid, SIGKILL), and a loop in which to wait for it.
func selfKill(pid uint32) (code []byte) {
	word := binary.LittleEndian.AppendUint32
	switch runtime.GOARCH {
	case "amd64":
		code = word(append(code, 0xb8), 62)  // mov eax, SYS_kill
		code = word(append(code, 0xbf), pid) // mov edi, pid
		code = word(append(code, 0xbe), 9)   // mov esi, SIGKILL
		code = append(code, 0x0f, 0x05)      // syscall
		code = append(code, 0xeb, 0xfe)      // jmp .
	case "arm64":
		code = word(code, 0xd2800008|129<<5)          // mov x8, SYS_kill
		code = word(code, 0xd2800000|(pid&0xffff)<<5) // mov x0, the low half of pid
		code = word(code, 0xf2a00000|(pid>>16)<<5)    // movk x0, its high half, lsl 16
		code = word(code, 0xd2800001|9<<5)            // mov x1, SIGKILL
		code = word(code, 0xd4000001)                 // svc 0
		code = word(code, 0x14000000)                 // b .
	}
	return code
}
