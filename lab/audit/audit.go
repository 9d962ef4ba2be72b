// Package audit checks a rehearsal's record against the promises in lab/audit/checks.md.
//
// It trusts the genesis sets and the rehearsal's clock, and verifies the rest: a block counts once
// a quorum has signed it, a result once the next header covers it, and state once a proof leads to
// a signed root. Evidence that is missing fails the check that needed it. The audit shares no code
// with what it checks.
package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// maxEvidence bounds what is kept for one check. A stall can break it a million times.
const maxEvidence = 10

// A Verdict is what came of every check.
type Verdict struct {
	Groups   []Group
	Replayed int64 // blocks run again on stock IAVL
}

// A Group is a promise and its checks.
type Group struct {
	Title  string
	Checks []Check
}

// A Check is one numbered item of lab/audit/checks.md, or a condition of the rehearsal itself.
type Check struct {
	ID, Title string
	Failures  int
	Lacks     int      // of those, the ones for want of evidence
	Evidence  []string // of the first few failures
	Skipped   bool     // it could not be made at all
	Caveat    string   // why not, or what it had to leave out

	run  func(*auditor)
	last bool // it reads the verdicts of the others
}

// A Violation is one way in which a check failed.
type Violation struct {
	Check    string `json:"check"`
	Evidence string `json:"evidence"`
}

func groups() []Group {
	return []Group{finality(), clients(), packets(), waits(), implied(), openNetworks(), rehearsal()}
}

type auditor struct {
	*history.Run
	replay   *Replay
	links    []*history.Link // the hub's first, if the chain has one to it
	check    *Check
	verdict  *Verdict
	replayed int64
}

func newAuditor(run *history.Run, replay *Replay) *auditor {
	a := &auditor{Run: run, replay: replay}
	for _, peer := range run.Chains[1:] {
		if d := run.Manifest.Daemon; peer != run.Hub || d == nil || !d.NoHubLink {
			a.links = append(a.links, run.Link(peer))
		}
	}
	return a
}

// Audit makes every check.
func Audit(run *history.Run, replay *Replay) *Verdict {
	a := newAuditor(run, replay)
	a.verdict = &Verdict{Groups: groups()}
	a.verdict.Replayed = a.makeChecks(false) + a.makeChecks(true)
	return a.verdict
}

// makeChecks makes the checks that come last, or all the others. It returns how many blocks they replayed.
func (a *auditor) makeChecks(last bool) int64 {
	var checking sync.WaitGroup
	var replayed atomic.Int64
	for _, group := range a.verdict.Groups {
		for i := range group.Checks {
			if group.Checks[i].last != last {
				continue
			}
			checking.Go(func() { // checks only read the run
				own := *a
				own.check = &group.Checks[i]
				defer func() { // a record is outside input
					if cause := recover(); cause != nil {
						own.failf("the check could not make sense of the record: %v", cause)
					}
				}()
				if why := own.notPromised(); why != "" {
					own.skip(why)
				} else if own.check.run(&own); len(a.links) == 0 && own.isAboutLinks() {
					own.skip("The chain has no links.")
				}
				replayed.Add(own.replayed)
			})
		}
	}
	checking.Wait()
	return replayed.Load()
}

// Outstanding lists what the drain is still waiting for. Once it is empty, waiting longer can
// change no verdict.
func Outstanding(run *history.Run) []string {
	a := newAuditor(run, nil)
	a.check = &Check{}
	for _, check := range []func(*auditor){
		(*auditor).paymentsAreSaved, (*auditor).clientsFollow, (*auditor).lateClientsFollow,
		(*auditor).linksCarryPackets, (*auditor).packetsSettle, (*auditor).setIsFresh, (*auditor).hubsAreLeft,
		(*auditor).validatorsWillComeBack, (*auditor).nodesWillCatchUp, (*auditor).fixedPaymentsHaveSettled, (*auditor).nothingHeldTheDrain,
		(*auditor).archivesAreFilled, (*auditor).loadClientsClosed, (*auditor).forkIsReported,
	} {
		check(a)
	}
	return a.check.Evidence
}

func (a *auditor) failf(format string, args ...any) {
	a.check.Failures++
	if len(a.check.Evidence) < maxEvidence {
		a.check.Evidence = append(a.check.Evidence, fmt.Sprintf(format, args...))
	}
}

// missingf fails the check for lack of evidence.
func (a *auditor) missingf(format string, args ...any) {
	a.check.Lacks++
	a.failf("the record lacks "+format, args...)
}

// honestServer names an honest node among those that gave an answer.
func (a *auditor) honestServer(servers ...history.Source) (name string, found bool) {
	i := slices.IndexFunc(servers, func(server history.Source) bool { return a.Honest(server.Node) })
	if i < 0 {
		return "", false
	}
	return nodeName(servers[i].Node), true
}

func nodeName(node string) string { return cmp.Or(node, "the public endpoint") }

// mayHaveLied reports whether a reply to a broadcast is known to be from a node that was told to misbehave.
func (a *auditor) mayHaveLied(node string) bool { return node != "" && !a.Honest(node) }

// tipAtEndOfLoad is the height that "no older than the end of load" means on a chain.
func (a *auditor) tipAtEndOfLoad(chain *history.Chain) int64 {
	return chain.TipAt(history.Earliest(a.Marked(record.LoadEnded), a.End()))
}

// provenAfterLoad returns a proven value from after the end of load, or nil.
func (a *auditor) provenAfterLoad(chain *history.Chain, key history.Key) *history.Answer {
	provableLag := int64(1) // no node can prove its last block
	if a.Halted(chain) {
		provableLag += 2 // those that had the last two may be gone
	}
	if answer := chain.LastProven(key); answer != nil && answer.Response.Height >= a.tipAtEndOfLoad(chain)-provableLag {
		return answer
	}
	return nil
}

// finalState does the same, and fails the check if there is none.
func (a *auditor) finalState(chain *history.Chain, key history.Key, what any) *history.Answer {
	if answer := a.provenAfterLoad(chain, key); answer != nil {
		return answer
	}
	if a.canBeAsked(chain) {
		a.missingf("a proof of the final state of %s", what)
	} else {
		a.caveatf("Faults left %s no node to prove its final state.", chain.ID)
	}
	return nil
}

// canBeAsked reports whether faults have left a chain some node. If they have stalled it too, a
// newcomer may have had nobody to fetch state from.
func (a *auditor) canBeAsked(chain *history.Chain) bool {
	stranded := chain == a.Main && !a.HasQuorum(chain, a.End())
	return slices.ContainsFunc(a.Manifest.Nodes, func(node record.Node) bool {
		return node.Chain == chain.ID && a.AtWork(node.Name, a.End()) && (!stranded || a.AtTip(node.Name, a.End()))
	})
}

// Passed reports whether every check did.
func (v *Verdict) Passed() bool { return len(v.Violations()) == 0 }

// Violations lists the evidence against each check that failed.
func (v *Verdict) Violations() []Violation {
	violations := []Violation{}
	for _, group := range v.Groups {
		for _, check := range group.Checks {
			for _, evidence := range check.Evidence {
				violations = append(violations, Violation{check.ID, evidence})
			}
			if more := check.Failures - len(check.Evidence); more > 0 {
				violations = append(violations, Violation{check.ID, fmt.Sprintf("and %d more", more)})
			}
		}
	}
	return violations
}

// Failed lists the group's checks that did not pass.
func (g Group) Failed() []Check {
	return slices.DeleteFunc(slices.Clone(g.Checks), func(check Check) bool { return check.Failures == 0 })
}
