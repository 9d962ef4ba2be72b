package overview

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"example.org/changeover/handoff"
)

// Headline says in a sentence or two what is happening, and what it waits for.
func (p *Picture) Headline() string {
	if stalled := p.Stalled(); stalled > 0 && p.Phase == handoff.Committed && p.Height < p.Plan.Handoff {
		return fmt.Sprintf("There has been no block for %s. The last old block needs more than two-thirds of the old set, and a validator of the new set to hand it to.", Span(stalled))
	} else if stalled > 0 {
		return fmt.Sprintf("There has been no block for %s. The chain resumes when more than two-thirds of the signing set is back.", Span(stalled))
	}
	switch p.Phase {
	case handoff.Planned:
		return "The plan is approved, and waits for its new set."
	case handoff.AwaitingReadiness:
		return p.awaited()
	case handoff.Armed:
		return fmt.Sprintf("The gate is open. The handoff is expected at block %s.", Count(p.Plan.Handoff))
	case handoff.Committed:
		return fmt.Sprintf("The swap is committed. The old set signs its last block, %s.", Count(p.Plan.Handoff))
	case handoff.Switched:
		if p.Overlap != nil {
			return fmt.Sprintf("The chain changed hands at block %s. Old validators should go on signing until the overlap ends.", Count(p.Plan.Handoff))
		}
		return fmt.Sprintf("The chain changed hands at block %s. Old validators who are not in the new set may leave.", Count(p.Plan.Handoff))
	case handoff.Settled:
		if p.Plan.Restart {
			return fmt.Sprintf("The chain was restarted on these validators, from an export of block %s.", Count(p.Plan.Handoff))
		}
		return fmt.Sprintf("The chain changed hands at block %s, and the old stake no longer answers for it.", Count(p.Plan.Handoff))
	case handoff.Cancelled:
		return "The plan was cancelled. The same validators carry on."
	default:
		return "No changeover is planned."
	}
}

// Terms names the plan's source, with what matters most of its terms.
func (p *Plan) Terms() string { return cmp.Or(p.Words, p.Source) }

func (p *Picture) awaited() string {
	ready := Percent(p.New.Share(p.New.Present)) + " of the new power is ready. "
	switch {
	case p.New.Spare() < 0:
		return ready + "The gate needs more than two-thirds."
	case p.Gate.Backlog:
		return ready + fmt.Sprintf("Transactions are queueing. The gate opens when they have cleared, or in %s.",
			Span(max(0, p.Gate.PatienceEnds.Sub(p.BlockTime))))
	case !p.Gate.PatienceEnds.IsZero():
		return ready + fmt.Sprintf("The gate opens at %s, or in %s if no more arrives.",
			Percent(p.New.Share(p.Gate.Margin)), Span(max(0, p.Gate.PatienceEnds.Sub(p.BlockTime))))
	case p.Gate.Open:
		return ready + "The gate is opening."
	default:
		return ready + "The gate is closed: " + p.Gate.Reason + "."
	}
}

// Percent writes a share. It rounds down, so that it never says 100% or 66.7% too soon.
func Percent(share float64) string {
	return humanize.Ftoa(math.Floor(share*1000+1e-9)/10) + "%"
}

// Count writes a number with commas.
func Count[N int | int64](n N) string { return humanize.Comma(int64(n)) }

// Span writes a duration in its two largest units.
func Span(d time.Duration) string {
	const day = 24 * time.Hour
	units := []struct {
		size time.Duration
		name string
	}{{day, "d"}, {time.Hour, "h"}, {time.Minute, "m"}, {time.Second, "s"}}
	for i, unit := range units[:3] {
		if d >= unit.size {
			text := fmt.Sprintf("%d%s", d/unit.size, unit.name)
			if rest := d % unit.size / units[i+1].size; rest > 0 {
				text += fmt.Sprintf(" %d%s", rest, units[i+1].name)
			}
			return text
		}
	}
	return fmt.Sprintf("%ds", d/time.Second)
}

// Some lists the first few of many.
func Some(items []string, most int) string {
	if len(items) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(items[:most], ", "), len(items)-most)
	}
	return strings.Join(items, ", ")
}

// Plain makes a stranger's text, such as a moniker, safe to print on one line of a terminal.
func Plain(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }), " ")
}
