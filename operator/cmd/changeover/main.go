// Changeover is the tool that goes with a change of validator set: it rehearses one, drafts and
// checks its proposal, shows how far it has come, and carries its messages.
package main

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/cmdline"
)

func main() {
	sdk.SetCoinDenomRegex(func() string { return ibcclient.AnyDenom }) // or the SDK would panic at a chain's own coin
	cmdline.Main(rootCommand())
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "changeover",
		Short: "Move a running chain to another validator set",
		Example: `  changeover rehearse lab/scenarios/demo.toml --out out/demo    # practise
  changeover doctor --config courier.toml                   # what would go wrong?
  changeover propose --help                                 # draft the proposal
  changeover courier --config courier.toml                  # keep the links
  changeover status --config courier.toml --watch           # what is it waiting for?
  source <(changeover completion bash)`,
	}
	root.AddCommand(
		statusCommand(),
		doctorCommand(),
		proposeCommand(),
		trustCommand(),
		peersCommand(),
		serveCommand(),
		viewCommand(),
		courierCommand(),
		heartbeatsCommand(),
		leaveCommand(),
		optInCommand(),
		exportCommand(),
		recoverCommand(),
		versionCommand(),
		labCommand("rehearse", "Run a changeover on real processes, under load and faults, and audit it"),
		labCommand("audit", "Check a rehearsal's saved record against the promises, with nothing running"),
	)
	return root
}
