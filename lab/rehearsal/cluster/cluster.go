// Package cluster keeps the machines of a rehearsal in step. They agree on who takes part, meet at
// each stage, and end with the same verdict. The first gathers the record, and notices a lost machine.
// One machine is simply the first and only one.
package cluster

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/exchange"
	"example.org/changeover/lab/rehearsal/internal/jobs"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/machine"
)

// Cluster is this machine's contact with the others.
type Cluster struct {
	*site.Site
	// Exchange is where facts are stated and awaited, once Join has returned.
	Exchange *exchange.Member

	board *exchange.Board // nil but on the first host
	ports *machine.Lease  // nil but on a lone one
	roll  struct {
		sync.Mutex
		closed bool
	}
	noter atomic.Pointer[func() Note]

	contact     context.Context // ends if this host is interrupted, or has lost the first
	loseContact context.CancelCauseFunc
	life        *jobs.Group // ends with the contact, if not sooner
}

// New does no I/O. The cluster lives until ctx ends or Close is called.
func New(ctx context.Context, at *site.Site) *Cluster {
	c := &Cluster{Site: at}
	c.contact, c.loseContact = context.WithCancelCause(ctx)
	c.life = jobs.New(c.contact)
	return c
}

// Life is the run's on this machine. It ends when any machine fails, or one that is needed is lost.
func (c *Cluster) Life() *jobs.Group { return c.life }

// Interrupted reports whether this host has been told to stop, or has lost the first.
func (c *Cluster) Interrupted() bool { return c.contact.Err() != nil }

// Join waits for the other machines. The site's hosts and layout are final when it returns.
func (c *Cluster) Join() error {
	if err := c.joinExchange(); err != nil {
		return err
	}
	return c.callTheRoll()
}

// Close may be called more than once.
func (c *Cluster) Close() {
	c.loseContact(jobs.ErrOver)
	if c.Exchange != nil {
		c.Exchange.Close()
	}
	if c.board != nil {
		c.board.Close()
	}
	if c.ports != nil {
		c.ports.Release()
	}
}

// LayOut works out the site's whole network, and claims the ports of the host so named.
// With no hosts, it is laid out on this machine alone.
func (c *Cluster) LayOut(hosts []layout.Host, self string) error {
	if c.Hosts = hosts; len(hosts) == 0 {
		return c.layOutAlone()
	}
	return c.layOutAmong(self)
}

// layOutAlone can choose its ports, since nobody else need know them.
func (c *Cluster) layOutAlone() (err error) {
	has := layout.Need{Cores: float64(runtime.NumCPU()), MemoryBytes: math.Inf(1), DiskBytes: math.Inf(1)}
	c.Host = layout.Host{Name: "local", Address: "127.0.0.1", Has: has}
	if c.ports, err = machine.LeasePorts(c.Host.Address, layout.New(c.Scenario, c.Host).Ports(c.Host.Name)); err != nil {
		return err
	}
	c.Host.FirstPort = c.ports.First
	c.Hosts, c.Layout = []layout.Host{c.Host}, layout.New(c.Scenario, c.Host)
	return nil
}

func (c *Cluster) layOutAmong(name string) error {
	i := slices.IndexFunc(c.Hosts, func(h layout.Host) bool { return h.Name == name })
	if i < 0 {
		return fmt.Errorf("the list of hosts has no %q", name)
	}
	c.Host, c.Layout = c.Hosts[i], layout.New(c.Scenario, c.Hosts...)
	if err := c.Layout.Fits(); err != nil {
		return err
	}
	return machine.CheckPorts(c.Host.Interface(), c.Host.FirstPort, c.Layout.Ports(name))
}

// joinExchange puts this host in touch with the first, which may be itself.
func (c *Cluster) joinExchange() (err error) {
	cfg := exchange.MemberConfig{
		Board: c.Layout.Exchange, Host: c.Host.Name, Terms: c.terms(), Dir: c.Out, Note: c.ownNote, Orphaned: c.loseContact,
		Interval: min(max(200*time.Millisecond, time.Duration(len(c.Hosts))*4*time.Millisecond), time.Second),
	}
	if !c.First() {
		cfg.Patterns = []string{"record/*.rec", "logs/*" + site.TailsExtension, site.ProfilesFolder + "/*"}
		c.Exchange = exchange.Join(cfg)
		return nil
	}
	board := exchange.BoardConfig{
		Listen: c.Host.Bind(c.Layout.Exchange), Terms: cfg.Terms, Dir: c.Out, Folders: []string{"record", "logs", site.ProfilesFolder},
		Failed: func(host, why string) { c.life.End(fmt.Errorf("on %s: %s", host, why)) },
		Lost:   c.hostLost,
		Found:  c.hostFound,
	}
	for _, host := range c.Hosts {
		board.Hosts = append(board.Hosts, host.Name)
	}
	if c.board, err = exchange.Open(board); err == nil {
		c.Exchange = exchange.Join(cfg)
	}
	return err
}

// terms sum up all that the hosts must agree on.
func (c *Cluster) terms() string {
	sum := sha256.New()
	fmt.Fprintln(sum, c.Scenario.Source, c.Hosts)
	if d := c.Scenario.Daemon; d != nil {
		fmt.Fprintln(sum, d.SHA256, d.ChainID)
	}
	for _, p := range c.Layout.Processes {
		fmt.Fprintln(sum, p.Name, p.Host.Name, p.RPC)
	}
	return fmt.Sprintf("%x", sum.Sum(nil))
}

// serviceGrace is how long a lost machine has to come back, if the run cannot do without it.
const serviceGrace = 45 * time.Second

// hostLost lets the run carry on without a machine, as a chain must, unless it took the run's own means with it.
func (c *Cluster) hostLost(host string, lastHeard time.Time) {
	if !c.rollClosed() || c.life.Context().Err() != nil || !slices.ContainsFunc(c.Hosts, func(h layout.Host) bool { return h.Name == host }) {
		return
	}
	processes := layout.On(host, c.Layout.Processes)
	c.Record.Write(record.Entry{At: lastHeard, Loss: &record.Loss{Host: host, Processes: site.Names(processes)}})
	c.Narrator.Say("machine lost: %s, last heard %.0fs ago [%s]", host, time.Since(lastHeard).Seconds(), site.Some(site.Names(processes)))
	if i := slices.IndexFunc(processes, (*layout.Process).IsService); i >= 0 {
		time.AfterFunc(serviceGrace, func() {
			if !c.board.Unbroken(host) {
				c.life.End(fmt.Errorf("the machine %s is lost, and the run cannot do without its %s", host, processes[i].Name))
			}
		})
	}
}

func (c *Cluster) hostFound(host string) {
	c.Record.Write(record.Entry{Loss: &record.Loss{Host: host, Ended: true}})
	c.Narrator.Say("machine back: %s", host)
}
