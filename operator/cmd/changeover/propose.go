package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/commas"
	"example.org/changeover/internal/textfile"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/doctor"
	"example.org/changeover/operator/propose"
)

func proposeCommand() *cobra.Command {
	var where networkFlags
	cmd := &cobra.Command{
		Use:   "propose",
		Short: "Draft and check the proposal, and any provider's registration, from the live chains",
		Long: `Draft the files that a changeover needs signed. Each goes to standard output, in the form that the
chain's own command line takes. Nothing is signed or sent.

` + networkHelp,
		Example: `  # To a list of validators, from the listings that they have published:
  changeover propose plan --list roster.txt --pay 1/5 > plan.json
  # To the chain's own staking:
  changeover propose plan --to staking > plan.json
  # To a provider, in the order that leaves a stranger the least time to take the provider channel:
  changeover propose consumer --config courier.toml > consumer.json
  providerd tx provider create-consumer consumer.json --from owner     # the provider assigns an id; validators opt in
  changeover propose plan --config courier.toml --consumer 7 > plan.json
  larkspurd tx gov submit-proposal plan.json --from proposer      # vote, and start the couriers
  changeover propose launch --config courier.toml --consumer 7 > launch.json
  providerd tx provider update-consumer launch.json --from owner`,
	}
	where.addTo(cmd)
	cmd.AddCommand(consumerCommand(&where), planCommand(&where), launchCommand(&where), cancelCommand(&where), endOverlapCommand(&where), checkCommand(&where))
	return cmdline.Group(cmd)
}

// drafting makes a command that prints a draft, and says what to do with it. One that
// fails its checks is printed too: a chain whose provider has gone must be able to plan its way out.
func drafting(where *networkFlags, next string, draft func(context.Context, gather.Network) ([]byte, error)) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		network, err := where.dial(cmd.Context())
		if err != nil {
			return err
		}
		text, err := draft(cmd.Context(), network)
		if err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "Next: %s\n", next)
		}
		if text != nil {
			_, unwritten := fmt.Fprintf(cmd.OutOrStdout(), "%s\n", text)
			err = errors.Join(err, unwritten)
		}
		return err
	}
}

func addProviderFlags(cmd *cobra.Command, choices *propose.ProviderChoices) {
	cmd.Flags().StringVar(&choices.Connection, "connection", "", "the `ID` of the chain's end of its connection to the provider (default: the only one)")
	cmd.Flags().StringVar(&choices.Channel, "channel", "", "the `ID` of the chain's end of the transfer channel for rewards (default: the oldest)")
	cmd.Flags().Var((*commas.List)(&choices.RewardDenoms), "reward-denom", "a `DENOM` of which the provider gets a share (default: the staking coin)")
}

func consumerCommand(where *networkFlags) *cobra.Command {
	var choices propose.ProviderChoices
	var name, description string
	cmd := &cobra.Command{
		Use:   "consumer",
		Short: "Draft the chain's registration with the provider",
		Long: `Draft the chain's registration with the provider, on the connection that they already have. It names no spawn time.
Whoever sends it owns the consumer, and can change who validates: use an account that the chain controls.`,
		Example: `  changeover propose consumer --config courier.toml --name Larkspur > consumer.json`,
		Args:    cobra.NoArgs,
		RunE: drafting(where, "on the provider, `tx provider create-consumer FILE`. Then ask its validators to opt in, and run `changeover propose plan`.",
			func(ctx context.Context, network gather.Network) ([]byte, error) {
				return cmdline.OrBadInput(propose.Consumer(ctx, network, choices, name, description))
			}),
	}
	addProviderFlags(cmd, &choices)
	cmd.Flags().StringVar(&name, "name", "", "the chain's name, for the provider's explorers (default: its id)")
	cmd.Flags().StringVar(&description, "description", "", "a line about it")
	return cmd
}

func launchCommand(where *networkFlags) *cobra.Command {
	var consumer string
	var in time.Duration
	cmd := &cobra.Command{
		Use:     "launch --consumer ID",
		Short:   "Draft the update that sets the consumer's spawn time",
		Long:    `Draft the update that sets the consumer's spawn time. Send it once the plan has passed and a courier is running.`,
		Example: `  changeover propose launch --config courier.toml --consumer 7 > launch.json`,
		Args:    cobra.NoArgs,
	}
	cmd.RunE = drafting(where, "on the provider, as the consumer's owner, `tx provider update-consumer FILE`. Then `changeover status --watch`.",
		func(ctx context.Context, network gather.Network) ([]byte, error) {
			text, err := cmdline.OrBadInput(propose.Launch(ctx, network, consumer, in))
			if err != nil {
				return nil, err
			}
			p, err := gather.New(network).Glance(ctx)
			if err == nil && (!p.Phase.Pending() || p.Plan.Provider == nil || p.Plan.Provider.Consumer != consumer) {
				fmt.Fprintf(cmd.ErrOrStderr(), "Warning: no plan for consumer %s has passed yet. Launch after it has, or anyone has until then to hijack the provider channel.\n", consumer)
			}
			return text, err
		})
	cmd.Flags().StringVar(&consumer, "consumer", "", "the `ID` that the provider assigned")
	cmd.Flags().DurationVar(&in, "in", 0, "how long from now (default: as soon as it is sent)")
	return cmd
}

func endOverlapCommand(where *networkFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "end-overlap",
		Short:   "Draft the proposal that ends the running overlap early",
		Example: `  changeover propose end-overlap --node https://rpc.larkspur.example > end.json`,
		Args:    cobra.NoArgs,
		RunE: drafting(where, "on the chain, `tx gov submit-proposal FILE`.", func(ctx context.Context, network gather.Network) ([]byte, error) {
			return cmdline.OrBadInput(propose.EndOverlap(ctx, network))
		}),
	}
}

func cancelCommand(where *networkFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "cancel",
		Short:   "Draft the proposal that withdraws the pending plan",
		Example: `  changeover propose cancel --node https://rpc.larkspur.example > cancel.json`,
		Args:    cobra.NoArgs,
		RunE: drafting(where, "on the chain, `tx gov submit-proposal FILE`.", func(ctx context.Context, network gather.Network) ([]byte, error) {
			return cmdline.OrBadInput(propose.Cancel(ctx, network))
		}),
	}
}

func checkCommand(where *networkFlags) *cobra.Command {
	var list string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check FILE|ID",
		Short: "Check a proposal against the live chains",
		Long: `Check a proposal, as "changeover doctor" would check its plan. Name its file, or its id once it has been submitted.
With --list, the plan must have exactly the roster's validators, as each has published itself.`,
		Example: `  changeover propose check plan.json --config courier.toml
  changeover propose check 12 --list https://larkspur.example/roster.txt`,
		Args: cmdline.Exactly("the proposal's FILE or ID"),
		RunE: func(cmd *cobra.Command, args []string) error {
			target, err := findDraft(cmd.Context(), where, args[0], cmd.ErrOrStderr())
			if err != nil {
				return cmdline.BadInput(err)
			}
			if target.Roster, err = readRoster(cmd.Context(), target.Network, list); err != nil {
				return err
			}
			if !asJSON { // its own summary may say anything
				fmt.Fprintf(cmd.OutOrStdout(), "The plan's source: %s. Its handoff bonus: %s.\n\n", target.Draft.Plan.Terms(), cmp.Or(target.Draft.Plan.Bonus, "none"))
			}
			return examine(cmd.Context(), target, cmd.OutOrStdout(), asJSON)
		},
	}
	cmd.Flags().StringVar(&list, "list", "", "the `ROSTER` that the plan's list should match")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// findDraft reads a file before it dials, so that a mistake in it is found with no chain at hand.
func findDraft(ctx context.Context, where *networkFlags, fileOrID string, warnings io.Writer) (target doctor.Target, err error) {
	id, notID := strconv.ParseUint(fileOrID, 10, 64)
	if notID != nil {
		if target.Draft, err = readDraft(fileOrID, warnings); err != nil {
			return target, err
		}
	}
	if target.Network, err = where.dial(ctx); err != nil {
		return target, err
	}
	if target.Courier = where.courier; notID == nil {
		if target.Draft, err = propose.Fetch(ctx, target.Network, id); err != nil {
			return target, fmt.Errorf("proposal %d: %w", id, err)
		}
	}
	return target, nil
}

func readDraft(path string, warnings io.Writer) (*doctor.Draft, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: name a file that `changeover propose plan` wrote", err)
	}
	var draft *doctor.Draft
	text, err := io.ReadAll(textfile.Decode(bytes.NewReader(saved)))
	if err == nil {
		draft, err = propose.Read(text)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !json.Valid(saved) { // which is how the SDK will read it
		fmt.Fprintln(warnings, "Warning: `tx gov submit-proposal` cannot read the file as it is saved. Save it as UTF-8 with no byte-order mark.")
	}
	return draft, nil
}
