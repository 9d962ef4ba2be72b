package rehearsal

import (
	"context"
	"fmt"
	"time"

	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/cluster"
	"example.org/changeover/lab/rehearsal/programs"
)

// A stage is a point that the run reaches once, and what is known by then. The
// first host states it as a fact. Every host, that one too, then does its own
// share of what the scenario has for that point.
type stage[T any] string

const (
	chainsFounded   stage[time.Time]           = cluster.Founded
	stateGenerated  stage[time.Time]           = "state generated"
	linksOpened     stage[[]chains.OpenedLink] = "links opened"
	loadSigned      stage[time.Time]           = "load signed"
	loadBegun       stage[int64]               = "load begun" // at this height
	loadEnded       stage[time.Time]           = "load ended"
	sleepersOverdue stage[time.Time]           = "sleepers overdue"
	firstSurvey     stage[time.Time]           = "first survey"
	lastSurvey      stage[time.Time]           = "last survey"
)

func planApproved(leg int) stage[programs.TrustRoot] {
	return stage[programs.TrustRoot](fmt.Sprintf("plan %d approved", leg+1))
}

func (s stage[T]) on(sh *share, do func(context.Context, T) error) {
	sh.life.Go(sh.playing, func(ctx context.Context) error {
		var known T
		if err := sh.cluster.Exchange.Await(ctx, string(s), &known); err != nil {
			return err
		}
		if err := do(ctx, known); err != nil {
			return err
		}
		sh.cluster.Exchange.Reach(string(s))
		return nil
	})
}

// state does not wait for anybody.
func (s stage[T]) state(ctx context.Context, hosts *cluster.Cluster, known T) error {
	return hosts.Exchange.State(ctx, string(s), known)
}

// pass returns once every host that is not lost has done its share.
func (s stage[T]) pass(ctx context.Context, hosts *cluster.Cluster, known T) error {
	if err := s.state(ctx, hosts, known); err != nil {
		return err
	}
	return hosts.Gather(ctx, string(s))
}
