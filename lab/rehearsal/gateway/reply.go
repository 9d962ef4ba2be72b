package gateway

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// inspectedBytes covers a status and any error; longer replies are data that a node did have.
const inspectedBytes = 2048

// CometBFT and the SDK give these conditions no codes of their own, only words.
var (
	tipPattern      = regexp.MustCompile(`"latest_block_height": ?"(\d+)"`)
	tooEarlyPhrases = []string{"must be less than or equal to the current blockchain height", "height in the future"}
	unsurePhrases   = []string{`"catching up: this node is at height`}
	lackingPhrases  = []string{
		"is not available, lowest height", "could not find validator set for height", "could not find results for height",
		"could not find consensus params for height", "failed to load state at height", "earlier ones are pruned", "catching up",
	}
)

// reply is a node's whole answer to one request.
type reply struct {
	node            string
	status          int
	header, trailer http.Header
	body            []byte
}

// tip returns the height that a status reply reports.
func (a *reply) tip() (int64, bool) {
	if len(a.body) > inspectedBytes {
		return 0, false
	}
	match := tipPattern.FindSubmatch(a.body)
	if match == nil {
		return 0, false
	}
	height, err := strconv.ParseInt(string(match[1]), 10, 64)
	return height, err == nil
}

// tooEarly reports whether the node has yet to reach the height that it was asked about.
func (a *reply) tooEarly() bool { return a.says(tooEarlyPhrases) }

// lacking reports whether another node may have what this one has not: it has pruned that height,
// or joined after it, or has just found that it is behind.
func (a *reply) lacking() bool { return a.says(lackingPhrases) }

// unsure reports whether the node cannot tell that it is at the tip. After a very slow block none can, for a moment.
func (a *reply) unsure() bool { return a.says(unsurePhrases) }

// says reads nearly every reply, which is why it takes no regular expression.
func (a *reply) says(phrases []string) bool {
	text := `"` + a.grpcMessage() // opened as it would be in JSON
	if len(a.body) <= inspectedBytes {
		text += string(a.body)
	}
	return slices.ContainsFunc(phrases, func(phrase string) bool { return strings.Contains(text, phrase) })
}

func (a *reply) grpcMessage() string {
	const name = "Grpc-Message"
	return a.header.Get(name) + a.trailer.Get(name)
}
