// Package offline guards the commands that open a stopped node's data: export, rollback, prune, snapshots and the like.
package offline

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/internal/cli"
	"example.org/changeover/node/internal/datadir"
)

// The SDK's and CometBFT's commands open a stopped node's databases by themselves, before they call anything of ours. So they are known by name.

// dataUse is what such a command does with the data.
type dataUse struct {
	opens []string
	// check, if there is one, reads what the command is about to rely on, and would not notice the lack of.
	check func(invocation) error
}

type invocation struct {
	*cobra.Command
	args    []string
	data    *datadir.Data
	backend dbm.BackendType
	chunked bool // the daemon may have its state in that store
}

// useOf returns one that opens nothing for any other command.
func useOf(cmd *cobra.Command) dataUse {
	app := []string{datadir.Application, datadir.Snapshots} // the SDK opens the second as it builds an application
	comet := []string{datadir.Blocks, datadir.Results}
	name := cmd.Name()
	if name == "module-hash-by-height" {
		return dataUse{opens: app}
	}
	if cmd.Flags().Lookup(flags.FlagNode) != nil { // a module's query or transaction, whatever it is called
		return dataUse{}
	}
	if cmd.HasParent() && cmd.Parent().Name() == "snapshots" {
		name = "snapshots " + name
	}
	switch name {
	case "export":
		if cmd.Flags().Lookup(server.FlagForZeroHeight) != nil { // keys have an export too
			return dataUse{[]string{datadir.Application}, invocation.checkExport}
		}
	case "snapshots export":
		return dataUse{app, invocation.checkSnapshotExport}
	case "snapshots restore":
		return dataUse{app, invocation.checkSnapshot}
	case "snapshots dump":
		return dataUse{[]string{datadir.Snapshots}, invocation.checkSnapshot}
	case "snapshots list", "snapshots load", "snapshots delete":
		return dataUse{opens: []string{datadir.Snapshots}}
	case "prune": // IAVL deletes what it does not find in the next height
		if cmd.Flags().Lookup(server.FlagPruningKeepRecent) != nil {
			return dataUse{app, func(r invocation) error { return r.data.CheckEveryHeight(r.backend) }}
		}
	case "rollback", "bootstrap-state", "in-place-testnet":
		return dataUse{opens: slices.Concat(app, comet)}
	case "experimental-compact-goleveldb":
		return dataUse{opens: comet}
	case "reindex-event", "inspect":
		return dataUse{opens: append(comet, "tx_index.db")}
	}
	return dataUse{}
}

func (r invocation) checkSnapshot() error {
	if len(r.args) != 2 {
		return nil
	}
	height, badHeight := strconv.ParseUint(r.args[0], 10, 64)
	format, badFormat := strconv.ParseUint(r.args[1], 10, 32)
	if err := errors.Join(badHeight, badFormat); err != nil {
		return err
	}
	if r.Name() == "dump" {
		if err := r.checkNotRefuted(int64(height)); err != nil {
			return err
		}
	}
	return r.data.CheckSnapshot(r.backend, height, uint32(format))
}

// Guard has the commands refuse damaged data: those that root has, and those that it is given later.
func Guard(root *cobra.Command, chunked bool) {
	const guarded = "changeover-checks-data" // noted in the command, since roots share some of the SDK's
	var guard func(*cobra.Command)
	guard = func(cmd *cobra.Command) {
		if use := useOf(cmd); use.opens != nil && cmd.Runnable() && cmd.Annotations[guarded] == "" {
			if cmd.Annotations == nil {
				cmd.Annotations = map[string]string{}
			}
			cmd.Annotations[guarded] = "yes"
			use.guard(cmd, chunked)
		}
		for _, child := range cmd.Commands() {
			guard(child)
		}
	}
	guard(root)
	if configure := root.PersistentPreRunE; configure != nil {
		root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
			guard(cmd)
			return configure(cmd, args)
		}
	}
}

// checkLayout keeps a command from making a database on a mount point, where the next start would take it for the node's.
func (u dataUse) checkLayout(data *datadir.Data) error {
	_, err := data.Format()
	if slices.Contains(u.opens, datadir.Blocks) {
		err = cmp.Or(err, data.CheckDBDir())
	}
	return cmp.Or(err, data.CheckMounts())
}

func (u dataUse) guard(command *cobra.Command, chunked bool) {
	runE, run := command.RunE, command.Run
	command.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := server.GetServerContextFromCmd(cmd)
		data := datadir.InHome(ctx.Config, nil) // it opens no database through the node's wrapper
		defer data.Close()
		if err := u.checkLayout(data); err != nil {
			cmd.SilenceUsage = true
			return err
		}
		// A node that has set its databases aside leaves the chunked store where it is.
		if data.IsUnusable() || data.Has(datadir.Chunked) || slices.ContainsFunc(u.opens, func(entry string) bool { return data.Has(entry) }) {
			err := cli.LockAndCheck(ctx, data, u.opens...)
			if err == nil && u.check != nil {
				err = cli.Refusal(u.check(invocation{cmd, args, data, server.GetAppDBBackend(ctx.Viper), chunked}))
			}
			if err != nil {
				cmd.SilenceUsage = true
				return err
			}
		}
		if runE != nil {
			return runE(cmd, args)
		}
		run(cmd, args)
		return nil
	}
}

// App is newApp for such a command, which then ends at a read that fails.
func App(newApp servertypes.AppCreator) servertypes.AppCreator {
	return cosmos.CreateOn(withoutIndex(newApp), func(db dbm.DB, _ servertypes.AppOptions) dbm.DB { return datadir.Strict(db) })
}

// Export is the same for an exporter.
func Export(export servertypes.AppExporter) servertypes.AppExporter {
	return cosmos.AroundExport(exportWithoutIndex(export), func(db dbm.DB, _ servertypes.AppOptions, export cosmos.Export) (servertypes.ExportedApp, error) {
		return export(datadir.Strict(db))
	})
}
