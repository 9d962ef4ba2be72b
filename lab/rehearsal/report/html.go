package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"slices"
	"strings"
	"time"

	"example.org/changeover/internal/overview"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/verify"
	"example.org/changeover/operator/dashboard/web"
)

//go:embed report.html.tmpl
var verdictSource string

var verdictTemplate = template.Must(template.New("report").Parse(verdictSource))

// html is the live page's picture of the whole run, followed by the audit's verdict.
func (r *Report) html(run *history.Run) ([]byte, error) {
	var verdict strings.Builder
	if err := verdictTemplate.Execute(&verdict, r); err != nil {
		return nil, err
	}
	view := &web.View{
		Title: fmt.Sprintf("rehearsal “%s”, seed %d", r.Name, r.Seed), Badge: "Failed", Tone: web.GoodIf(r.OK(), web.Bad), Headline: r.Headline(),
		Tiles: r.tiles(), Plots: plots(run), Handovers: handovers(run), Links: linkChips(run),
	}
	if r.OK() {
		view.Badge = "Passed"
	}
	var failed []string
	for _, group := range r.Verdict.Groups {
		for _, check := range group.Failed() {
			failed = append(failed, check.ID)
		}
	}
	if r.CutShort != nil {
		view.Notices = []string{unjudged}
	} else if len(failed) > 0 {
		view.Notices = []string{"These checks failed, with the evidence below: " + strings.Join(failed, ", ") + "."}
	}
	var page bytes.Buffer
	err := web.WritePage(&page, view.Title, view, template.HTML(verdict.String()))
	return page.Bytes(), err
}

func (r *Report) tiles() []web.Tile {
	wait := web.Tile{Label: "Slowest payment from the switch on", Value: span(nil), Note: "there was no switch under load"}
	if across := r.Payments.Wait.Switch; across != nil {
		slowest := r.Payments.SlowestFromSwitch
		wait.Value, wait.Tone = span(slowest), web.GoodIf(*slowest <= history.Bound.Seconds(), web.Bad)
		wait.Note = fmt.Sprintf("%s in the switch window, where the median was %s", span(&across.Max), span(&across.P50))
	}
	paid, links := r.Payments, r.Links
	recovered := "light clients of this chain"
	if links.Total > 0 && r.BlockGap.Handoff != nil {
		recovered = links.recoveryInWords()
	}
	return []web.Tile{
		wait,
		{Label: "From the handoff to the next block", Value: span(r.BlockGap.Handoff), Note: "blocks came every " + span(r.BlockGap.BeforeMedian)},
		{Label: "Payments committed", Value: count(paid.Saved), Note: fmt.Sprintf("of %s; %s refused, %s lost", count(paid.Offered), count(paid.Refused), count(paid.Lost)), Tone: web.GoodIf(paid.Lost == 0, web.Bad)},
		{Label: "Links following", Value: fmt.Sprintf("%d of %d", links.Following, links.Total), Note: recovered, Tone: web.GoodIf(links.Following == links.Total, web.Bad)},
	}
}

// handovers shows each leg's sets as they stood at its handoff or, if it had none, at the end.
func handovers(run *history.Run) (pairs []web.Handover) {
	for _, leg := range run.Legs {
		when, at, old := "at the end", run.End(), run.Main.SetAt(run.Main.Tip())
		if l := leg.Handoff; l != nil {
			when, at, old = "at block "+count(l.Height), l.Seen, l.Set
		}
		pairs = append(pairs, web.Handover{
			Old: web.SideOf("Old set "+when, setOf(run, old, at, running, overview.Signing, overview.Silent)),
			New: web.SideOf(fmt.Sprintf("New set (%s)", leg.Source), setOf(run, leg.NewSet(), at, ready, overview.Ready, overview.Missing)),
		})
	}
	return pairs
}

func setOf(run *history.Run, set *verify.Set, at time.Time, is func(*history.Run, string, time.Time) bool, yes, no overview.Standing) overview.Set {
	if set == nil {
		return overview.NewSet(nil)
	}
	var validators []overview.Validator
	for address, power := range set.Power {
		nodes := run.Main.NodesOf(address)
		v := overview.Validator{Name: append(slices.Clone(nodes), address.String())[0], Address: address.String(), Power: power, State: no}
		if slices.ContainsFunc(nodes, func(node string) bool { return is(run, node, at) }) {
			v.State = yes
		}
		validators = append(validators, v)
	}
	return overview.NewSet(validators)
}

func linkChips(run *history.Run) (chips []web.Chip) {
	leg := run.LastSwitch()
	for _, peer := range run.Linked() {
		chip := web.Chip{Name: peer.ID, State: "following", Tone: web.Good}
		if !linkFollows(run, peer) {
			chip.State, chip.Tone = "not following", web.Bad
		}
		if leg != nil {
			chip.Detail = "no packet after the handoff"
			if took := between(run.Main.SeenAt(leg.Handoff.Height+1), run.FirstCarried(leg, run.Main, peer)); took != nil {
				chip.Detail = "a packet " + span(took) + " after the switch"
			}
		}
		chips = append(chips, chip)
	}
	web.TroubleFirst(chips)
	return chips
}
