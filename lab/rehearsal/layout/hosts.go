package layout

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"example.org/changeover/internal/textfile"
)

const (
	// Every machine must know the others' ports without asking. These lie below
	// the ranges from which systems and firewalls take their own.
	defaultFirstPort = 7000
	lastPort         = 16_383
	gb               = 1e9
)

// Host is a machine. Its processes listen on consecutive ports from FirstPort.
type Host struct {
	Name      string
	Address   string // a name or a number
	FirstPort int
	Has       Need
	// Late lets the others begin to generate the state before this one has started. Its share is its own even if it never does.
	// It saves paying for the machine meanwhile. It is off because no spare can replace a late machine. Turn it on for rented
	// machines, other than the first and the old validators', if the state is large. See journal/at-full-size-again.md.
	Late bool
}

// ParseHosts reads a line for each machine: name, address, cores, GB of memory
// and GB of disk, and perhaps the word "late". An address may end in the first port to use.
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	taken := map[string]bool{}
	for at, line := range textfile.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(strings.ReplaceAll(line, ",", " "))
		if len(fields) == 0 {
			continue
		}
		host, err := parseHost(fields)
		if err == nil && (taken[host.Name] || taken[host.port(0)]) {
			err = errors.New("an earlier line has that name or address")
		}
		if err == nil && host.Late && len(hosts) == 0 {
			err = errors.New("the first machine directs the run, and so cannot be late")
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", at, err)
		}
		taken[host.Name], taken[host.port(0)] = true, true
		hosts = append(hosts, host)
	}
	if len(hosts) == 0 {
		return nil, errors.New("no machine is listed")
	}
	return hosts, nil
}

func parseHost(fields []string) (Host, error) {
	late := len(fields) == 6 && fields[5] == "late"
	if len(fields) != 5 && !late {
		return Host{}, errors.New(`want a name, an address, cores, GB of memory and GB of disk, and then nothing or "late"`)
	}
	host := Host{Name: fields[0], Address: fields[1], FirstPort: defaultFirstPort, Late: late}
	if strings.ContainsAny(host.Name, `/\`) {
		return Host{}, fmt.Errorf("%q cannot be part of a file's name", host.Name)
	}
	if address, port, err := net.SplitHostPort(host.Address); err == nil {
		first, err := strconv.ParseUint(port, 10, 16)
		if err != nil || first == 0 {
			return Host{}, fmt.Errorf("%q is no port", port)
		}
		host.Address, host.FirstPort = address, int(first)
	}
	var sizes [3]float64
	for i, field := range fields[2:5] {
		size, err := strconv.ParseFloat(field, 64)
		if err != nil || !(size > 0) {
			return Host{}, fmt.Errorf("want a number above zero, got %q", field)
		}
		sizes[i] = size
	}
	host.Has = Need{Cores: sizes[0], MemoryBytes: sizes[1] * gb, DiskBytes: sizes[2] * gb}
	return host, nil
}

// Interface is where the host listens. A machine need not own the address by
// which others know it, so that is everywhere, unless the address is a loopback one.
func (h Host) Interface() string {
	if h.loopback() {
		return h.Address
	}
	return "0.0.0.0"
}

// Bind is what to listen on so as to be reached at one of the host's addresses.
func (h Host) Bind(address string) string {
	return net.JoinHostPort(h.Interface(), address[strings.LastIndex(address, ":")+1:])
}

func (h Host) loopback() bool {
	ip, err := netip.ParseAddr(h.Address)
	return h.Address == "localhost" || err == nil && ip.IsLoopback()
}

// inward is the host as its own processes may reach it, and no others.
func (h Host) inward() Host {
	if !h.loopback() {
		h.Address = "127.0.0.1"
	}
	return h
}

func (h Host) port(offset int) string {
	return net.JoinHostPort(h.Address, strconv.Itoa(h.FirstPort+offset))
}
