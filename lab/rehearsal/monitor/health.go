package monitor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cosmos/cosmos-sdk/types/query"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
)

// TransfersCleared is a glance at the chains, to spare a reading of the record that could only say "not yet".
func (m *Monitor) TransfersCleared(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	links := m.askLinks(ctx, make([]int64, len(m.chains.AllLinks())), false)
	return !slices.ContainsFunc(links, func(link linkHealth) bool { return link.uncleared > 0 })
}

const (
	healthEvery   = 20 * time.Second
	healthTimeout = 5 * time.Second
)

// FollowHealth sums up the nodes and the links now and then, until ctx ends. On many machines
// nobody can read the logs, and a run that has gone wrong is costly to leave running.
func (m *Monitor) FollowHealth(ctx context.Context) error {
	heights := make([]int64, len(m.chains.AllLinks()))
	for len(m.Hosts) > 1 && wait.Sleep(ctx, healthEvery) {
		brief, cancel := context.WithTimeout(ctx, healthTimeout)
		tip := m.LastTip().Status.Height
		var nodes []nodeHealth
		var asking sync.WaitGroup
		asking.Go(func() { nodes = m.askNodes(brief) })
		links := m.askLinks(brief, heights, true)
		asking.Wait()
		if cancel(); ctx.Err() == nil {
			m.Narrator.Say("  nodes: %s", describeNodes(nodes, tip))
			m.Narrator.Say("  links: %s", describeLinks(links))
		}
	}
	return nil
}

type nodeHealth struct {
	name   string
	role   layout.Role
	status nodestatus.Status // zero if it did not answer
}

func (m *Monitor) askNodes(ctx context.Context) []nodeHealth {
	nodes := make([]nodeHealth, len(m.Layout.Chain.Nodes))
	var asking sync.WaitGroup
	for i, p := range m.Layout.Chain.Nodes {
		asking.Go(func() {
			status, _ := nodestatus.Fetch(ctx, p.RPC)
			nodes[i] = nodeHealth{p.Name, p.Role, status}
		})
	}
	asking.Wait()
	return nodes
}

func describeNodes(nodes []nodeHealth, tip int64) string {
	const fewBlocks = 3
	counts := map[string]int{}
	fetched, behind := map[string]int64{}, map[string]int64{}
	var allFetched int64
	for _, h := range nodes {
		s := h.status
		counts[fmt.Sprint(h.role, " ", cmp.Or(string(s.Stage), "down"))]++
		switch {
		case s.Stage == nodestatus.Joining:
			fetched[h.name] = 100 * s.StateBytesFetched / max(1, s.StateBytesTotal)
			allFetched += fetched[h.name]
		case s.Stage != "" && tip-s.Height > fewBlocks:
			behind[h.name] = tip - s.Height
		}
	}
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		kinds = append(kinds, fmt.Sprint(counts[kind], " ", kind))
	}
	line := strings.Join(kinds, ", ")
	if len(fetched) > 0 {
		least := largestFirst(fetched)[len(fetched)-1]
		line += fmt.Sprintf("; %d%% fetched, least %s(%d%%)", allFetched/int64(len(fetched)), least, fetched[least])
	}
	if len(behind) > 0 {
		line += fmt.Sprintf("; %d behind, most %s", len(behind), largestFew(behind))
	}
	return line
}

type linkHealth struct {
	chain     string
	stuck     bool  // its chain did not answer, or has made no block since it last did
	late      bool  // its relayers are meant to fall behind
	uncleared int64 // transfers, both ways
}

// askLinks keeps each counterparty's height for the next time.
func (m *Monitor) askLinks(ctx context.Context, heights []int64, countAll bool) []linkHealth {
	links := make([]linkHealth, len(heights))
	var asking sync.WaitGroup
	for i, link := range m.chains.AllLinks() {
		late := slices.ContainsFunc(m.Layout.Role(layout.Relayer), func(p *layout.Process) bool {
			return p.Group.Behind > 0 && slices.Contains(p.Links, slices.Index(m.chains.Links, link))
		})
		asking.Go(func() {
			height, _ := link.B.Chain.Height(ctx)
			var uncleared int64
			for _, channel := range link.Transfers() {
				uncleared += countUncleared(ctx, link.A.Chain, channel.A, countAll) + countUncleared(ctx, link.B.Chain, channel.B, countAll)
			}
			links[i], heights[i] = linkHealth{link.Counterparty.ID, height <= heights[i], late, uncleared}, height
		})
	}
	asking.Wait()
	return links
}

// countUncleared counts none on a chain that does not answer. Unless it must count all, it stops at one.
func countUncleared(ctx context.Context, chain *ibcclient.Chain, end ibcclient.ChannelEnd, all bool) int64 {
	count := &query.PageRequest{Limit: 1, CountTotal: all}
	if end.IsV2() {
		answer, _ := channelv2.NewQueryClient(chain).PacketCommitments(ctx, &channelv2.QueryPacketCommitmentsRequest{ClientId: end.ID, Pagination: count})
		return max(int64(answer.GetPagination().GetTotal()), int64(len(answer.GetCommitments())))
	}
	answer, _ := channeltypes.NewQueryClient(chain).PacketCommitments(ctx, &channeltypes.QueryPacketCommitmentsRequest{PortId: end.Port, ChannelId: end.ID, Pagination: count})
	return max(int64(answer.GetPagination().GetTotal()), int64(len(answer.GetCommitments())))
}

func describeLinks(links []linkHealth) string {
	var stuck []string
	var total, late int64
	uncleared := map[string]int64{}
	for _, link := range links {
		if link.stuck {
			stuck = append(stuck, link.chain)
		}
		if link.late {
			late += link.uncleared
		} else if total += link.uncleared; link.uncleared > 0 {
			uncleared[link.chain] = link.uncleared
		}
	}
	line := fmt.Sprintf("%d transfers under way", total)
	if total > 0 {
		line += ", most " + largestFew(uncleared)
	}
	if late > 0 {
		line += fmt.Sprintf("; %d more for late relayers", late)
	}
	if len(stuck) > 0 {
		line += "; no new block on " + site.Some(stuck)
	}
	return line
}

func largestFirst(sizes map[string]int64) []string {
	return slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Or(cmp.Compare(sizes[b], sizes[a]), cmp.Compare(a, b)) })
}

func largestFew(sizes map[string]int64) string {
	var few []string
	for _, name := range largestFirst(sizes)[:min(3, len(sizes))] {
		few = append(few, fmt.Sprintf("%s(%d)", name, sizes[name]))
	}
	return strings.Join(few, " ")
}
