package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"changeover/rehearsal/gateway"
	"changeover/rehearsal/load"
	"changeover/rehearsal/observer"
	"changeover/rehearsal/relayer"
	"changeover/rehearsal/watcher"
)

// actors are the parts of a rehearsal that run as processes of their own.
var actors = map[string]actor{
	"courier":  actorOf(relayer.RunCourier),
	"gateway":  actorOf(gateway.Run),
	"load":     actorOf(load.Run),
	"observer": actorOf(observer.Run),
	"relayer":  actorOf(relayer.Run),
	"watcher":  actorOf(watcher.Run),
}

// actor runs from a JSON configuration until its context ends.
type actor func(ctx context.Context, config []byte) error

func actorOf[Config any](run func(context.Context, Config) error) actor {
	return func(ctx context.Context, config []byte) error {
		var cfg Config
		if err := json.Unmarshal(config, &cfg); err != nil {
			return badInput{err}
		}
		return run(ctx, cfg)
	}
}

func actorCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "actor KIND CONFIG.json",
		Short:  "Run one part of a rehearsal",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			run, ok := actors[args[0]]
			if !ok {
				return badInput{fmt.Errorf("no such actor: %q", args[0])}
			}
			config, err := os.ReadFile(args[1])
			if err != nil {
				return badInput{err}
			}
			err = run(cmd.Context(), config)
			if cmd.Context().Err() != nil && errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
}
