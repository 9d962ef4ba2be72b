// Command bench-payments measures what a payment costs a validator, and how many a network commits in a second.
// It runs real nodes under signed load, checks the state that results, and prints the cost last. README.md has the method.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/lab/rehearsal/machine"
)

type options struct {
	kind, dir, profiles string
	program, against    string
	by                  string
	validators, cores   int
	app, comet          map[string]string

	seed, accounts uint64
	gigabytes      float64
	mix            mix

	payments, rate, peak, batch int
	timeline, queries           bool
	join                        float64
}

func main() {
	var o options
	cmd := &cobra.Command{
		Use: "bench-payments", Short: "Measure the cost of a payment on real nodes", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.mix.varied && !cmd.Flags().Changed("batch") {
				o.batch = 1
			}
			return o.run(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.kind, "node", "fast", "fast, standard or stock")
	flags.StringVar(&o.program, "program", filepath.Join(filepath.Dir(os.Args[0]), "larkspurd"), "the nodes' program")
	flags.StringVar(&o.dir, "dir", os.TempDir(), "where to keep the homes during the run")
	flags.StringVar(&o.profiles, "profiles", "", "a folder for the first validator's CPU and allocation profiles")
	flags.IntVar(&o.validators, "validators", 2, "all of equal power, and all take payments")
	flags.IntVar(&o.cores, "cores", 4, "for each validator")
	flags.StringToStringVar(&o.app, "app", nil, "settings of app.toml, such as changeover.store=iavl")
	flags.StringToStringVar(&o.comet, "config", nil, "settings of config.toml")
	flags.Uint64Var(&o.seed, "seed", uint64(time.Now().Unix()), "of the state and the traffic")
	flags.Uint64Var(&o.accounts, "accounts", 2_000_000, "in the state")
	flags.Float64Var(&o.gigabytes, "gb", 1, "of keys and values in the state")
	flags.BoolVar(&o.mix.bank, "bank", false, "pay by the bank's MsgSend, which unlike Larkspur's MsgPay stores no record")
	flags.Float64Var(&o.mix.others, "others", 0, "the share of IBC transfers, amendments, failures and transactions of two messages")
	flags.BoolVar(&o.mix.varied, "varied", false, "send what real wallets do, as a scenario's load.varied does, each in its own request")
	flags.IntVar(&o.payments, "payments", 0, "how many to send; by default about half a minute's")
	flags.IntVar(&o.rate, "rate", 0, "payments offered in a second; by default as many as the network takes")
	flags.IntVar(&o.peak, "peak", 0, "payments offered in a second for one minute, after ten seconds of --rate")
	flags.IntVar(&o.batch, "batch", 100, "the most calls in one request; with --varied, 1")
	flags.StringVar(&o.by, "by", "", "send by rest, grpc, websocket, or redial for a new connection to the RPC each time; needs --validators 1 --batch 1")
	flags.Float64Var(&o.join, "join", 0, "once this share of the payments is committed, time a node that joins on cores of its own")
	flags.BoolVar(&o.queries, "queries", false, "afterwards, time queries of each kind by RPC, gRPC and REST")
	flags.StringVar(&o.against, "against", "", "with --queries, first give this program the same payments, and then ask the two in turn")
	flags.BoolVar(&o.timeline, "timeline", false, "print the rate and the waits of each five seconds")

	ctx, release := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cmd.ExecuteContext(ctx)
	release()
	if err != nil {
		os.Exit(1)
	}
}

func (o options) run(ctx context.Context) error {
	kind, known := kinds[o.kind]
	switch {
	case !known:
		return fmt.Errorf("--node is fast, standard or stock, and not %q", o.kind)
	case o.validators < 1 || o.cores < 1 || o.batch < 1 || o.accounts < 2 || o.payments < 0 || o.rate < 0 || o.peak < 0:
		return errors.New("--validators, --cores and --batch are at least 1, --accounts at least 2, and no count is negative")
	case o.join < 0 || o.join > 1:
		return errors.New("--join is a share, from 0 to 1")
	case o.by != "" && (ways[o.by] == nil || o.validators > 1 || o.batch > 1 || kind.inOrder):
		return errors.New("--by is rest, grpc, websocket or redial, and needs --validators 1, --batch 1 and a node of ours")
	case o.against != "" && !o.queries:
		return errors.New("--against needs --queries")
	case o.peak > 0 && (o.rate == 0 || o.payments == 0):
		return errors.New("--peak needs --rate and --payments")
	}
	people := population.New(o.seed, o.accounts, uint64(o.gigabytes*1e9))
	load := drawTraffic(people, o.mix, cmp.Or(o.payments, 30*o.rate, kind.payments))
	fmt.Printf("%d %s validators, %d accounts, %g GB, seed %d, %d payments\n", o.validators, o.kind, o.accounts, o.gigabytes, o.seed, len(load.orders))
	txs, err := load.sign()
	if err != nil {
		return err
	}

	count := o.validators
	if o.join > 0 {
		count++
	}
	machine.ReadCoreTime() // so that it covers the validators' cores too
	cores, err := shareCores(count, o.cores)
	if err != nil {
		return err
	}

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var networks []*network
	for _, o.program = range slices.DeleteFunc([]string{o.against, o.program}, func(path string) bool { return path == "" }) {
		nodes, err := startNetwork(ctx, o, people, cores, fail)
		if err != nil {
			return err
		}
		defer nodes.close()
		if err := o.carry(ctx, nodes, load, txs, fail); err != nil {
			return err
		}
		networks = append(networks, nodes)
	}
	if !o.queries {
		return nil
	}
	return timeQueries(ctx, networks, load, txs)
}

// carry has a network commit the payments, checks its state, and prints the figures.
func (o options) carry(ctx context.Context, nodes *network, load *traffic, txs [][]byte, fail func(error)) error {
	if o.mix.others > 0 || o.mix.varied {
		if err := openChannel(ctx, load, nodes.rpcs[0]); err != nil {
			return err
		}
	}
	ledger := newLedger(txs, nodes.cpu)
	if err := ledger.follow(ctx, nodes.rpcs, fail); err != nil {
		return err
	}
	sender := newSender(ledger, nodes.rpcs, o.batch, kinds[o.kind].inOrder)
	if o.by != "" {
		var err error
		if sender.by, err = ways[o.by](ctx, nodes); err != nil {
			return err
		}
	}
	go sender.offer(ctx, load, schedule{o.rate, o.peak})
	var joiner errgroup.Group
	if o.join > 0 {
		joiner.Go(func() error {
			if err := ledger.await(ctx, o.join); err != nil {
				return err
			}
			return nodes.timeJoiner(ctx, o)
		})
	}

	if o.profiles != "" {
		if err := cmp.Or(ledger.await(ctx, warmUp), nodes.profile(ctx, o.profiles, ledger.timeUntil(coolDown))); err != nil {
			return err
		}
	}
	if err := ledger.await(ctx, 1); err != nil {
		printTimeline(ledger.history())
		return fmt.Errorf("%w; %s", err, sender)
	}
	if err := joiner.Wait(); err != nil {
		return err
	}
	for _, node := range nodes.rpcs {
		if err := load.check(ctx, node, ledger.height()); err != nil {
			return err
		}
	}
	fmt.Printf("%s; the most memory was %d MB\n", sender, nodes.peakMemory()>>20)
	if o.timeline {
		printTimeline(ledger.history())
	}
	return report(ledger.history())
}
