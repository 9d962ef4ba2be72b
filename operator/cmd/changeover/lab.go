package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/tool/cmdline"
)

// labProgram holds the code that lies and attacks on purpose. This program holds a courier's keys,
// so it runs that one instead of linking it.
const labProgram = "changeover-lab"

// labCommand stands for one of the laboratory's commands, with its help and its completions.
func labCommand(name, short string) *cobra.Command {
	cmd := &cobra.Command{
		Use:                name,
		Short:              short,
		DisableFlagParsing: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := cmd.Context().Err(); err != nil {
				return err // the laboratory would never hear of this signal
			}
			return cmdline.BadInput(becomeLab(append([]string{name}, args...)...))
		},
		ValidArgsFunction: func(cmd *cobra.Command, args []string, begun string) ([]string, cobra.ShellCompDirective) {
			request := os.Args[1] // with descriptions, or without
			cobra.CompErrorln(becomeLab(slices.Concat([]string{request, cmd.Name()}, args, []string{begun})...).Error())
			return nil, cobra.ShellCompDirectiveError
		},
	}
	cmd.SetHelpFunc(func(cmd *cobra.Command, _ []string) {
		cmd.Printf("%s.\n\n%v\n", short, becomeLab(name, "--help"))
	})
	return cmd
}

// becomeLab replaces this process with the laboratory, which so gets its signals and gives its exit
// code. It returns only if that fails.
func becomeLab(args ...string) error {
	path, err := findLab()
	if err != nil {
		return err
	}
	return fmt.Errorf("running %s: %w", path, syscall.Exec(path, append([]string{path}, args...), os.Environ()))
}

func findLab() (string, error) {
	self, err := os.Executable()
	if err == nil {
		self, err = filepath.EvalSymlinks(self)
	}
	if err != nil {
		return "", err
	}
	for _, candidate := range []string{filepath.Join(filepath.Dir(self), labProgram), labProgram} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("this command needs the program %s, which is neither in %s nor on the PATH, since `make install` builds only the tool: "+
		"run `make install-lab` in a clone, or use the bin/changeover of `make build` or of a release's archive", labProgram, filepath.Dir(self))
}
