package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// pool runs jobs in the order of their ranks, as many at once as its cores allow. It runs none twice.
type pool struct {
	cores   float64
	execute func(context.Context, *job) result
	// crowded says that the cores are busier than the jobs' weights suggest: the table is stale, or the machine is shared.
	crowded  func() bool
	finished func(*job)
	// waiting is told of all the jobs, once a minute.
	waiting func([]*job)

	jobs  []*job
	known map[*job]bool
}

var errInterrupted = errors.New("the run was interrupted")

// run returns the jobs, with those that they needed and those that followed from them.
func (p *pool) run(ctx context.Context, jobs []*job) []*job {
	p.known = map[*job]bool{}
	p.add(jobs)
	type ending struct {
		job    *job
		result result
	}
	ended := make(chan ending)
	poll, minute := time.Tick(250*time.Millisecond), time.Tick(time.Minute)
	for {
		p.block(ctx)
		for j := p.next(); j != nil; j = p.next() {
			j.state, j.began = running, time.Now()
			go func() { ended <- ending{j, p.execute(ctx, j)} }()
		}
		if p.taken() == 0 {
			return p.jobs
		}
		select {
		case e := <-ended:
			p.finish(e.job, e.result)
		case <-minute:
			p.waiting(p.jobs)
		case <-poll:
		}
	}
}

func (p *pool) add(jobs []*job) {
	for _, j := range jobs {
		if !p.known[j] {
			p.known[j] = true
			p.jobs = append(p.jobs, j)
			p.add(j.needs)
		}
	}
}

func (p *pool) finish(j *job, r result) {
	j.result, j.state = r, passed
	if r.err != nil {
		j.state = failed
	}
	p.finished(j)
	if j.state == passed && j.then != nil {
		p.add(j.then(j.output()))
	}
}

// block gives up on the jobs that can never start.
func (p *pool) block(ctx context.Context) {
	for again := true; again; {
		again = false
		for _, j := range p.jobs {
			if j.state != queued {
				continue
			}
			if ctx.Err() != nil {
				j.state, j.err = blocked, errInterrupted
			} else if i := slices.IndexFunc(j.needs, func(need *job) bool { return need.state > passed }); i >= 0 {
				j.state, j.err, again = blocked, fmt.Errorf("it needs %s", j.needs[i]), true
			}
		}
	}
}

func (p *pool) taken() (cores float64) {
	for _, j := range p.jobs {
		if j.state == running {
			cores += j.cores
		}
	}
	return cores
}

// next returns the job to start now, if any. A narrow job never overtakes a wide one, which might then wait for ever.
func (p *pool) next() *job {
	ready := slices.DeleteFunc(slices.Clone(p.jobs), func(j *job) bool {
		return j.state != queued || slices.ContainsFunc(j.needs, func(need *job) bool { return need.state != passed })
	})
	if len(ready) == 0 {
		return nil
	}
	first := slices.MaxFunc(ready, func(a, b *job) int { return cmp.Compare(a.rank, b.rank) })
	if taken := p.taken(); taken > 0 && (taken+first.cores > p.cores || p.crowded()) {
		return nil
	}
	return first
}
