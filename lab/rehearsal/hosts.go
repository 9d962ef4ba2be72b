package rehearsal

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/exchange"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/machine"
)

// layOut works out the whole network, and claims this host's ports.
func (n *Network) layOut(options Options) error {
	if n.hosts = options.Hosts; len(n.hosts) == 0 {
		return n.layOutAlone()
	}
	return n.layOutAmong(options.Host)
}

// layOutAlone can choose its ports, since nobody else need know them.
func (n *Network) layOutAlone() (err error) {
	has := layout.Need{Cores: float64(runtime.NumCPU()), MemoryBytes: math.Inf(1), DiskBytes: math.Inf(1)}
	n.host = layout.Host{Name: "local", Address: "127.0.0.1", Has: has}
	if n.ports, err = machine.LeasePorts(n.host.Address, layout.New(n.Scenario, n.host).Ports(n.host.Name)); err != nil {
		return err
	}
	n.host.FirstPort = n.ports.First
	n.hosts, n.Layout = []layout.Host{n.host}, layout.New(n.Scenario, n.host)
	return nil
}

func (n *Network) layOutAmong(name string) error {
	i := slices.IndexFunc(n.hosts, func(h layout.Host) bool { return h.Name == name })
	if i < 0 {
		return fmt.Errorf("the list of hosts has no %q", name)
	}
	n.host, n.Layout = n.hosts[i], layout.New(n.Scenario, n.hosts...)
	if err := n.Layout.Fits(); err != nil {
		return err
	}
	return machine.CheckPorts(n.host.Interface(), n.host.FirstPort, n.Layout.Ports(name))
}

// first reports whether this host is the one that conducts the run, and gathers its record.
func (n *Network) first() bool { return n.host.Name == n.hosts[0].Name }

// own lists those of the processes that this host runs.
func (n *Network) own(processes []*layout.Process) []*layout.Process {
	return layout.On(n.host.Name, processes)
}

// joinExchange puts this host in touch with the first, which may be itself.
func (n *Network) joinExchange() (err error) {
	cfg := exchange.MemberConfig{
		Board: n.Layout.Exchange, Host: n.host.Name, Terms: n.terms(), Dir: n.out, Note: n.note, Orphaned: n.loseContact,
		Interval: min(max(200*time.Millisecond, time.Duration(len(n.hosts))*4*time.Millisecond), time.Second),
	}
	if !n.first() {
		cfg.Patterns = []string{"record/*.rec", "logs/*" + tailsExtension, profilesFolder + "/*"}
		n.member = exchange.Join(cfg)
		return nil
	}
	board := exchange.BoardConfig{
		Listen: n.host.Bind(n.Layout.Exchange), Terms: cfg.Terms, Dir: n.out, Folders: []string{"record", "logs", profilesFolder},
		Failed: func(host, why string) { n.end(fmt.Errorf("on %s: %s", host, why)) },
		Lost:   n.hostLost,
		Found:  n.hostFound,
	}
	for _, host := range n.hosts {
		board.Hosts = append(board.Hosts, host.Name)
	}
	if n.board, err = exchange.Open(board); err == nil {
		n.member = exchange.Join(cfg)
	}
	return err
}

// terms sum up all that the hosts must agree on.
func (n *Network) terms() string {
	sum := sha256.New()
	fmt.Fprintln(sum, n.Scenario.Source, n.hosts)
	for _, p := range n.Layout.Processes {
		fmt.Fprintln(sum, p.Name, p.Host.Name, p.RPC)
	}
	return fmt.Sprintf("%x", sum.Sum(nil))
}

// serviceGrace is how long a lost machine has to come back, if the run cannot do without it.
const serviceGrace = 45 * time.Second

// hostLost lets the run carry on without a machine, as a chain must, unless it took the run's own means with it.
func (n *Network) hostLost(host string, lastHeard time.Time) {
	if !n.rollClosed() || n.life.Err() != nil || !slices.ContainsFunc(n.hosts, func(h layout.Host) bool { return h.Name == host }) {
		return
	}
	processes := layout.On(host, n.Layout.Processes)
	n.record.Write(record.Entry{At: lastHeard, Loss: &record.Loss{Host: host, Processes: names(processes)}})
	n.narrator.say("machine lost: %s, last heard %.0fs ago [%s]", host, time.Since(lastHeard).Seconds(), some(names(processes)))
	if i := slices.IndexFunc(processes, (*layout.Process).IsService); i >= 0 {
		time.AfterFunc(serviceGrace, func() {
			if !n.board.Unbroken(host) {
				n.end(fmt.Errorf("the machine %s is lost, and the run cannot do without its %s", host, processes[i].Name))
			}
		})
	}
}

func (n *Network) hostFound(host string) {
	n.record.Write(record.Entry{Loss: &record.Loss{Host: host, Ended: true}})
	n.narrator.say("machine back: %s", host)
}

func names(processes []*layout.Process) (names []string) {
	for _, p := range processes {
		names = append(names, p.Name)
	}
	return names
}

// A note is what a host says of itself with each pulse.
type note struct {
	Payments load.Progress
	Loading  bool // a load client is still running
	Strain   machine.Strain
}

func (n *Network) note() []byte {
	if !n.rollClosed() {
		return nil
	}
	said := note{Strain: n.gauge.Read()}
	var files []string
	for _, p := range n.own(n.Layout.Role(layout.Load)) {
		said.Loading = said.Loading || n.processes.Running(p.Name)
		files = append(files, n.loadProgressFile(p))
	}
	said.Payments = load.ReadProgress(files...)
	text, _ := json.Marshal(said) // it is only numbers
	return text
}

// noteOf is for the first host. Of one that has said nothing, it is the zero value.
func (n *Network) noteOf(host string) (said note) {
	_ = json.Unmarshal(n.board.Note(host), &said)
	return said
}

// loadNotes are those of the hosts that have load clients.
func (n *Network) loadNotes() map[string]note {
	notes := map[string]note{}
	for _, p := range n.Layout.Role(layout.Load) {
		notes[p.Host.Name] = n.noteOf(p.Host.Name)
	}
	return notes
}
