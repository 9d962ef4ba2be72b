package node_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/statesync/swarm"
)

// mostChannels is CometBFT's limit. A node with more fails every handshake.
const mostChannels = 16

// peerMessages returns the cells of each row of the table in node/messages.md.
func peerMessages(t *testing.T) (rows [][]string) {
	t.Helper()
	page, err := os.ReadFile("messages.md")
	require.NoError(t, err)
	for _, row := range regexp.MustCompile(`(?m)^\| (.*) \|$`).FindAllStringSubmatch(string(page), -1) {
		cells := strings.Split(row[1], "|")
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		require.NotContains(t, cells, "", "a row is not filled in: %s", row[1])
		rows = append(rows, cells)
	}
	return rows
}

func TestEveryChannelThatANodeOpensIsDocumented(t *testing.T) {
	rows := peerMessages(t)
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		kind, p := t.Name()[strings.LastIndex(t.Name(), "/")+1:], nodes[0]
		p.config.P2P.PexReactor = true
		start(p)
		p.awaitReady(1)
		status, err := p.Status(t.Context())
		require.NoError(t, err)
		require.LessOrEqual(t, len(status.NodeInfo.Channels), mostChannels)
		for _, channel := range status.NodeInfo.Channels {
			require.True(t, slices.ContainsFunc(rows, func(row []string) bool {
				has := strings.ToLower(row[len(row)-1])
				return strings.Contains(row[0], fmt.Sprintf("`0x%02x`", channel)) && (has == "both" || has == kind)
			}), "node/messages.md has no row for channel %#02x of a %s node", channel, kind)
		}
	})
}

func TestEveryRequestOnTheSwarmsPortIsDocumented(t *testing.T) {
	rows := peerMessages(t)
	for _, path := range []string{swarm.PathStatus, swarm.PathManifest, swarm.PathChunks, swarm.PathChangesets, swarm.PathHeaders} {
		name := fmt.Sprintf("`%s`", strings.Split(path, "/")[3])
		require.True(t, slices.ContainsFunc(rows, func(row []string) bool { return strings.Contains(row[1], name) }), path)
	}
}
