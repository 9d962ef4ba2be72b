// Changeover-lab is the laboratory: it rehearses a changeover, and audits the record. It is a program
// of its own because it holds code that lies and attacks on purpose, which must not be linked into
// the one that holds a courier's keys. `changeover rehearse` and `changeover audit` run it.
package main

import (
	"github.com/spf13/cobra"

	"example.org/changeover/internal/tool/cmdline"
)

func main() {
	cmdline.Main(rootCommand())
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "changeover", // help and errors name the command that was typed
		Short: "The laboratory, which `changeover rehearse` and `changeover audit` run",
		Example: `  changeover rehearse lab/scenarios/demo.toml --out out/demo
  changeover audit out/demo`,
		CompletionOptions: cobra.CompletionOptions{HiddenDefaultCmd: true},
	}
	root.AddCommand(rehearseCommand(), auditCommand(), actorCommand())
	return root
}
