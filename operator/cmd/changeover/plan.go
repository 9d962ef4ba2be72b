package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/cmdline"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/doctor"
	"example.org/changeover/operator/propose"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// planFlags are the flags of "propose plan".
type planFlags struct {
	propose.Choices
	source, consumer, list string
	provider               propose.ProviderChoices
	feeShare               types.Fraction
}

// sources fill in a plan's terms, and say who gets the chain, for each value of --to.
var sources = map[string]func(context.Context, gather.Network, *planFlags) error{
	"provider": func(ctx context.Context, network gather.Network, f *planFlags) error {
		terms, owner, err := propose.ProviderTerms(ctx, network, f.consumer, f.provider)
		if err == nil {
			f.Terms, terms.FeeShare = terms, f.feeShare
			f.To = fmt.Sprintf("the validators of %s, for %s of the fees, as its consumer %s, which %s owns", network.Provider.ID(), terms.Share(), f.consumer, owner)
		}
		return err
	},
	"staking": func(_ context.Context, _ gather.Network, f *planFlags) error {
		f.Terms, f.To = &types.StakingTerms{}, "the validators of its own staking module"
		return nil
	},
	"list": func(_ context.Context, _ gather.Network, f *planFlags) error {
		var list *types.ListTerms
		text, err := os.ReadFile(f.list)
		if err == nil {
			list, err = propose.ReadList(text)
		}
		if err != nil {
			return fmt.Errorf("--list: %w: name a file such as %s", err, listExample)
		}
		f.Terms, f.To = list, fmt.Sprintf("the %d validators that it lists", len(list.Validators))
		return nil
	},
}

const listExample = `{"validators": [{"pub_key": {"ed25519": "BASE64"}, "power": "10", "payee": "ADDRESS"}]}`

func planCommand(where *networkFlags) *cobra.Command {
	var f planFlags
	names := slices.Sorted(maps.Keys(sources))
	cmd := &cobra.Command{
		Use:   "plan",
		Short: "Draft the governance proposal, and check it",
		Long: `Draft the governance proposal, and check it as "changeover doctor" would. If the evidence window is too short
for a plan, the same proposal raises it. The checks go to standard error; with a problem, the exit code is 1.

A list is a file such as ` + listExample,
		Example: `  changeover propose plan --config courier.toml --consumer 7 --bonus 1000000000ulark > plan.json
  changeover propose plan --to staking > back.json
  changeover propose plan --to list --list validators.json > plan.json`,
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if sources[f.source] == nil {
				return cmdline.BadInput(fmt.Errorf("--to: %q is no source of validators: give one of %s", f.source, strings.Join(names, ", ")))
			}
			if f.consumer != "" && f.source != "provider" || (f.list != "") != (f.source == "list") {
				return cmdline.BadInput(errors.New("the flags name different sources: give --consumer ID, --to staking, or --to list with --list FILE"))
			}
			if err := f.Rules.Handoff().Validate(); err != nil {
				return cmdline.BadInput(err)
			}
			return nil
		},
	}
	cmd.RunE = drafting(where, "on the chain, `tx gov submit-proposal FILE`.", func(ctx context.Context, network gather.Network) ([]byte, error) {
		if err := sources[f.source](ctx, network, &f); err != nil {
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
		return text, examine(ctx, doctor.Target{Network: network, Draft: draft}, cmd.ErrOrStderr(), false)
	})

	f.Rules = f.Rules.WithDefaults()
	flags := cmd.Flags()
	flags.StringVar(&f.source, "to", "provider", "the `SOURCE` of the new set: "+strings.Join(names, ", "))
	flags.StringVar(&f.consumer, "consumer", "", "the `ID` that the provider assigned")
	flags.StringVar(&f.list, "list", "", "the JSON `FILE` of validators, with --to list")
	addProviderFlags(cmd, &f.provider)
	f.feeShare = types.Fraction(providertypes.Terms{}.Share())
	flags.Var((*fraction)(&f.feeShare), "fee-share", "the provider's share of the fees in the reward denominations")
	flags.Var((*fraction)(&f.Rules.Margin), "margin", "the ready share at which the gate opens without waiting")
	flags.DurationVar(&f.Rules.Patience, "patience", f.Rules.Patience, "below the margin, how long ready power must reach no new high")
	flags.Var((*fraction)(&f.Rules.ShedCap), "shed-cap", "the most power that may be shed for silence; 0/1 sheds nobody")
	flags.Var((*coins)(&f.Bonus), "bonus", "shared among those who sign the handoff, out of the community pool")
	flags.BoolVar(&f.Replace, "replace", false, "cancel the pending plan in the same proposal")
	flags.StringVar(&f.Title, "title", "", "replaces the title")
	flags.StringVar(&f.Summary, "summary", "", "replaces the summary")
	cmdline.Must(cmd.RegisterFlagCompletionFunc("to", cobra.FixedCompletions(names, cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

// fraction is a flag such as 95/100.
type fraction types.Fraction

func (*fraction) Type() string     { return "N/D" }
func (f *fraction) String() string { return fmt.Sprintf("%d/%d", f.Numerator, f.Denominator) }

func (f *fraction) Set(text string) error {
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &f.Numerator, &f.Denominator); err != nil || f.Denominator <= 0 {
		return errors.New("write a fraction, such as 9/10")
	}
	return nil
}

// coins is a flag such as 1000ulark.
type coins sdk.Coins

func (*coins) Type() string     { return "COINS" }
func (c *coins) String() string { return sdk.Coins(*c).String() }

func (c *coins) Set(text string) error {
	parsed, err := sdk.ParseCoinsNormalized(text)
	if err != nil {
		return errors.New("write an amount and a denomination, such as 1000ulark")
	}
	*c = coins(parsed)
	return nil
}
