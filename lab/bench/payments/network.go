package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/lab/bench/internal/homes"
	"example.org/changeover/lab/internal/varied"
	"example.org/changeover/lab/rehearsal/machine"
	"example.org/changeover/lab/rehearsal/process"
	"example.org/changeover/node/nodetest"
)

const host = "127.0.0.1"

// These ports come before the nodes' own.
const (
	profilerPort = iota
	restPort
	otherPorts
)

// A kind is a kind of node. All have the same timers and limits, which are those of larkspurd's init.
type kind struct {
	payments int  // about half a minute's, on four cores
	inOrder  bool // it refuses a transaction that comes before its account's last
}

var kinds = map[string]kind{
	"fast":     {payments: 400_000},
	"standard": {payments: 75_000},
	"stock":    {payments: 40_000, inOrder: true},
}

// network is the running validators.
type network struct {
	dir                  string
	chain                homes.Network
	cores                []string // each node's
	names                []string
	rpcs                 []rpc
	profiler, grpc, rest string // the first validator's
	ports                *machine.Lease
	processes            *process.Supervisor
	fail                 func(error)
}

// startNetwork returns once every validator serves its third block. It calls fail if one exits.
func startNetwork(ctx context.Context, o options, people population.Population, cores []string, fail func(error)) (_ *network, err error) {
	n, nodes := &network{cores: cores, fail: fail}, len(cores)
	if n.ports, err = machine.LeasePorts(host, nodes*homes.PortsPerNode+otherPorts); err != nil {
		return nil, err
	}
	if n.dir, err = os.MkdirTemp(o.dir, "bench-payments"); err != nil {
		return nil, err
	}
	exited := func(name string, _ error) { fail(fmt.Errorf("%s exited:\n%s", name, n.processes.Tail(name))) }
	if n.processes, err = process.NewSupervisor(n.dir, exited); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			n.close()
		}
	}()
	n.profiler = fmt.Sprint(host, ":", n.ports.First+profilerPort)
	n.chain = homes.Network{People: people, Hosts: slices.Repeat([]string{host}, nodes), Validators: o.validators, FirstPort: n.ports.First + otherPorts}
	if o.mix.varied {
		n.chain.Balances = varied.Balances(people)
	}
	n.grpc, n.rest = n.chain.Address(0, homes.GRPC), fmt.Sprint(host, ":", n.ports.First+restPort)
	for i := range o.validators {
		name := fmt.Sprint("validator", i)
		comet, app := o.cometSettings(), o.appSettings()
		if i == 0 {
			comet["rpc.pprof_laddr"] = n.profiler
		}
		if i == 0 && (o.queries || o.by != "") {
			app["api.max-open-connections"] = 50_000
			app["grpc.enable"], app["api.enable"], app["api.address"], app["min-retain-blocks"] = true, true, "tcp://"+n.rest, 0
		}
		if err := n.start(ctx, o.program, name, i, comet, app); err != nil {
			return nil, err
		}
		n.names, n.rpcs = append(n.names, name), append(n.rpcs, dial(n.chain.Address(i, homes.RPC)))
	}
	for _, node := range n.rpcs {
		if err := node.await(ctx, 3); err != nil {
			return nil, err
		}
	}
	return n, nil
}

func (n *network) start(ctx context.Context, program, name string, node int, comet, app homes.Settings) error {
	home := filepath.Join(n.dir, name)
	if err := n.chain.Write(ctx, node, program, home, comet, app); err != nil {
		return err
	}
	args := []string{"--cpu-list", n.cores[node], program, "start", "--home", home, "--log_no_color"}
	return n.processes.Start(process.Command{Name: name, Path: "taskset", Args: args})
}

func (o options) cometSettings() homes.Settings {
	return with(homes.Settings{"rpc.max_open_connections": 50_000, "rpc.max_request_batch_size": o.batch}, o.comet)
}

func (o options) appSettings() homes.Settings {
	settings := homes.Settings{"changeover.rpc-public-share": 0}
	for name, on := range nodetest.FastSwitches(o.kind == "fast") {
		settings["changeover.fast."+name] = on
	}
	return with(settings, o.app)
}

func with(usual homes.Settings, given map[string]string) homes.Settings {
	all := maps.Clone(usual)
	for key, value := range given {
		all[key] = value
	}
	return all
}

func (n *network) close() {
	n.processes.Close()
	n.ports.Release()
	_ = os.RemoveAll(n.dir) // it is a temporary folder
}

// cpu is what a validator has used so far, on average.
func (n *network) cpu() (total time.Duration) {
	for _, name := range n.names {
		usage, known := n.processes.Usage(name)
		if !known {
			n.fail(fmt.Errorf("cannot read the CPU time of %s: it has exited, or the load has run out of open files", name))
		}
		total += usage.CPU
	}
	return total / time.Duration(len(n.names))
}

func (n *network) peakMemory() (most int64) {
	for _, name := range n.names {
		usage, _ := n.processes.Usage(name)
		most = max(most, usage.PeakRSSBytes)
	}
	return most
}

// profile saves the first validator's use of the CPU over the coming time, and then all its allocations.
func (n *network) profile(ctx context.Context, dir string, over time.Duration) error {
	save := func(name, query string) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.profiler+"/debug/pprof/"+query, nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		profile, err := io.ReadAll(response.Body)
		return errors.Join(err, os.WriteFile(filepath.Join(dir, name), profile, 0o600))
	}
	return cmp.Or(os.MkdirAll(dir, 0o750), save("cpu.pprof", fmt.Sprint("profile?seconds=", max(1, int(over.Seconds())))), save("allocs.pprof", "allocs"))
}
