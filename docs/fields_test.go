package docs_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// peerMessages has the names of the messages between nodes, by the file that defines them.
var peerMessages = map[string][]string{
	"node/internal/signer/bulletin.go":              {"bulletin", "sighting"},
	"node/internal/signer/call.go":                  {"call"},
	"node/internal/signer/warrant.go":               {"warrant"},
	"node/internal/statesync/swarm/protocol.go":     {"interest", "status"},
	"proto/changeover/archive/v1/archive.proto":     {"Message", "Request", "Response"},
	"proto/changeover/catchup/v1/catchup.proto":     {"Ping"},
	"proto/changeover/consensus/v1/consensus.proto": {"Notice", "Compact"},
	"proto/changeover/lastblock/v1/lastblock.proto": {"Receipt"},
	"proto/changeover/mempool/v1/mempool.proto":     {"Message"},
	"proto/changeover/pulse/v1/pulse.proto":         {"Pulse"},
	"proto/changeover/vouch/v1/vouch.proto":         {"Report", "Signature"},
}

var wireField = regexp.MustCompile(`json:"(\w+)|(\w+) += \d+`)

func TestEveryFieldOfAMessageBetweenNodesSaysWhoSignsIt(t *testing.T) {
	page := prose(t, os.DirFS(".."), "node/fields.md")
	for file, messages := range peerMessages {
		source, err := os.ReadFile("../" + file)
		require.NoError(t, err)
		for _, message := range messages {
			body := regexp.MustCompile(`(?ms)^(?:type|message) ` + message + ` (?:struct )?\{.*?^\}`).Find(source)
			fields := wireField.FindAllSubmatch(body, -1)
			require.NotEmpty(t, fields, "%s has no %s", file, message)
			for _, field := range fields {
				name := string(field[1]) + string(field[2])
				row := regexp.MustCompile("(?m)^\\| `" + message + "` \\| [^|]*`" + name + "`")
				require.True(t, row.MatchString(page), "node/fields.md has no row for the field %s of %s", name, message)
			}
		}
	}
}
