package propose

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cosmos/cosmos-sdk/types/bech32"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/roster"
	"example.org/changeover/x/changeover/types"
)

// Members are changes to single members of a list. Each is given by its name or its consensus address.
type Members struct {
	Add    roster.Roster
	Drop   []string
	Powers []string // each is MEMBER=POWER, for a member or a newcomer
}

// ToMembers chooses changes to the newest list. It gives each newcomer in m its power.
func (c *Choices) ToMembers(chain string, m Members) error {
	list := c.standing.Newest()
	if list == nil {
		return errors.New("the chain's newest plan names no list: give the whole of one, with --list ROSTER")
	}
	changes, all := &types.ListChanges{ListId: c.standing.History.Newest().WholeList()}, slices.Concat(list.Validators, m.Add.Validators())
	members, touched := len(list.Validators), map[int]bool{}
	for _, member := range m.Drop {
		i, err := find(all[:members], member, touched)
		if err != nil {
			return fmt.Errorf("--drop: %w", err)
		}
		changes.Drop, all[i].Name = append(changes.Drop, all[i].PubKey), "" // a newcomer may have its name
	}
	for _, flag := range m.Powers {
		at := strings.LastIndex(flag, "=")
		power, err := strconv.ParseInt(strings.TrimSpace(flag[at+1:]), 10, 64)
		if at < 0 || err != nil || power <= 0 {
			return fmt.Errorf("--power: %q is not a member and a positive whole number, as in Alder=20", flag)
		}
		switch i, err := find(all, flag[:at], touched); {
		case err != nil:
			return fmt.Errorf("--power: %w", err)
		case i >= members:
			m.Add[i-members].Power = power
		case all[i].Power == power:
			return fmt.Errorf("--power: %q has the power %d already", flag[:at], power)
		default:
			changes.Powers = append(changes.Powers, types.PowerChange{PubKey: all[i].PubKey, From: all[i].Power, To: power})
		}
	}
	if err := admit(m.Add, all[:members]); err != nil {
		return err
	}
	changes.Add = m.Add.Validators()
	if _, err := c.standing.After(changes); err != nil {
		return fmt.Errorf("the list cannot be changed so: %s", err.Error())
	}
	c.Terms, c.changes, c.Title = changes, inSummary(c.standing.Describe(changes)), cmp.Or(c.Title, "Amend the list of validators of "+chain)
	return nil
}

// admit gives a newcomer that has no power yet the one that all members have.
func admit(newcomers roster.Roster, members []types.ListedValidator) error {
	powers, names := map[int64]bool{}, map[string]bool{}
	for _, v := range members {
		powers[v.Power], names[roster.Seen(v.Name)] = true, true
	}
	for i, newcomer := range newcomers {
		switch {
		case names[roster.Seen(newcomer.Name)]:
			return fmt.Errorf("--add: a member has the name %q already: --drop that one, or have the newcomer publish another name", newcomer.Name)
		case newcomer.Power == 0 && len(powers) > 1:
			return fmt.Errorf("--add: the members' powers differ, so give --power %q", newcomer.Name+"=POWER")
		case newcomer.Power == 0:
			newcomers[i].Power = slices.Collect(maps.Keys(powers))[0]
		}
	}
	return nil
}

// find looks for one member, which no earlier flag has touched. An address is never taken for a name, since a member chooses its own name.
func find(validators []types.ListedValidator, member string, touched map[int]bool) (int, error) {
	member = strings.TrimSpace(member)
	address, isAddress := parseAddress(member)
	var found []int
	var names []string
	for i, v := range validators {
		if isAddress && v.Member().Address == address || !isAddress && v.Name != "" && roster.Seen(v.Name) == roster.Seen(member) {
			found = append(found, i)
		}
		names = append(names, strconv.Quote(v.Name))
	}
	switch {
	case len(found) == 0:
		return 0, fmt.Errorf("%q is not on the list, which has %s: give a present name, or a consensus address", member, overview.Some(names, changesInSummary))
	case len(found) > 1:
		return 0, fmt.Errorf("%d validators have the name %q: give the consensus address of one", len(found), member)
	case touched[found[0]]:
		return 0, fmt.Errorf("%q is named twice: change each member once", member)
	}
	touched[found[0]] = true
	return found[0], nil
}

func parseAddress(text string) (address handoff.Address, isAddress bool) {
	_, raw, err := bech32.DecodeAndConvert(text)
	if err != nil {
		raw, _ = hex.DecodeString(text)
	}
	if isAddress = len(raw) == len(address); isAddress {
		address = handoff.Address(raw)
	}
	return address, isAddress
}

// membersSummary follows the changes themselves.
const membersSummary = "The other members, the pay and the rules stay as the chain has them when this passes, so other such changes can be in the vote beside it. " +
	"It takes effect by a handoff, with no halt, once the list's validators are ready. Like any handoff, that ends an overlap which is still running. " +
	"It fails if a plan with a whole list, or for another source, passes first, or if another vote has changed one of these members."
