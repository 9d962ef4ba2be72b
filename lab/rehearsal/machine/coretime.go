package machine

import (
	"sync"

	"github.com/prometheus/procfs"
)

// CoreTime is how some cores have spent their seconds since the machine started. It is zero where the system does not say.
type CoreTime struct {
	Cores int
	Busy  float64
	Idle  float64
	// Disk is idle too, but with a thread that waits for the disk.
	Disk float64
	// Steal is when a core had work, and the machine's host ran something else.
	Steal float64
}

// ownCores stay the same if the process later keeps itself to some of them, to leave the rest to its children.
var ownCores = sync.OnceValue(func() []uint64 {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	status, _ := self.NewStatus() // it lists none if it fails
	return status.CpusAllowedList
})

// ReadCoreTime covers the cores that this process could use when it first asked.
func ReadCoreTime() (t CoreTime) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return t
	}
	stat, _ := fs.Stat() // zero if it fails
	for _, core := range ownCores() {
		if c, online := stat.CPU[int64(core)]; online {
			t = CoreTime{t.Cores + 1, t.Busy + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ, t.Idle + c.Idle, t.Disk + c.Iowait, t.Steal + c.Steal}
		}
	}
	return t
}

// SharesSince gives each figure as a share of the cores' time since an earlier reading.
func (t CoreTime) SharesSince(before CoreTime) CoreTime {
	busy, idle, disk, steal := t.Busy-before.Busy, t.Idle-before.Idle, t.Disk-before.Disk, t.Steal-before.Steal
	all := busy + idle + disk + steal
	if all <= 0 {
		return CoreTime{Cores: t.Cores}
	}
	return CoreTime{t.Cores, busy / all, idle / all, disk / all, steal / all}
}
