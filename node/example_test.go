package node_test

import (
	"fmt"

	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"

	"example.org/changeover/node"
	"example.org/changeover/node/fast"
)

// A daemon calls this where it called the SDK's server.AddCommands.
func ExampleAddCommands() {
	var (
		newApp servertypes.AppCreator  // the chain's own
		export servertypes.AppExporter // likewise
	)
	root := &cobra.Command{Use: "appd"}
	node.AddCommands(root, ".app", newApp, export, node.Options{})

	join, _, _ := root.Find([]string{"join"})
	fmt.Println(join.CommandPath()+":", join.Short)
	// Output: appd join: Take a new node from an empty folder to ready
}

// A large or busy chain may take in the chunked store, the fast node, or both.
func ExampleAddCommands_fast() {
	var (
		newApp servertypes.AppCreator // it passes store.Option to baseapp
		export servertypes.AppExporter
	)
	root := &cobra.Command{Use: "appd"}
	node.AddCommands(root, ".app", newApp, export, node.Options{ChunkedStore: true, Replace: fast.Parts})

	convert, _, _ := root.Find([]string{"convert-store"})
	fmt.Println(convert.CommandPath())
	// Output: appd convert-store
}
