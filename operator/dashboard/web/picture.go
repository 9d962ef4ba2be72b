package web

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
)

// ViewOf puts a live picture into words.
func ViewOf(p *overview.Picture) View {
	view := View{
		Title: p.Chain, Badge: "Live", Tone: Good, Headline: p.Headline(), Steps: steps(p.Phase),
		Tiles: []Tile{heightTile(p), gateTile(p), marginTile(p), linksTile(p)}, Handovers: []Handover{handover(p)},
	}
	if p.Plan != nil {
		view.Title += fmt.Sprintf(" · plan %d · source: %s", p.Plan.ID, p.Plan.Terms())
	}
	if p.Stalled() > 0 {
		view.Badge, view.Tone = "Stalled", Bad
	}
	if p.Alarm != "" {
		view.Notices = append(view.Notices, "Alarm: "+p.Alarm+".")
	}
	for _, followed := range p.Followed {
		view.Tiles = append(view.Tiles, Tile{"Of " + followed.Chain, overview.Percent(followed.Share(followed.Seated)), followed.Words(p.BlockTime), GoodIf(followed.Trouble == "", Busy)})
		var unseated []string
		for _, optIn := range followed.Unseated() {
			unseated = append(unseated, fmt.Sprintf("%s (%s)", optIn.Name, optIn.State))
		}
		if len(unseated) > 0 {
			view.Notices = append(view.Notices, "Opted in, with no seat: "+overview.Some(unseated, 6)+".")
		}
	}
	if g := p.Governance; g != nil {
		view.Tiles = append(view.Tiles, governanceTile(g))
	}
	if held := p.Held; held != nil {
		view.Notices = append(view.Notices, fmt.Sprintf("An update of the set is held, since %s of it is ready. It waits until over two-thirds is.", held.Ready()))
	}
	if len(p.Unread) > 0 {
		view.Notices = append(view.Notices, "Could not be read: "+overview.Some(p.Unread, 2))
	}
	for _, link := range p.Links {
		view.Links = append(view.Links, linkChip(p, link))
	}
	for _, node := range p.Nodes {
		view.Nodes = append(view.Nodes, nodeChip(node))
	}
	TroubleFirst(view.Links)
	TroubleFirst(view.Nodes)
	return view
}

// TroubleFirst moves the chips that are not good to the front.
func TroubleFirst(chips []Chip) {
	rank := map[Tone]int{Bad: 0, Busy: 1, Plain: 2, Good: 3}
	slices.SortStableFunc(chips, func(a, b Chip) int { return cmp.Compare(rank[a.Tone], rank[b.Tone]) })
}

func steps(now handoff.Phase) (steps []Step) {
	way := []handoff.Phase{handoff.Planned, handoff.AwaitingReadiness, handoff.Armed, handoff.Committed, handoff.Switched, handoff.Settled}
	for i, phase := range way {
		steps = append(steps, Step{Name: strings.ReplaceAll(phase.String(), "_", " "), Reached: i <= slices.Index(way, now), Current: phase == now})
	}
	return steps
}

func heightTile(p *overview.Picture) Tile {
	tile := Tile{Label: "Height", Value: overview.Count(p.Height), Note: "no handoff height yet", Tone: GoodIf(p.Stalled() == 0, Bad)}
	switch {
	case p.Plan == nil || p.Plan.Handoff == 0:
	case p.Height < p.Plan.Handoff:
		tile.Note = overview.Count(p.Plan.Handoff-p.Height) + " to go until the handoff"
	default:
		tile.Note = overview.Count(p.Height-p.Plan.Handoff) + " since the handoff"
	}
	return tile
}

func gateTile(p *overview.Picture) Tile {
	switch {
	case p.Gate == nil && !p.Settles.IsZero():
		return Tile{"Settles in", overview.Span(max(0, p.Settles.Sub(p.BlockTime))), "on " + p.Settles.UTC().Format("2 January, 15:04 MST") + "; until then the old set answers for what it signed", Good}
	case p.Phase == handoff.Settled:
		return Tile{"The changeover", "Settled", "the old stake no longer answers for it", Good}
	case p.Phase.Swapped():
		return Tile{"The gate", "Passed", "there is no way back but another plan", Good}
	case p.Gate == nil:
		return Tile{"The gate", "–", "no plan is waiting", Plain}
	case p.Gate.Open:
		return Tile{"The gate", "Open", p.Gate.Reason, Good}
	}
	return Tile{"The gate", "Closed", p.Gate.Reason, Busy}
}

func marginTile(p *overview.Picture) Tile {
	if set := p.Signing(); p.ByVotes {
		return Tile{"Power that votes", overview.Percent(set.Share(set.Present)), "on the next block, which needs more than two-thirds", Bad}
	} else if p.Stalled() > 0 {
		return Tile{"Power to spare", "–", "no block tells who is signing now", Bad}
	}
	set := p.Signing()
	note := "can go before the chain stalls"
	if set.Expendable() == 0 {
		note = "which is less than the largest signer has"
	}
	spare := set.Share(max(0, set.Spare()))
	return Tile{"Power to spare", overview.Percent(spare), note, GoodIf(!set.Thin(), Bad)}
}

func governanceTile(g *overview.Governance) Tile {
	tile := Tile{"Who governs", "Stakers", g.Words(), Good}
	if g.SignersVotes.IsPositive() {
		tile.Value = overview.Percent(g.SignersShare()) + " signers"
	}
	if len(g.Warnings) > 0 {
		tile.Note, tile.Tone = strings.Join(g.Warnings, " "), Busy
	}
	return tile
}

// linksTile takes nil for links that are not yet read.
func linksTile(p *overview.Picture) Tile {
	switch {
	case p.Links == nil:
		return Tile{"Links following", "–", "asking the chain", Plain}
	case len(p.Links) == 0:
		return Tile{"Links following", "None", "no IBC connection is open", Plain}
	}
	following := 0
	for _, link := range p.Links {
		if link.State == overview.Following {
			following++
		}
	}
	return Tile{"Links following", fmt.Sprintf("%d of %d", following, len(p.Links)), "light clients of this chain", GoodIf(following == len(p.Links), Busy)}
}

func handover(p *overview.Picture) Handover {
	pair := Handover{Old: SideOf("Old set", p.Old), New: SideOf("New set", p.New)}
	if p.Gate != nil {
		pair.New.Margin = p.Gate.Margin
	} else if !p.Phase.Swapped() {
		pair.Old.Title = "Validators"
	}
	return pair
}

// SideOf sums a set up.
func SideOf(title string, set overview.Set) Side {
	var counts []string
	for _, standing := range []overview.Standing{overview.Signing, overview.Ready, overview.Missing, overview.Silent, overview.Shed, overview.Retired} {
		if n := len(set.Those(standing)); n > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", n, standing))
		}
	}
	note := cmp.Or(strings.Join(counts, ", "), "none is known yet")
	if set.Present > 0 {
		note += " · " + overview.Percent(set.Share(set.Present)) + " of the power present"
	}
	return Side{Set: set, Title: title, Note: note}
}

func linkChip(p *overview.Picture, link overview.Link) Chip {
	chip := Chip{Name: link.Chain, State: string(link.State), Detail: link.Detail, Tone: Bad}
	if link.IsV2() {
		chip.Name += " (v2)"
	}
	switch link.State {
	case overview.Following:
		chip.Tone, chip.Detail = Good, fmt.Sprintf("at %s, good for %s", overview.Count(link.Theirs.Height), overview.Span(link.Theirs.Expires.Sub(p.Taken)))
	case overview.Behind, overview.Unreachable:
		chip.Tone = Busy
	case overview.Unwatched, overview.Foreign:
		chip.Tone = Plain
	}
	return chip
}

func nodeChip(node overview.Node) Chip {
	chip := Chip{Name: node.Name, State: strings.ReplaceAll(node.Stage, "_", " "), Detail: "at height " + overview.Count(node.Height), Tone: Busy, Progress: node.Synced()}
	switch node.Stage {
	case overview.NodeReady:
		chip.Tone = Good
	case overview.Joining:
		chip.State, chip.Detail = overview.Percent(node.Synced()), "fetching state"
	case overview.Unanswered:
		chip.State, chip.Detail, chip.Tone = "away", "it does not answer", Plain
	}
	return chip
}
