// Package lostset turns the export of a chain whose validators are lost for good into a genesis file for others.
//
// No quorum signs that change, so nothing but people's agreement makes it valid. What can be checked is that it loses no
// committed block, that nobody signs twice for it, and that it starts. journal/a-lost-set.md has the reasons.
package lostset

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// trialBlocks takes a trial past the first block that has a commit, and past the first set that the module could have changed.
const trialBlocks = 3

// Choices are what the survivors agree on. The same export, choices and packets in flight give the same file.
type Choices struct {
	ChainID string
	Start   time.Time
	// Keep has lists of the survivors' names or consensus addresses. Otherwise List is the new set.
	Keep []string
	List []types.ListedValidator
	// Pay, unless it is set, stays as it is.
	Pay types.Fraction
	// OldChainMayResume accepts that the keys which are left out could go on with the old chain by themselves.
	// It lets a chain restart with under a third of its former voting power. It is off because every coin could then be on two chains.
	// Turn it on once exchanges and counterparties have dropped the old id. See journal/a-lost-set.md.
	OldChainMayResume bool
	// SkipLinks are not checked for a later block. Each is a chain's id, or that and the id of a client on it, as in sorrel-1/07-tendermint-3.
	// It gets past chains that are gone, and strangers' false clients. None is skipped unasked, since a live one could pay twice.
	SkipLinks []string
}

// A Restart is a genesis file that has been tried.
type Restart struct {
	File []byte

	from      *Genesis
	choices   Choices
	list      *types.ListTerms
	votes     string
	lostShare float64
	mayResume bool
	links     counterparties
	notes     []string // on what differs from the export
}

// Make checks the choices against the old chain's nodes and counterparties, and tries the file on the daemon, whose path is absolute.
func Make(ctx context.Context, network gather.Network, daemon string, export *Genesis, c Choices) (*Restart, error) {
	if err := CheckID(export.ChainID, c.ChainID); err != nil {
		return nil, err
	}
	asItIs, asMade := begin(ctx, daemon, export.ChainID, export), begin(ctx, daemon, c.ChainID, export)
	defer asItIs.end()
	defer asMade.end()
	stalled, err := findStall(ctx, network.Chain, export)
	if err != nil {
		return nil, err
	}
	// A block that is dated earlier could receive a packet which a counterparty has refunded as timed out.
	if earliest := stalled.since.Add(overview.StallAfter); c.Start.Before(earliest) {
		return nil, fmt.Errorf("--genesis-time: the chain's clock must not go back: give %s or later", earliest.Add(time.Second).UTC().Format(time.RFC3339))
	}
	r := &Restart{choices: c}
	ibc, err := export.ibc()
	if err != nil {
		return nil, fmt.Errorf("the export's links cannot be read: %w", err)
	}
	if r.links, err = checkLinks(ctx, network, export, ibc.links, c.SkipLinks); err != nil {
		return nil, err
	}
	old, err := r.open(ctx, asItIs, export, stalled.since)
	if err != nil {
		return nil, err
	}
	plan, err := r.plan(old)
	if err != nil {
		return nil, err
	}
	if err := r.checkQuorums(stalled.next); err != nil {
		return nil, err
	}
	carried, err := r.carry(ctx, network, ibc)
	if err != nil {
		return nil, err
	}
	if r.File, err = r.from.rewrite(c.ChainID, c.Start.UTC(), plan, r.list, carried); err != nil {
		return nil, err
	}
	return r, r.check(ctx, asMade)
}

func (r *Restart) note(format string, args ...any) {
	r.notes = append(r.notes, fmt.Sprintf(format, args...))
}

// open executes the block that the old chain would have made next, on a state that its daemon can start on.
func (r *Restart) open(ctx context.Context, t *trial, export *Genesis, next time.Time) (_ *outcome, err error) {
	var expired int
	if r.from, expired, err = export.withoutExpired(r.choices.Start); err != nil {
		return nil, fmt.Errorf("the export's grants cannot be read: %w", err)
	} else if expired > 0 {
		r.note("Fee allowances and grants that expire by the start are left out: %s.", overview.Count(int64(expired)))
	}
	old, err := t.try(ctx, r.from, next, 1)
	if err != nil && strings.Contains(err.Error(), strayCoins) {
		var moved sdk.Coins
		if r.from, moved, err = r.from.withoutStrayCoins(); err != nil {
			return nil, fmt.Errorf("x/gov cannot start, since its account does not equal the deposits: %w", err)
		}
		r.note("x/gov cannot start with the %s that was sent to its account, so that goes to the community pool.", overview.Plain(moved.String()))
		again := begin(ctx, t.daemon, export.ChainID, export)
		defer again.end()
		old, err = again.try(ctx, r.from, next, 1)
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot start on the export as it is: %w\nname the daemon that wrote it", t.daemon, err)
	}
	return old, nil
}

// CheckID insists on another id. The survivors have voted at the next height under the old one, so
// to vote there again would be a double-sign, and the lost could finish another block with their first votes.
func CheckID(old, next string) error {
	switch revision := clienttypes.ParseChainID(old); {
	case next == old:
		return fmt.Errorf("--chain-id: under %s the survivors could double-sign, and the lost could fork the chain if they come back: give a new id", overview.Plain(old))
	case next == "" || len(next) > cmttypes.MaxChainIDLen || next != overview.Plain(next):
		return fmt.Errorf("--chain-id: give an id of 1 to %d bytes, on one line", cmttypes.MaxChainIDLen)
	case clienttypes.ParseChainID(next) < revision:
		return fmt.Errorf("--chain-id: IBC's heights would go back, and no counterparty could recover its client: end the id with -%d", revision+1)
	}
	return nil
}

// plan keeps the rules, the pay and the signers' votes of the one in power.
func (r *Restart) plan(old *outcome) (plan types.Plan, err error) {
	r.list = &types.ListTerms{Validators: r.choices.List, Pay: r.choices.Pay}
	if len(r.choices.Keep) > 0 {
		if r.list.Validators, err = survivors(old.signers.Signers, r.choices.Keep); err != nil {
			return plan, err
		}
	}
	if err := r.keepPay(old); err != nil {
		return plan, err
	}
	rules := old.inPower.Rules
	rules.Overlap, rules.OverlapPay = nil, nil
	if plan, err = types.NewPlan(r.list, rules.WithDefaults()); err != nil {
		return plan, err
	}
	plan.SignersVotes, r.votes = old.inPower.SignersVotes, old.inPower.SignersVotes
	gather.UsePrefixOf(old.status.Authority)
	return plan, plan.Validate()
}

// keepPay refuses a list that would be paid, and has nobody to take it. Only a vote could give its members their first payees.
func (r *Restart) keepPay(old *outcome) error {
	var provider providertypes.Terms
	switch source := old.inPower.Source; {
	case r.list.Pay.Denominator != 0:
	case source.GetTypeUrl() == sdk.MsgTypeURL(&provider) && provider.Unmarshal(source.Value) == nil:
		r.list.Pay = types.Fraction(provider.Share())
		r.note("That was the provider's share of the fees. A list's is of inflation too: give --pay for another.")
	case old.signers.Source == sdk.MsgTypeURL(&types.StakingTerms{}):
		r.note("Stakers and their validators are paid by stake, with commission, as before.")
	default:
		r.list.Pay = gather.PlanOf(old.inPower).Pay()
	}
	_, wasList := types.ListOf(old.inPower)
	hasPayee := func(v types.ListedValidator) bool { return v.Payee != "" }
	if len(r.choices.Keep) > 0 && !wasList && r.list.Pay.Numerator > 0 && !slices.ContainsFunc(r.list.Validators, hasPayee) {
		return fmt.Errorf("--keep: the chain knows no account of these validators, so they would not be paid: "+
			"have each run `listing --chain-id %s --payee ADDRESS` with the key that it has, and give --list, or else give --pay 0", r.choices.ChainID)
	}
	return nil
}

func validatorsOf(signers []types.Signer) (validators []types.Validator) {
	for _, signer := range signers {
		validators = append(validators, types.Validator{PubKey: signer.PubKey, Power: signer.Power})
	}
	return validators
}

// checkQuorums goes by the sets that were to sign the next two blocks, which differ if the chain stopped amid a change.
// The survivors may have signed the first already. They cannot have signed the second, and no other set is seated without it.
func (r *Restart) checkQuorums(next handoff.Set) error {
	afterNext, err := r.from.activeSet()
	if err != nil {
		return err
	}
	kept, keptSuffice := r.list.Set().Addresses(), true
	for _, set := range []handoff.Set{next, afterNext} {
		lost := set.Without(kept).Total()
		r.lostShare, r.mayResume = max(r.lostShare, float64(lost)/float64(set.Total())), r.mayResume || lost >= set.Quorum()
		keptSuffice = keptSuffice && set.Total()-lost >= set.Quorum()
	}
	switch {
	case keptSuffice:
		return errors.New("these validators have more than two-thirds of the voting power, so the chain needs no new genesis file: start their nodes, and replace the others by a proposal")
	case r.mayResume && !r.choices.OldChainMayResume:
		return fmt.Errorf("the keys that are left out have %s of the voting power. If they come back they can resume %s alone, and every coin would be on two chains: "+
			"keep validators with a third of the power, or tell exchanges and counterparties to drop the old id, and give --old-chain-may-resume", overview.Percent(r.lostShare), overview.Plain(r.from.ChainID))
	}
	return nil
}

// check reads the file afresh, and requires the module to want the very set that CometBFT starts on.
func (r *Restart) check(ctx context.Context, fresh *trial) error {
	made, err := Read(r.File)
	if err != nil {
		return err
	}
	found, err := fresh.try(ctx, made, r.choices.Start, trialBlocks)
	if err != nil {
		return fmt.Errorf("the new genesis file does not start, though the export does at the time of the stall: %w", err)
	}
	wanted, offered := r.list.Set(), types.SetOf(validatorsOf(found.signers.Signers))
	if found.status.HeldSince != nil {
		var held []handoff.Member
		for _, m := range found.status.Next {
			held = append(held, types.MemberOf(m.PubKey, m.Power))
		}
		offered = handoff.NewSet(held...)
	}
	var unseated []string
	for _, listed := range r.list.Validators {
		if !offered.Has(listed.Member().Address) {
			unseated = append(unseated, overview.Plain(listed.Name))
		}
	}
	switch {
	case len(unseated) > 0:
		return fmt.Errorf("the chain would remove %s at once, since a key that has double-signed, resigned or been rotated away stays out: list other keys", overview.Some(unseated, 20))
	case found.status.Alarm != "" || !slices.Equal(wanted, offered):
		return fmt.Errorf("the chain would not keep this set (%s): list other keys", cmp.Or(overview.Plain(found.status.Alarm), "it changes in the first blocks"))
	}
	return nil
}

// Print says what the file does, and what is left to do.
func (r *Restart) Print(out io.Writer) {
	old, set := overview.Plain(r.from.ChainID), r.list.Set()
	fmt.Fprintf(out, "%s continues %s after block %s. The daemon has started on it, and executed %d blocks.\n\n", r.choices.ChainID, old, overview.Count(r.from.Height), trialBlocks)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Name\tPower\tKey\tPayee")
	total := float64(set.Total())
	for _, v := range r.list.Validators {
		fmt.Fprintf(table, "%s\t%s\t%X\t%s\n", overview.Plain(v.Name), overview.Percent(float64(v.Power)/total), v.Member().Address, v.Payee)
	}
	_ = table.Flush() // as for any other line on a terminal
	fmt.Fprintf(out, "\nThey share %s of the fees and inflation.", overview.Percent(1-(&overview.Plan{List: r.list}).LeftToStakers()))
	if r.votes != "" {
		fmt.Fprint(out, " They have the signers' votes in governance.")
	}
	for _, note := range r.notes {
		fmt.Fprint(out, "\n", note)
	}
	if r.mayResume {
		fmt.Fprintf(out, "\nWARNING: the keys that are left out have %s of the voting power, and can resume %s alone.\n", overview.Percent(r.lostShare), old)
	} else {
		fmt.Fprintf(out, "\nThe keys that are left out have %s of the voting power, and cannot resume %s unless a survivor signs for it again.\n", overview.Percent(r.lostShare), old)
	}
	fmt.Fprintf(out, "They may have committed block %s among themselves. No check can show that, and its transactions would be lost: tell exchanges to trust no block of %s after %s.\n",
		overview.Count(r.from.Height+1), old, overview.Count(r.from.Height))
	r.links.print(out)
	fmt.Fprintf(out, "A remote signer needs an empty sign state for %s, since it may have signed block %s of %s.\n", r.choices.ChainID, overview.Count(r.from.Height+1), old)
	fmt.Fprintf(out, "SHA-256 %x\n", sha256.Sum256(r.File))
}
