package priority

import (
	"runtime"
	"time"
)

// idleLimit is how long a lowered thread waits for more work before it ends.
const idleLimit = time.Second

// idle is where such threads take their work.
var idle = make(chan func())

// Run does work at a lower priority, and waits for it. It is for work that is too brief to be worth a new thread each time, as [Lower] needs.
func Run(work func()) {
	done := make(chan struct{})
	job := func() {
		defer close(done)
		work()
	}
	select {
	case idle <- job:
	default:
		start(job)
	}
	<-done
}

// start returns once a new lowered thread has the job. A goroutine that finds itself on the first thread keeps others off it meanwhile.
func start(job func()) {
	started := make(chan struct{})
	go func() {
		if runtime.LockOSThread(); onFirstThread() {
			defer runtime.UnlockOSThread()
			start(job)
			close(started)
			return
		}
		Lower()
		close(started)
		serve(job)
	}()
	<-started
}

func serve(job func()) {
	for {
		job()
		select {
		case job = <-idle:
		case <-time.After(idleLimit):
			return
		}
	}
}
