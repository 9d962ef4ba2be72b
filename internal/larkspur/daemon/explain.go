package daemon

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
)

// sourceLine is how the SDK's errors end: with the place in its code at which they were made.
var sourceLine = regexp.MustCompile(` \[\S+\.go:\d+\]`)

// advice goes by the text, since most of these errors have no type, or have crossed the network.
// The first that matches is given, if the command has its flag.
var advice = []struct {
	flag string
	said *regexp.Regexp
	todo string
}{
	{"", regexp.MustCompile(`^(unknown (command|flag|shorthand)|accepts |requires |invalid argument|flag needs|required flag)`), "see `%s --help`"},
	{"from", regexp.MustCompile(`account \S+ not found|insufficient funds`), "fund that account, or give --from another"},
	{"from", regexp.MustCompile(`key not found|is not a valid name or address`), "give --from a key of `larkspurd keys list`, with the same --keyring-backend and --home"},
	{"from", regexp.MustCompile(`chain ID required|signature verification failed`), "give --chain-id the chain's id, which `larkspurd status` shows"},
	{"from", regexp.MustCompile(`was \(?.*, need |minimum deposit is too small`), "give --deposit what `larkspurd query gov params` asks for"},
	{"height", regexp.MustCompile(`whether the chain has stalled`), "give --height that height"},
	{"node", regexp.MustCompile(`post failed|request failed|error in json rpc client|error unmarshalling( result)?:`), "give --node the RPC address of a running node, such as tcp://localhost:26657"},
	{"node", regexp.MustCompile(`unknown query path|unable to resolve type URL`), "give --node a node of this chain"},
}

// explain adds what to do to the errors of the SDK and cobra, which say only what is wrong.
func explain(cmd *cobra.Command, err error) string {
	text := strings.TrimSpace(sourceLine.ReplaceAllString(err.Error(), ""))
	for _, a := range advice {
		if a.said.MatchString(text) && (a.flag == "" || cmd.Flag(a.flag) != nil) {
			return fmt.Sprintf("%s\nTo fix it, %s.", text, strings.ReplaceAll(a.todo, "%s", cmd.CommandPath()))
		}
	}
	return text
}
