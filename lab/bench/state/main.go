// Command bench-state measures the store in a real node. Each benchmark prints its figures, checks every
// answer, and exits with 1 if one is wrong. README.md says how to run them.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, release := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "bench-state", Short: "Benchmarks of the store", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(joinCommand(), catchUpCommand(), soakCommand(), homeCommand(), witnessCommand())
	err := root.ExecuteContext(ctx)
	release()
	if err != nil {
		os.Exit(1)
	}
}

func say(format string, arguments ...any) { fmt.Printf(format+"\n", arguments...) }

func gigabytes(bytes int64) string { return fmt.Sprintf("%.2f GB", float64(bytes)/1e9) }
