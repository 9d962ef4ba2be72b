package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/cluster"
	"example.org/changeover/lab/rehearsal/faults"
	"example.org/changeover/lab/rehearsal/fleet"
	"example.org/changeover/lab/rehearsal/internal/jobs"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/programs"
	"example.org/changeover/lab/rehearsal/survey"
	"example.org/changeover/lab/rehearsal/wire"
)

// A share is what one host does in a run: at each stage, it starts or asks its own processes.
type share struct {
	*site.Site
	cluster  *cluster.Cluster
	life     *jobs.Group
	programs *programs.Programs
	fleet    *fleet.Fleet
	faults   *faults.Engine
	wire     *wire.Network
	rival    Rival
	profiled []string

	playing     context.Context // ends when the run starts to wind down
	stopPlaying context.CancelFunc
}

// windDown stops every process, in step with the other hosts, and leaves the first with the whole record.
func (sh *share) windDown() error {
	sh.stopPlaying()
	sh.cluster.EndPlay()
	sh.fleet.StopAll(layout.Stranger, layout.Watcher, layout.Load, layout.Relayer, layout.Courier)
	sh.cluster.Meet("clients stopped")
	sh.fleet.StopAll(layout.Observer) // last, since it must see whatever the others did
	err := errors.Join(sh.fleet.RecordEnd(), sh.Record.Close())
	if err != nil && !sh.First() {
		sh.cluster.Exchange.Fail(err)
	}
	sh.cluster.Meet("record gathered")
	sh.stopRunning()
	return err
}

func (sh *share) reportFault(report record.Fault) {
	sh.Record.Write(record.Entry{Chain: sh.Layout.Chain.ID, Fault: &report})
	f, names := sh.Scenario.Faults[report.Index], site.Some(report.Nodes)
	switch {
	case report.Error != "":
		sh.Narrator.Say("fault failed: %s: %s", f, report.Error)
	case report.Ended:
		sh.Narrator.Say("fault ends: %s [%s]", f, names)
	default:
		sh.Narrator.Say("fault begins: %s [%s]", f, names)
	}
}

// launch is the first start of those of some processes that are this host's, under whatever faults await them.
func (sh *share) launch(processes ...*layout.Process) error {
	for _, p := range sh.Own(processes) {
		if err := sh.faults.Launch(p); err != nil {
			return err
		}
	}
	return nil
}

// takePart has this host follow the stages, until the play is over.
func (sh *share) takePart() {
	sh.life.Go(sh.playing, sh.fleet.KeepRecordingSigned)
	chainsFounded.on(sh, sh.startChains)
	stateGenerated.on(sh, sh.releaseFounders)
	linksOpened.on(sh, func(_ context.Context, opened []chains.OpenedLink) error {
		sh.programs.LearnLinks(opened)
		return sh.launch(sh.Layout.Role(layout.Relayer, layout.Courier, layout.Watcher, layout.Stranger)...)
	})
	loadSigned.on(sh, sh.prepareLoad)
	loadBegun.on(sh, func(ctx context.Context, height int64) error {
		sh.life.Go(ctx, sh.fleet.SampleUsage)
		sh.life.Go(ctx, sh.fleet.SampleActivity)
		sh.life.Go(ctx, collectSeldom)
		sh.life.Go(ctx, func(ctx context.Context) error { return sh.fleet.TakeProfiles(ctx, sh.profiled) })
		sh.life.Go(ctx, func(ctx context.Context) error { sh.faults.Run(ctx, height); return nil })
		return os.WriteFile(sh.LoadStartFile(), nil, 0o600)
	})
	for leg := range sh.Scenario.Plan.Route {
		planApproved(leg).on(sh, func(ctx context.Context, trusted programs.TrustRoot) error { return sh.startJoiners(ctx, leg, trusted) })
	}
	loadEnded.on(sh, touch(sh.LoadStopFile()))
	sleepersOverdue.on(sh, touch(sh.WakeFile()))
	for _, s := range []stage[time.Time]{firstSurvey, lastSurvey} {
		s.on(sh, func(ctx context.Context, _ time.Time) error { return sh.interviewNodes(ctx, s) })
	}
}

// collectSeldom makes the heap seem large until ctx ends, with pages that are never touched. The proxies
// keep almost nothing of the megabytes that pass them, so the collector would otherwise hardly stop.
func collectSeldom(ctx context.Context) error {
	ballast := make([]byte, 128<<20)
	<-ctx.Done()
	runtime.KeepAlive(ballast)
	return nil
}

// prepareLoad starts this host's load clients, and returns once they have signed what they can beforehand.
func (sh *share) prepareLoad(ctx context.Context, _ time.Time) error {
	clients := sh.Own(sh.Layout.Role(layout.Load))
	if err := sh.launch(clients...); err != nil {
		return err
	}
	return waiting.Poll(ctx, 50*time.Millisecond, func() (bool, error) {
		return !slices.ContainsFunc(clients, func(p *layout.Process) bool {
			_, err := os.Stat(sh.LoadProgressFile(p))
			return err != nil
		}), nil
	})
}

func touch(path string) func(context.Context, time.Time) error {
	return func(context.Context, time.Time) error { return os.WriteFile(path, nil, 0o600) }
}

// startChains starts this host's share of what is there from genesis.
func (sh *share) startChains(ctx context.Context, founded time.Time) error {
	if err := errors.Join(os.WriteFile(sh.FoundingMark(founded), nil, 0o600), sh.programs.EnlistAccomplices(sh.life)); err != nil {
		return err
	}
	if err := sh.openWire(); err != nil {
		return err
	}
	if err := sh.launch(sh.Layout.Role(layout.Observer, layout.Gateway, layout.Seed)...); err != nil {
		return err
	}
	for _, chain := range sh.Layout.Chains() {
		if err := sh.startNodes(ctx, chain, func(p *layout.Process) bool { return !p.Joins() }); err != nil {
			return err
		}
	}
	return sh.holdFounders(ctx)
}

// openWire starts this host's proxies.
func (sh *share) openWire() error {
	for _, route := range sh.Layout.Routes {
		if route.From.Host.Name != sh.Host.Name {
			continue
		}
		if _, err := sh.wire.Open(wire.Route{From: route.From.Name, To: route.To.Name, Listen: route.Listen, Target: route.Target}); err != nil {
			return err
		}
	}
	withDoors := slices.DeleteFunc(slices.Clone(sh.Layout.Processes), func(p *layout.Process) bool { return p.Door == "" })
	keys := map[string]crypto.PrivKey{}
	for _, p := range withDoors {
		keys[p.Name] = p.NodeKey().PrivKey
	}
	for _, p := range sh.Own(withDoors) {
		if _, err := sh.wire.OpenDoor(wire.Door{To: p.Name, Listen: p.Host.Bind(p.Door), Target: p.P2P, Keys: keys}); err != nil {
			return err
		}
	}
	return nil
}

// holdFounders freezes each of this host's first nodes of the chain once it has built its
// state, until all have. That can take minutes, and twice as long on one machine as on another. The
// quickest two-thirds would otherwise start alone, and prune the blocks that the rest need.
func (sh *share) holdFounders(ctx context.Context) error {
	var group errgroup.Group
	for _, node := range sh.heldAtGenesis() {
		group.Go(func() error {
			rpc, err := rpchttp.New("http://"+node.RPC, "/websocket")
			if err != nil {
				return err
			}
			defer sh.fleet.Pause(node)
			return waiting.Poll(ctx, 100*time.Millisecond, func() (bool, error) {
				_, err := rpc.NetInfo(ctx) // it has no peers to tell of until CometBFT runs
				return err == nil, nil
			})
		})
	}
	return group.Wait()
}

func (sh *share) releaseFounders(context.Context, time.Time) error {
	for _, node := range sh.heldAtGenesis() {
		sh.fleet.Resume(node)
	}
	return nil
}

func (sh *share) heldAtGenesis() []*layout.Process {
	return slices.DeleteFunc(sh.Own(sh.Layout.Chain.Nodes), func(p *layout.Process) bool { return p.Joins() || sh.Returning })
}

// startJoiners starts this host's nodes that a leg of the route is the first to need.
func (sh *share) startJoiners(ctx context.Context, leg int, trusted programs.TrustRoot) error {
	sh.programs.Trust(trusted)
	return sh.startNodes(ctx, sh.Layout.Chain, func(p *layout.Process) bool { return p.Joins() && p.Leg == leg })
}

// startNodes starts those of this host's nodes that are due.
func (sh *share) startNodes(ctx context.Context, chain layout.Chain, due func(*layout.Process) bool) error {
	for _, node := range sh.Own(chain.Nodes) {
		if !due(node) {
			continue
		}
		settings := sh.programs.HomeOf(chain, node)
		if err := sh.cluster.Exchange.Await(ctx, genesisKey(chain), &settings.Genesis); err != nil {
			return err
		}
		if err := errors.Join(sh.giveForkedState(node, settings.Genesis), settings.Write(sh.Home(node))); err != nil {
			return err
		}
		if err := sh.launch(node); err != nil {
			return err
		}
	}
	return nil
}

// interviewNodes is this host's share of a survey: its own nodes.
func (sh *share) interviewNodes(ctx context.Context, s stage[time.Time]) error {
	var subjects []survey.Subject
	for _, p := range sh.Own(sh.Layout.Processes) {
		if p.IsNode() && sh.fleet.Running(p) {
			subject := survey.Subject{Node: record.Node{Name: p.Name, Chain: p.Chain}, RPC: p.RPC}
			if err := sh.cluster.Exchange.Await(ctx, questionsKey(s, p.Chain), &subject.Questions); err != nil {
				return err
			}
			subjects = append(subjects, subject)
		}
	}
	return survey.Take(ctx, sh.RecordDir(), "survey-"+sh.Host.Name, subjects)
}

// stopRunning kills every process, and waits for every job.
func (sh *share) stopRunning() {
	sh.life.End(jobs.ErrOver)
	if sh.fleet != nil {
		sh.fleet.Close()
	}
	sh.life.Wait()
	sh.wire.Close()
}

// exited ends the run when a process ends unasked. Only a load client may,
// a stock node whose data a fault has damaged, or a rival's node that is meant to.
func (sh *share) exited(name string, err error) {
	p := sh.Layout.Process(name)
	if err == nil && p.Role == layout.Load || sh.faults.Excuses(name) || sh.rivalExcuses(p) {
		return
	}
	// A machine that is being shut down may end its nodes a moment before us. That is a loss, and no failure.
	if !sh.First() && !wait.Sleep(sh.life.Context(), time.Second) {
		return
	}
	how := "ended unasked"
	if err != nil {
		how = "died: " + err.Error()
	}
	sh.life.End(fmt.Errorf("%s %s\n%s", name, how, sh.fleet.LogTail(p)))
}
