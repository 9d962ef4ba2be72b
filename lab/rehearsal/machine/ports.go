// Package machine asks whether this machine has room for a rehearsal, and
// reserves ports on it.
package machine

import (
	"fmt"
	"net"
	"strconv"
)

// Ports are leased in blocks, below the range from which the kernel hands out
// the source ports of outgoing connections. Each block has a lock: a port of
// its own, which the lessee listens on. So a lease holds while a node is down,
// and ends when its holder does, however that happens.
const (
	firstLock = 10_000
	firstPort = 10_240
	blockSize = 256
	blocks    = (32_768 - firstPort) / blockSize
)

// Lease is a run of consecutive ports that no other rehearsal will take.
type Lease struct {
	First int
	locks []net.Listener
}

// LeasePorts finds count consecutive free ports at an address.
func LeasePorts(address string, count int) (*Lease, error) {
	lease := &Lease{First: firstPort}
	// A run that cannot fit is not begun, or it would lock out every other rehearsal before it failed.
	for block := 0; block < blocks && lease.First+count <= firstPort+blocks*blockSize; block++ {
		lock, err := lockBlock(address, block)
		if err != nil {
			lease.Release()
			lease.First = firstPort + (block+1)*blockSize
			continue
		}
		lease.locks = append(lease.locks, lock)
		if len(lease.locks)*blockSize >= count {
			return lease, nil
		}
	}
	lease.Release()
	return nil, fmt.Errorf("the scenario needs %d consecutive ports from %d up, and %s has no such run free", count, firstPort, address)
}

// CheckPorts refuses a run of ports, which others count on, if any is taken.
func CheckPorts(address string, first, count int) error {
	for port := first; port < first+count; port++ {
		probe, err := listen(address, port)
		if err != nil {
			return fmt.Errorf("this machine's share needs the ports from %d to %d: %w", first, first+count-1, err)
		}
		_ = probe.Close()
	}
	return nil
}

// Release gives the ports back.
func (l *Lease) Release() {
	for _, lock := range l.locks {
		_ = lock.Close()
	}
	l.locks = nil
}

// lockBlock takes a block's lock, if no other program uses any of its ports.
func lockBlock(address string, block int) (net.Listener, error) {
	lock, err := listen(address, firstLock+block)
	if err != nil {
		return nil, err
	}
	for i := range blockSize {
		probe, err := listen(address, firstPort+block*blockSize+i)
		if err != nil {
			_ = lock.Close()
			return nil, err
		}
		_ = probe.Close()
	}
	return lock, nil
}

func listen(address string, port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(address, strconv.Itoa(port)))
}
