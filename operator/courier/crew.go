package courier

import (
	"context"
	"sync"
	"time"
)

// dismissAfter outlasts several surveys, so that an endpoint which hides something stops no work on it.
const dismissAfter = 5 * time.Minute

// crew runs a task for each thing that surveys have lately listed. What one endpoint made up cannot keep out what another lists.
type crew[K comparable] struct {
	task    func(context.Context, K)
	most    int // at least twice as many as a survey lists
	members map[K]*member
}

type member struct {
	listed time.Time
	stop   func()
}

func newCrew[K comparable](most int, task func(context.Context, K)) *crew[K] {
	return &crew[K]{task: task, most: most, members: map[K]*member{}}
}

// muster takes a survey's list, which may be only part of the whole.
func (c *crew[K]) muster(ctx context.Context, listed []K, whole bool) {
	now := time.Now()
	for _, key := range listed {
		if c.members[key] == nil {
			c.members[key] = &member{stop: inBackground(ctx, func(ctx context.Context) { c.task(ctx, key) })}
		}
		c.members[key].listed = now
	}
	for len(c.members) > 0 {
		key, stalest := c.stalest()
		if len(c.members) <= c.most && (!whole || now.Sub(stalest.listed) < dismissAfter) {
			return
		}
		stalest.stop()
		delete(c.members, key)
	}
}

func (c *crew[K]) stalest() (key K, stalest *member) {
	for k, m := range c.members {
		if stalest == nil || m.listed.Before(stalest.listed) {
			key, stalest = k, m
		}
	}
	return key, stalest
}

func (c *crew[K]) dismiss() {
	for _, m := range c.members {
		m.stop()
	}
}

// inBackground runs a task until ctx ends or stop is called, which waits for it.
func inBackground(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}
