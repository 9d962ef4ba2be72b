package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	cmtmath "github.com/cometbft/cometbft/libs/math"
	"github.com/cometbft/cometbft/light"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/export"
)

type exportFlags struct {
	where           networkFlags
	height, trusted int64
	level           string
}

func exportCommand() *cobra.Command {
	var f exportFlags
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Print a handoff header, for a light client that no courier can update",
		Long: `Print the last header that the old validators signed, with its commit and both validator sets, as JSON.
No light client can pass a handoff without it. Every signature is checked, and both sets against the
header. Any node has them, whatever it has pruned, if it keeps the archive or a courier has sent the
header to the chain.

It also prints the new set's first header, since some relayers cannot go on from the old set's last.

With --trusted-height it prints the IBC client messages that take a client from there to both, each also as
JSON for "tx ibc client update": "tendermint" for a 07-tendermint client, and "wasm" for an 08-wasm one.

` + networkHelp,
		Example: `  changeover export --node https://rpc.larkspur.example > handoff.json
  changeover export --config courier.toml --trusted-height 1200 > handoff.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			handoff, err := f.fetch(cmd.Context())
			if errors.Is(err, export.ErrNotBeyond) && handoff != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s. Most relayers can go on from there, but IBC Eureka's cannot.\n", gather.Brief(err))
			} else if err != nil {
				return cmdline.BadInput(err)
			}
			text, err := handoff.JSON()
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", text)
			}
			return err
		},
	}
	f.where.addTo(cmd)
	cmd.Flags().Int64Var(&f.height, "height", 0, "the `HEIGHT` of an earlier handoff; the default is the latest that changed a key or a power")
	cmd.Flags().Int64Var(&f.trusted, "trusted-height", 0, "the newest `HEIGHT` that the client has accepted")
	cmd.Flags().StringVar(&f.level, "trust-level", "2/3", "the client's trust level, a `FRACTION`; what suits one level suits any lower")
	return cmd
}

func (f *exportFlags) fetch(ctx context.Context) (*export.Handoff, error) {
	level, err := cmtmath.ParseFraction(f.level)
	if err != nil || light.ValidateTrustLevel(level) != nil {
		return nil, fmt.Errorf("--trust-level: %q is no trust level: write a fraction from 1/3 to 1/1", f.level)
	}
	network, err := f.where.dial(ctx)
	if err != nil {
		return nil, err
	}
	heights, former, err := f.handoffs(ctx, network)
	if err != nil {
		return nil, err
	}
	handoff, err := export.FetchLatest(ctx, network.Chain.WithFormerIDs(), heights)
	for _, handoff := range slices.Backward(former) {
		switch header := handoff.SignedHeader; {
		case !errors.Is(err, export.ErrNoChange):
		case bytes.Equal(header.ValidatorsHash, header.NextValidatorsHash):
			heights = append(heights, header.Height)
		case f.trusted != 0:
			return nil, errors.New("--trusted-height: the chain has begun its heights again since that handoff, and has no earlier header of then: leave the flag out")
		default:
			return handoff, nil
		}
	}
	switch {
	case errors.Is(err, export.ErrNoChange):
		return nil, fmt.Errorf("no key or power changed at %v, so no client needs a header from there: update it as usual", heights)
	case err != nil:
		return nil, cannotExport(err)
	case f.trusted < 0 || f.trusted > handoff.SignedHeader.Height:
		return nil, fmt.Errorf("--trusted-height: a client at %d does not need the handoff at %d: give that height or a lower one", f.trusted, handoff.SignedHeader.Height)
	case f.trusted == 0 && handoff.SignedHeader.ChainID != network.Chain.ID(): // the block after it may be of the new id, and so of no use
		return handoff, nil
	}
	tip, err := network.Chain.Tip(ctx)
	if err == nil {
		err = handoff.Complete(ctx, network.Chain, tip, f.trusted, level)
	}
	if stillOfUse := errors.Is(err, export.ErrNotBeyond) && f.trusted < handoff.SignedHeader.Height; err != nil && !stillOfUse {
		return nil, cannotExport(err)
	}
	return handoff, err
}

func cannotExport(err error) error {
	return fmt.Errorf("cannot export the handoff (%s): name another node, which keeps the archive or has the old blocks", gather.Brief(err))
}

// handoffs lists those that the flags leave to choose from: by their heights, or whole if the chain has since begun its heights again.
func (f *exportFlags) handoffs(ctx context.Context, network gather.Network) ([]int64, []*export.Handoff, error) {
	picture, err := gather.New(network).Glance(ctx)
	if err != nil {
		return nil, nil, err
	}
	former, listedAt, err := export.Renumbered(ctx, network.Chain)
	if err != nil {
		return nil, nil, cannotExport(err)
	}
	made := slices.DeleteFunc(picture.Handoffs, func(height int64) bool { return height > picture.Height || slices.Contains(listedAt, height) })
	switch {
	case len(made)+len(former) == 0:
		return nil, nil, fmt.Errorf("%s shows no handoff header yet: wait for one with `changeover status --watch`", picture.Chain)
	case f.height == 0:
		return made, former, nil
	case slices.Contains(made, f.height):
		return []int64{f.height}, nil, nil
	}
	for _, handoff := range slices.Backward(former) {
		if handoff.SignedHeader.Height == f.height {
			return nil, []*export.Handoff{handoff}, nil
		}
		made = slices.Insert(made, 0, handoff.SignedHeader.Height)
	}
	return nil, nil, fmt.Errorf("--height: there was no handoff at %d: give one of %v", f.height, made)
}
