package node_test

import (
	"fmt"
	"os"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node"
)

func init() {
	programs["stock"] = func(root *cobra.Command) {
		root.AddCommand(server.StartCmd(newLarkspur, ""), server.NewRollbackCmd(newLarkspur, ""))
	}
}

// programs are daemons that differ from larkspurd by more than their options. Each adds its own start command.
var programs = map[string]func(root *cobra.Command){}

func runProgram(addCommands func(*cobra.Command)) {
	root := daemon.Command(node.Options{})
	root.RemoveCommand(root.Commands()...)
	addCommands(root)
	if err := servercmd.Execute(root, "LARKSPURD", ""); err != nil {
		panic(err)
	}
}

var newLarkspur = cosmos.Creator(func(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
	app, err := larkspur.New(logger, db, options, server.DefaultBaseappOptions(options)...)
	if err != nil {
		panic(err)
	}
	return app
})

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// pass has a genesis validator's operator vote for a message. It has half of the stake, which is a quorum.
func (p *process) pass(proposal, operator uint64, messages ...sdk.Msg) {
	key := secp256k1.GenPrivKeyFromSecret(fmt.Appendf(nil, "operator %d", operator))
	voter := sdk.AccAddress(key.PubKey().Address())
	p.save(larkspurtest.Tx(p.t, people, 50+proposal, 0, must(govv1.NewMsgSubmitProposal(
		messages, ulark(1), people.Address(50+proposal).String(), "", "A proposal", "A proposal", false))))
	p.save(larkspurtest.SignedTx(p.t, key, operator, 1, nil, govv1.NewMsgVote(voter, proposal, govv1.OptionYes, "")))
}
