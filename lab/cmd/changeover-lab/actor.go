package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/standard/memory"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/lab/rehearsal/fork"
	"example.org/changeover/lab/rehearsal/gateway"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/observer"
	"example.org/changeover/lab/rehearsal/relayer"
	"example.org/changeover/lab/rehearsal/seed"
	"example.org/changeover/lab/rehearsal/stranger"
	"example.org/changeover/lab/rehearsal/watcher"
)

// actors are the parts of a rehearsal that run as processes of their own.
var actors = map[string]actor{
	"courier":  actorOf(relayer.RunCourier),
	"fork":     actorOf(fork.Rewrite),
	"gateway":  actorOf(gateway.Run),
	"load":     actorOf(load.Run),
	"observer": actorOf(observer.Run),
	"relayer":  actorOf(relayer.Run),
	"seed":     actorOf(seed.Run),
	"stranger": actorOf(stranger.Run),
	"watcher":  actorOf(watcher.Run),
}

// actor runs from a JSON configuration until its context ends.
type actor func(ctx context.Context, config []byte) error

func actorOf[Config any](run func(context.Context, Config) error) actor {
	return func(ctx context.Context, config []byte) error {
		var cfg Config
		if err := json.Unmarshal(config, &cfg); err != nil {
			return cmdline.BadInput(err)
		}
		return run(ctx, cfg)
	}
}

func actorCommand() *cobra.Command {
	var profiler string
	cmd := &cobra.Command{
		Use:    "actor KIND CONFIG.json",
		Short:  "Run one part of a rehearsal",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			run, ok := actors[args[0]]
			if !ok {
				return cmdline.BadInput(fmt.Errorf("no such actor: %q", args[0]))
			}
			config, err := os.ReadFile(args[1])
			if err != nil {
				return cmdline.BadInput(err)
			}
			if profiler != "" {
				server := &http.Server{Addr: profiler, Handler: http.HandlerFunc(pprof.Profile), ReadHeaderTimeout: time.Minute}
				go func() { _ = server.ListenAndServe() }() // the actor can do without it
			}
			go memory.MoveProgramToHugePages()
			err = run(cmd.Context(), config)
			if cmd.Context().Err() != nil && errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	cmd.Flags().StringVar(&profiler, "profiler", "", "serve CPU profiles at this `HOST:PORT`")
	return cmd
}
