package fair

import (
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	shunnedFor  = 5 * time.Second
	mostShunned = 128
)

// ListenByPlainTCP comes before the process listens. Go would use Multipath TCP where the kernel has it, and such a socket
// takes no filter. CometBFT makes its own listeners, so only the environment can tell it.
func ListenByPlainTCP() error {
	if !new(net.ListenConfig).MultipathTCP() {
		return nil
	}
	return os.Setenv("GODEBUG", strings.TrimPrefix(os.Getenv("GODEBUG")+",multipathtcp=0", ","))
}

// A Shunner has the kernel ignore some addresses' new connections for a few seconds, as it does when a listener's backlog is full.
// Even to accept a connection and close it costs a node more than it costs the caller. Those that are open go on.
type Shunner struct {
	mu      sync.Mutex
	clients []Client
}

// Shun always takes the same listener. It does nothing where the system cannot filter, so the caller still refuses whoever gets through.
func (s *Shunner) Shun(listener net.Listener, client Client) {
	socket, ok := listener.(syscall.Conn)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !ok || len(s.clients) == mostShunned || slices.Contains(s.clients, client) {
		return
	}
	if s.clients = append(s.clients, client); len(s.clients) == 1 {
		time.AfterFunc(shunnedFor, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.clients = nil
			ignoreCalls(socket, nil)
		})
	}
	ignoreCalls(socket, s.clients)
}
