package rehearsal

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"example.org/changeover/lab/rehearsal/layout"
)

// A stage is a point that the run reaches once, and what is known by then. The
// first host states it as a fact. Every host, that one too, then does its own
// share of what the scenario has for that point.
type stage[T any] string

const (
	chainsFounded   stage[time.Time]    = "chains founded"
	stateGenerated  stage[time.Time]    = "state generated"
	linksOpened     stage[[]openedLink] = "links opened"
	loadBegun       stage[int64]        = "load begun" // at this height
	loadEnded       stage[time.Time]    = "load ended"
	sleepersOverdue stage[time.Time]    = "sleepers overdue"
	firstSurvey     stage[time.Time]    = "first survey"
	lastSurvey      stage[time.Time]    = "last survey"
)

func planApproved(leg int) stage[trustRoot] {
	return stage[trustRoot](fmt.Sprintf("plan %d approved", leg+1))
}

// takePart has this host follow the stages, until the play is over.
func (n *Network) takePart() {
	n.background(n.playing, n.keepRecordingSigned)
	chainsFounded.on(n, n.startChains)
	stateGenerated.on(n, n.releaseFounders)
	linksOpened.on(n, func(_ context.Context, opened []openedLink) error {
		n.learnLinks(opened)
		return n.launch(n.Layout.Role(layout.Relayer, layout.Courier, layout.Watcher, layout.Stranger)...)
	})
	loadBegun.on(n, func(ctx context.Context, height int64) error {
		n.background(ctx, n.sampleUsage)
		n.background(ctx, n.takeProfiles)
		n.jobs.Go(func() { n.faults.Run(ctx, height) })
		return n.launch(n.Layout.Role(layout.Load)...)
	})
	for leg := range n.Scenario.Plan.Route {
		planApproved(leg).on(n, func(ctx context.Context, trusted trustRoot) error { return n.startJoiners(ctx, leg, trusted) })
	}
	loadEnded.on(n, touch(n.loadStopFile()))
	sleepersOverdue.on(n, touch(n.wakeFile()))
	for _, s := range []stage[time.Time]{firstSurvey, lastSurvey} {
		s.on(n, func(ctx context.Context, _ time.Time) error { return n.interviewNodes(ctx, s) })
	}
}

func touch(path string) func(context.Context, time.Time) error {
	return func(context.Context, time.Time) error { return os.WriteFile(path, nil, 0o600) }
}

func (s stage[T]) on(n *Network, share func(context.Context, T) error) {
	n.background(n.playing, func(ctx context.Context) error {
		var known T
		if err := n.member.Await(ctx, string(s), &known); err != nil {
			return err
		}
		if err := share(ctx, known); err != nil {
			return err
		}
		n.member.Reach(string(s))
		return nil
	})
}

// state does not wait for anybody.
func (s stage[T]) state(ctx context.Context, n *Network, known T) error {
	return n.member.State(ctx, string(s), known)
}

// pass returns once every host that is not lost has done its share.
func (s stage[T]) pass(ctx context.Context, n *Network, known T) error {
	if err := s.state(ctx, n, known); err != nil {
		return err
	}
	return n.gather(ctx, string(s))
}

// gather waits for every host to reach a stage, and says who is holding it up.
func (n *Network) gather(ctx context.Context, stage string) error {
	said := time.Now()
	return poll(ctx, 20*time.Millisecond, func() (bool, error) {
		missing := n.board.Missing(stage)
		n.sayWhoIsAwaited(stage, missing, &said)
		return len(missing) == 0, nil
	})
}

func (n *Network) sayWhoIsAwaited(stage string, missing []string, lastSaid *time.Time) {
	const every = 10 * time.Second
	if len(missing) > 0 && time.Since(*lastSaid) > every {
		*lastSaid = time.Now()
		n.narrator.say("%s: still waiting for %s", stage, some(missing))
	}
}

// some lists the first few of many names.
func some(names []string) string {
	const shown = 12
	if len(names) <= shown {
		return strings.Join(names, " ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], " "), len(names)-shown)
}
