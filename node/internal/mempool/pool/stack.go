package pool

import "iter"

// warmStack runs one call at a time on a stack that stays grown. The SDK passes its context by value through a dozen decorators,
// so each connection's goroutine would otherwise grow its own, several times over, while it holds the application's lock.
// Its zero value runs a call on the caller's stack.
type warmStack struct {
	work   func()
	resume func() (struct{}, bool)
}

// keepWarm gives a slot such a stack, until shut is called.
func (d *checkSlot) keepWarm() (shut func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := &d.stack
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		for yield(struct{}{}) {
			s.work()
		}
	})
	resume()
	s.resume = resume
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		s.resume = nil
		stop()
	}
}

// run switches to that stack directly, with no scheduler between. A panic comes to the caller, and ends the stack's use.
func (s *warmStack) run(work func()) {
	resume := s.resume
	if resume == nil {
		work()
		return
	}
	s.work, s.resume = work, nil
	resume()
	s.work, s.resume = nil, resume
}
