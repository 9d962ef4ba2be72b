package propose

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/doctor"
	"example.org/changeover/operator/roster"
	"example.org/changeover/x/changeover/types"
)

// changesInSummary fit in it beside the names.
const changesInSummary = 15

// Read learns which plan is in power. The summary and the message's basis come from this one reading, so they cannot disagree.
func (c *Choices) Read(ctx context.Context, network gather.Network) (err error) {
	c.standing, err = readStanding(ctx, network)
	return err
}

func readStanding(ctx context.Context, network gather.Network) (doctor.Lists, error) {
	standing, err := doctor.ReadLists(ctx, network.Chain)
	switch {
	case gather.NotServed(err):
		return standing, fmt.Errorf("%s has no changeover module: name a node of the chain that changes hands, or first add the module in an upgrade", network.Chain.ID())
	case err != nil:
		return standing, fmt.Errorf("cannot read which plan is in power (%s): try again, or name another node", gather.Brief(err))
	case standing.Basis == nil:
		return standing, errors.New("the chain runs x/changeover 0.3.0 or earlier, which cannot refuse a stale proposal: upgrade the chain first, or draft with the tool of its own release")
	}
	return standing, nil
}

func (c *Choices) inPower() types.Plan {
	changeover, _ := c.standing.History.InPowerAt(math.MaxInt64)
	return changeover.Plan
}

// endsOverlap is empty unless a plan would. One with an overlap of its own takes the seats over.
func (c *Choices) endsOverlap(plan types.Plan) string {
	if inPower, _ := c.standing.History.InPowerAt(math.MaxInt64); inPower.Overlap.Running() && plan.Rules.Handoff().Overlap == 0 {
		return "Its handoff ends the overlap that is running."
	}
	return ""
}

// decodable are terms that this tool knows.
type decodable interface {
	types.Terms
	Unmarshal(encoded []byte) error
}

// TermsInPower fills in the terms of the plan in power, if they are of that type.
func (c *Choices) TermsInPower(terms decodable) bool {
	source := c.inPower().Source
	return source.GetTypeUrl() == sdk.MsgTypeURL(terms) && terms.Unmarshal(source.Value) == nil
}

// withLastingRules keeps the rules that hold after a handoff too. No flag sets them, so to reset them would undo the vote that did.
func (c *Choices) withLastingRules() types.Rules {
	rules, inPower := c.Rules, c.inPower().Rules
	rules.HeartbeatLife, rules.MaxHold = cmp.Or(inPower.HeartbeatLife, rules.HeartbeatLife), cmp.Or(inPower.MaxHold, rules.MaxHold)
	return rules
}

// ToList chooses a roster's validators. If a list is in power, it keeps that one's pay unless another is given, and says what changes.
func (c *Choices) ToList(chain string, published roster.Roster, pay types.Fraction) {
	terms, to := ListTerms(published, cmp.Or(pay, c.standing.InPower.GetPay()))
	c.Terms, c.To = terms, to
	if c.changes = inSummary(c.standing.Changes(terms)); len(c.changes) > 0 {
		c.Title = cmp.Or(c.Title, "Amend the list of validators of "+chain)
	}
}

func inSummary(changes []string) []string {
	if more := len(changes) - changesInSummary; more > 0 {
		return append(changes[:changesInSummary], fmt.Sprintf("and %d more, which `changeover propose check` shows", more))
	}
	return changes
}

// Amends has the summary name each field in which the chosen terms differ from those in power, which are of the same type.
func (c *Choices) Amends(inPower types.Terms) error {
	was, wasErr := fieldsOf(inPower)
	next, err := fieldsOf(c.Terms)
	for _, name := range slices.Sorted(maps.Keys(next)) {
		if !bytes.Equal(was[name], next[name]) {
			c.changes = append(c.changes, describeChange(name, was[name], next[name]))
		}
	}
	if len(c.changes) == 0 {
		c.changes = []string{"nothing in the terms"}
	}
	return errors.Join(wasErr, err)
}

func fieldsOf(terms types.Terms) (fields map[string]json.RawMessage, _ error) {
	text, err := messageCodec().MarshalJSON(terms)
	if err != nil {
		return nil, err
	}
	return fields, json.Unmarshal(text, &fields)
}

func describeChange(name string, was, next json.RawMessage) string {
	var before, after []string
	if json.Unmarshal(was, &before) != nil || json.Unmarshal(next, &after) != nil {
		plain := strings.NewReplacer(`{"numerator":`, "", `,"denominator":`, "/", `"`, "", "}", "")
		return fmt.Sprintf("%s goes from %s to %s", name, plain.Replace(string(was)), plain.Replace(string(next)))
	}
	onlyIn := func(these, others []string) string {
		only := slices.DeleteFunc(slices.Clone(these), func(item string) bool { return slices.Contains(others, item) })
		return cmp.Or(overview.Some(only, changesInSummary), "nothing")
	}
	return fmt.Sprintf("%s gains %s, and loses %s", name, onlyIn(after, before), onlyIn(before, after))
}

func whatChanges(changes []string) string {
	if len(changes) == 0 {
		return ""
	}
	return "What changes: " + strings.Join(changes, "; ") + "."
}
