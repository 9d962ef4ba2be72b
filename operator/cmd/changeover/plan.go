package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/doctor"
	"example.org/changeover/operator/propose"
	"example.org/changeover/operator/roster"
	"example.org/changeover/x/changeover/types"
)

// planFlags are the flags of "propose plan".
type planFlags struct {
	propose.Choices
	sources    planSources
	owners     map[string]string // the source whose flag each is
	source     string
	pay        types.Fraction
	overlap    time.Duration
	overlapPay types.Fraction
	set        []string // the flags that were given, but for those that name the network

	roster roster.Roster // once read
}

func (f *planFlags) given(flag string) bool { return slices.Contains(f.set, flag) }

// sourceOn is the source that --to names, or else the one that the other flags are for.
func (f *planFlags) sourceOn(network gather.Network) (string, error) {
	switch {
	case f.source != "":
		return f.source, nil
	case network.Provider != nil:
		return overview.Provider, nil
	default:
		return "", errors.New("no source of validators is named: give --list ROSTER, --to staking, or --provider RPC with --to follow or --consumer ID")
	}
}

func (f *planFlags) check(cmd *cobra.Command) error {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			f.set = append(f.set, flag.Name)
		}
	})
	if f.source != "" && f.sources[f.source] == nil {
		return fmt.Errorf("--to: %q is no source of validators: give one of %s", f.source, strings.Join(f.sources.names(), ", "))
	}
	for flag, owner := range f.owners {
		if !cmd.Flags().Changed(flag) {
			continue
		}
		if f.source = cmp.Or(f.source, owner); f.source != owner {
			return errMixedSources
		}
	}
	if err := f.sources[cmp.Or(f.source, overview.Provider)].check(f); err != nil {
		return err
	}
	if allow := cmd.Flag("allow"); allow.Changed && allow.Value.String() == "" {
		return errors.New("--allow names nobody, and in a plan that stands for anybody: name operators, give --allow any, or leave it out")
	}
	if vote := f.SignersVote; vote.Numerator < 0 || vote.Numerator >= max(vote.Denominator, 1) {
		return errors.New("--signers-vote: stakers always keep some votes: give a share from 0 to under 100%")
	}
	if f.Rules.Patience == 0 {
		return errors.New("--patience: in a plan, zero stands for the default: give at least 1s")
	}
	if f.overlap != 0 {
		f.Rules.Overlap, f.Rules.OverlapPay = &f.overlap, &f.overlapPay
	} else if f.given("overlap-pay") {
		return errors.New("--overlap-pay is for a plan with an overlap: give --overlap too")
	}
	return f.Rules.Handoff().Validate()
}

func planCommand(where *networkFlags) *cobra.Command {
	f := planFlags{sources: newPlanSources(), owners: map[string]string{}}
	cmd := &cobra.Command{
		Use:   "plan",
		Short: "Draft the governance proposal, and check it",
		Long: `Draft the governance proposal, and check it as "changeover doctor" would. If the evidence window is too short
for a plan, the plan raises it. A plan for the source in power keeps each term that no flag sets. The proposal fails
if another plan takes effect before it. But --add, --drop and --power change only the members that they name, and
several such proposals can be in the vote together. The checks go to standard error; with a problem, the exit code is 1.

` + rosterHelp,
		Example: `  changeover propose plan --list roster.txt --pay 1/5 > plan.json
  changeover propose plan --add https://birch.example/listing.json --drop Alder --power Cedar=20 > plan.json
  changeover propose plan --to staking > plan.json
  changeover propose plan --config courier.toml --to follow --min-opted-in 1/2 --pay 1/10 > plan.json
  changeover propose plan --config courier.toml --consumer 7 --bonus 1000000000ulark > plan.json`,
		Args: cobra.NoArgs,
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.check(cmd); err != nil {
				return cmdline.BadInput(err)
			}
			return nil
		},
	}
	cmd.RunE = drafting(where, "on the chain, `tx gov submit-proposal FILE`.", func(ctx context.Context, network gather.Network) ([]byte, error) {
		source, err := f.sourceOn(network)
		if err == nil {
			err = f.Read(ctx, network)
		}
		if err == nil {
			err = f.sources[source].draft(ctx, network, &f)
		}
		if err != nil {
			return nil, cmdline.BadInput(err)
		}
		text, err := propose.Plan(ctx, network, f.Choices)
		if err != nil {
			return nil, cmdline.BadInput(err)
		}
		draft, err := propose.Read(text)
		if err != nil {
			return nil, err
		}
		return text, examine(ctx, doctor.Target{Network: network, Draft: draft, Roster: f.roster, Courier: where.courier}, cmd.ErrOrStderr(), false)
	})

	f.Rules = f.Rules.WithDefaults()
	flags := cmd.Flags()
	flags.StringVar(&f.source, "to", "", "the `SOURCE` of the new set, if no other flag implies it: "+strings.Join(f.sources.names(), ", "))
	flags.Var((*fraction)(&f.pay), "pay", "the signers' share of the fees and inflation, on a list or to follow (default: none, but an amendment keeps the pay in power)")
	for name, source := range f.sources {
		own := &cobra.Command{}
		source.addFlags(own)
		own.Flags().VisitAll(func(flag *pflag.Flag) { f.owners[flag.Name] = name })
		flags.AddFlagSet(own.Flags())
	}
	flags.Var((*fraction)(&f.SignersVote), "signers-vote", "the signers' share of today's votes in governance, on a list or to follow; 0 for none (default: none, but an amendment keeps their votes)")
	flags.Var((*fraction)(&f.Rules.Margin), "margin", "the ready share at which the gate opens without waiting")
	flags.DurationVar(&f.Rules.Patience, "patience", f.Rules.Patience, "below the margin, how long ready power must reach no new high")
	flags.DurationVar(&f.Rules.ShedAfter, "shed-after", f.Rules.ShedAfter, "also shed validators that are silent for this long, which makes a fork cheaper (default: only a notice sheds)")
	flags.Var((*fraction)(&f.Rules.ShedCap), "shed-cap", "the most power that may be shed; 0/1 sheds nobody")
	flags.DurationVar(&f.overlap, "overlap", 0, "how long the old validators go on signing, so that light clients need no courier, such as 72h (default: none)")
	f.overlapPay = types.Fraction(f.Rules.Handoff().OverlapPay)
	flags.Var((*fraction)(&f.overlapPay), "overlap-pay", "their share of the fees and inflation meanwhile")
	flags.Var((*coins)(&f.Bonus), "bonus", "shared among those who sign the handoff, out of the community pool")
	flags.BoolVar(&f.Replace, "replace", false, "cancel the pending plan in the same proposal")
	flags.StringVar(&f.Title, "title", "", "replaces the title")
	flags.StringVar(&f.Summary, "summary", "", "replaces the summary")
	cmdline.Must(cmd.RegisterFlagCompletionFunc("to", cobra.FixedCompletions(f.sources.names(), cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

// coins is a flag such as 1000ulark.
type coins sdk.Coins

func (*coins) Type() string     { return "COINS" }
func (c *coins) String() string { return sdk.Coins(*c).String() }

// Set does not use the SDK's parser, which drops a fraction, and takes an exponent for part of the denomination.
func (c *coins) Set(text string) error {
	var parsed sdk.Coins
	for item := range strings.SplitSeq(text, ",") {
		switch coin, err := ibcclient.ParseGasPrice(item); {
		case strings.TrimSpace(item) == "":
		case errors.Is(err, ibcclient.ErrExponent):
			return err
		case err != nil:
			return errors.New("write an amount and a denomination, such as 1000ulark")
		case !coin.Amount.IsInteger():
			return errors.New("write a whole number of the smallest unit, such as 1000ulark")
		case !coin.Amount.IsZero():
			parsed = append(parsed, sdk.Coin{Denom: coin.Denom, Amount: coin.Amount.TruncateInt()})
		}
	}
	*c = coins(parsed.Sort())
	return parsed.Validate()
}
