package stranger

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/behaviour"
)

// redialPause is how soon a stranger tries again, when a node is down or has hung up.
const redialPause = 300 * time.Millisecond

type stranger struct {
	Config
	source net.Addr // nil on a system whose loopback has only one address
	tally  *tally
}

// Run plays a stranger until ctx ends.
func Run(ctx context.Context, config Config) error {
	writer, err := record.Create(config.RecordDir, config.Name)
	if err != nil {
		return err
	}
	s := &stranger{Config: config, source: ownAddress(config.Address), tally: newTally(writer, config)}
	orders := behaviour.Watch(config.BehaviourFile)
	for ctx.Err() == nil {
		s.follow(ctx, orders)
	}
	return errors.Join(ctx.Err(), writer.Close())
}

// follow behaves or attacks, until the orders change.
func (s *stranger) follow(ctx context.Context, orders *behaviour.File) {
	ctx, stop := context.WithCancel(ctx)
	var visits sync.WaitGroup
	band := orders.Current().Attack
	if band.Size > 0 {
		visits.Go(func() { newCampaign(s, band).wage(ctx) })
	} else {
		for _, node := range s.Nodes {
			visits.Go(func() { s.behave(ctx, node) })
		}
	}
	for wait.Sleep(ctx, 100*time.Millisecond) {
		if orders.Current().Attack != band {
			break
		}
	}
	stop()
	visits.Wait()
}

// behave stays connected as a stock node that has no block yet.
func (s *stranger) behave(ctx context.Context, node Node) {
	for ok := true; ok; ok = wait.Sleep(ctx, redialPause) {
		if c, err := s.connect(ctx, node, func([]byte) []byte { return stockChannels }); err == nil {
			<-c.ctx.Done()
		}
	}
}

func ownAddress(address string) net.Addr {
	probe, err := net.Listen("tcp", net.JoinHostPort(address, "0"))
	if err != nil {
		return nil
	}
	_ = probe.Close()
	return &net.TCPAddr{IP: net.ParseIP(address)}
}

// dial opens a TCP connection from the stranger's own address. A small window lets a
// stranger that does not read block the other end after a few kilobytes.
func (s *stranger) dial(ctx context.Context, address string, smallWindow bool) (net.Conn, error) {
	dialer := net.Dialer{Timeout: 5 * time.Second, KeepAlive: -1}
	if host, _, _ := net.SplitHostPort(address); net.ParseIP(host).IsLoopback() {
		dialer.LocalAddr = s.source
	}
	if smallWindow {
		dialer.Control = func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2<<10) })
		}
	}
	return dialer.DialContext(ctx, "tcp", address)
}
