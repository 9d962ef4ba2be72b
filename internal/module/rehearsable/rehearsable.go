// Package rehearsable is what a daemon and the laboratory agree on, so that any team's binary can be rehearsed.
//
// The daemon's side is one hidden command, which packages node and daemon add. It only tells of the application, and runs it
// in a scratch folder. Whatever forges a genesis or rewrites a state is in the laboratory, and in no daemon.
package rehearsable

import "encoding/json"

const (
	// Protocol changes whenever a laboratory and a daemon could no longer understand each other.
	Protocol = 1

	// Command has the three verbs below. Each takes --home, and uses the files that it names in that folder.
	Command = "rehearsal"
	// Describe writes a Description to the AnswerFile.
	Describe = "describe"
	// Encode reads a list of messages in JSON from the QuestionFile, and writes a list of Message to the AnswerFile.
	Encode = "encode"
	// Serve offers the application over ABCI on the SocketFile, until its standard input is closed.
	Serve = "serve"

	// ScratchFile marks a home as the laboratory's. The command refuses any other.
	ScratchFile = "rehearsal-scratch"
)

// The files that the verbs use.
const (
	QuestionFile = "question.json"
	AnswerFile   = "answer.json"
	SocketFile   = "abci.sock"
)

// A Description is what a daemon says of itself.
type Description struct {
	Protocol int `json:"protocol"`

	Prefixes       Prefixes `json:"prefixes"`
	HDPath         string   `json:"hd_path"`         // on which its wallets derive their first key
	PowerReduction string   `json:"power_reduction"` // staked tokens for each unit of voting power

	Modules  map[string]uint64          `json:"modules"`  // their consensus versions, by name
	Stores   []string                   `json:"stores"`   // those under the app hash
	Messages []string                   `json:"messages"` // the type URLs that it has handlers for
	Genesis  map[string]json.RawMessage `json:"genesis"`  // each module's default

	Extensions []string `json:"extensions"` // of its snapshots: what it keeps outside the multistore

	StockStart   bool `json:"stock_start"` // it has no node of ours, and so none of what follows
	ChunkedStore bool `json:"chunked_store"`
	Fast         bool `json:"fast"`
	OwnMempool   bool `json:"own_mempool"` // or a CheckTx handler: either rules out the fast node's
}

// Prefixes are those of a chain's bech32 addresses.
type Prefixes struct {
	Account   string `json:"account"`
	Validator string `json:"validator"`
	Consensus string `json:"consensus"`
}

// A Message is as a transaction carries it.
type Message struct {
	TypeURL string `json:"type_url"`
	Value   []byte `json:"value"`
}
