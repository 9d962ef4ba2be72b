// Package cmdlinetest holds a program's command line to the rules that all of ours follow.
package cmdlinetest

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/tool/cmdline"
)

// A Mistake is a command line, words of its error that say what is wrong, and words that give the remedy.
type Mistake [3]string

// RequireRemedies requires each mistake, and an unknown flag of each command, to be named with its remedy.
func RequireRemedies(t *testing.T, rootCommand func() *cobra.Command, mistakes []Mistake) {
	eachCommand(rootCommand(), func(cmd *cobra.Command) {
		line := strings.TrimPrefix(cmd.CommandPath(), "changeover")
		mistakes = append(mistakes, Mistake{line + " --nonsense", "unknown flag: --nonsense", "See `" + cmd.CommandPath() + " --help`"})
	})

	for _, m := range mistakes {
		line, wrong, remedy := m[0], m[1], m[2]
		t.Run(line, func(t *testing.T) {
			var stdout, stderr strings.Builder
			require.Equal(t, cmdline.ExitBadInput, cmdline.Run(t.Context(), rootCommand(), strings.Fields(line), &stdout, &stderr), stderr.String())
			require.Contains(t, stderr.String(), wrong)
			require.Contains(t, stderr.String(), remedy)
			require.Empty(t, stdout.String())
		})
	}
}

// RequireExamples requires every command to have examples, and those to parse.
func RequireExamples(t *testing.T, rootCommand func() *cobra.Command) {
	eachCommand(rootCommand(), func(cmd *cobra.Command) {
		require.NotEmpty(t, cmd.Example, cmd.CommandPath())
		for line := range strings.Lines(cmd.Example) {
			if end := strings.IndexAny(line, "#>|"); end >= 0 {
				line = line[:end]
			}
			if words := strings.Fields(line); len(words) > 0 && words[0] == "changeover" {
				found, args, err := rootCommand().Find(words[1:])
				require.NoError(t, err, line)
				if found.DisableFlagParsing {
					continue
				}
				found.InitDefaultHelpFlag()
				require.NoError(t, found.ParseFlags(args), line)
				require.NoError(t, found.ValidateArgs(found.Flags().Args()), line)
			}
		}
	})
}

// eachCommand skips those that are hidden, or leave their flags to another program.
func eachCommand(cmd *cobra.Command, visit func(*cobra.Command)) {
	if !cmd.Hidden && !cmd.DisableFlagParsing {
		visit(cmd)
	}
	for _, sub := range cmd.Commands() {
		eachCommand(sub, visit)
	}
}
