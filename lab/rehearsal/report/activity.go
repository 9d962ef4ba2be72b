package report

import (
	"fmt"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// Activities is what the chain's nodes and its wallets did under load, while they ran. Each is null if the run was not traced.
type Activities struct {
	// Joining is of each joiner until it was ready, or 90% of them were.
	Joining *Activity `json:"joining"`
	// Validating is of each validator while it was in the set.
	Validating *Activity `json:"validating"`
	// Wallets is of each load client. One that wants a core for much of its time adds to the waits.
	Wallets *Activity `json:"wallets"`
}

// Activity is the mean of some nodes.
type Activity struct {
	// Threads is how many were doing each thing.
	Threads Doing `json:"threads"`
	// Time is shares of the node's time. While any thread could run, it is divided as Threads is. It is on the disk only while none could.
	Time Doing `json:"time"`
	// Waiting is the rest of its time, when it waited for a peer, a client or a timer.
	Waiting float64 `json:"waiting"`
}

// Doing has a figure for each thing that a thread may be busy with.
type Doing struct {
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"` // sending and receiving, and also files and pages
	Queued    float64 `json:"queued"` // waiting for a core
	Disk      float64 `json:"disk"`
}

func activities(run *history.Run) Activities {
	joining, inTheSet := map[string]window{}, map[string]func(time.Time) bool{}
	for _, leg := range run.Legs {
		all := joinings(run, leg)
		for node, finished := range all {
			joining[node] = joining[node].with(leg.Approved, history.Earliest(finished[readyPhase], finishedBy(all, readyPhase, 0.9)))
		}
	}
	for _, node := range run.Manifest.Nodes {
		inTheSet[node.Name] = validating(run, node)
	}
	load := underLoad(run)
	return Activities{
		Joining:    activity(run.Activity, func(node string, t time.Time) bool { return joining[node].holds(t) }),
		Validating: activity(run.Activity, func(node string, t time.Time) bool { return inTheSet[node] != nil && inTheSet[node](t) }),
		Wallets:    activity(run.Activity, func(name string, t time.Time) bool { return inTheSet[name] == nil && load.Holds(t) }), // nothing else is looked at
	}
}

// activity sums up the stretches whose middles count.
func activity(stretches []record.Entry, counts func(node string, t time.Time) bool) *Activity {
	var sum record.Activity
	for _, e := range stretches {
		if a := e.Activity; counts(e.Node, e.At.Add(-a.Over/2)) {
			sum.Over, sum.CPU, sum.Kernel, sum.Queued = sum.Over+a.Over, sum.CPU+a.CPU, sum.Kernel+a.Kernel, sum.Queued+a.Queued
			sum.Looks, sum.Runnable, sum.OnlyOnDisk, sum.ThreadsOnDisk = sum.Looks+a.Looks, sum.Runnable+a.Runnable, sum.OnlyOnDisk+a.OnlyOnDisk, sum.ThreadsOnDisk+a.ThreadsOnDisk
		}
	}
	if sum.Looks <= 0 || sum.Over <= 0 {
		return nil
	}
	ofLooks := func(n int) float64 { return float64(n) / float64(sum.Looks) }
	scaled := func(by float64, disk int) Doing {
		return Doing{rounded(by * (sum.CPU - sum.Kernel).Seconds()), rounded(by * sum.Kernel.Seconds()), rounded(by * sum.Queued.Seconds()), rounded(ofLooks(disk))}
	}
	return &Activity{
		Threads: scaled(1/sum.Over.Seconds(), sum.ThreadsOnDisk),
		Time:    scaled(ofLooks(sum.Runnable)/max(1, sum.CPU+sum.Queued).Seconds(), sum.OnlyOnDisk),
		Waiting: rounded(ofLooks(sum.Looks - sum.Runnable - sum.OnlyOnDisk)),
	}
}

func (a Activities) table() Table {
	table := Table{{"A node's time (threads)", "computing", "in the kernel", "wanting a core", "on disk", "waiting"}}
	both := func(share, threads float64) string { return fmt.Sprintf("%s (%.2f)", percent(share), threads) }
	for i, of := range []*Activity{a.Joining, a.Validating, a.Wallets} {
		if of != nil {
			table = append(table, []string{
				[]string{"joining", "validating", "the wallets"}[i], both(of.Time.Computing, of.Threads.Computing), both(of.Time.Kernel, of.Threads.Kernel),
				both(of.Time.Queued, of.Threads.Queued), both(of.Time.Disk, of.Threads.Disk), percent(of.Waiting),
			})
		}
	}
	return table
}
