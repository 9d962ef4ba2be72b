package observer

import (
	"bytes"
	"context"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/internal/events"
	"example.org/changeover/lab/rehearsal/internal/testnet"
)

func TestTheRecordHasEveryTrueBlockAndTheLiesToo(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Nodes: 3, Liar: true})
	cfg := Config{Name: "observer", RecordDir: t.TempDir(), Chains: []Chain{{ID: testnet.ChainID, ChangesHands: true, Blocks: true}}}
	for _, n := range network.Nodes {
		cfg.Chains[0].Nodes = append(cfg.Chains[0].Nodes, Node{Name: n.Name, RPC: n.RPC, Status: true, Votes: true})
	}
	stop := testnet.Go(t, func(ctx context.Context) error { return Run(ctx, cfg) })
	for _, n := range network.Nodes {
		heal := network.Wire.Partition(n.Name)
		network.AwaitBlocks(15)
		heal()
	}
	tip := network.Height()
	var seen tally
	testnet.Await(t, "the tip, a lie, a vote and each node's status", func() bool {
		seen = count(t, network, testnet.Entries(t, cfg.RecordDir))
		return seen.trueBlocks[tip] > 0 && seen.lies > 0 && seen.votes > 0 && len(seen.statuses) == len(network.Nodes)
	})
	stop()
	for height := range tip {
		require.Equal(t, 1, seen.trueBlocks[height+1], "block %d", height+1)
	}
	require.Equal(t, 1, seen.sets, "a set is recorded once")
}

type tally struct {
	trueBlocks        map[int64]int
	statuses          map[string]bool
	lies, votes, sets int
}

func count(t *testing.T, network *testnet.Network, entries []record.Entry) tally {
	seen := tally{trueBlocks: map[int64]int{}, statuses: map[string]bool{}}
	isTrue := func(proto *cmtproto.Header) bool {
		header, err := cmttypes.HeaderFromProto(proto)
		require.NoError(t, err)
		return bytes.Equal(header.Hash(), network.Hash(header.Height))
	}
	for _, entry := range entries {
		switch {
		case entry.Block != nil:
			var block cmtproto.Block
			require.NoError(t, block.Unmarshal(entry.Block.Block))
			if isTrue(&block.Header) {
				seen.trueBlocks[block.Header.Height]++
			}
		case entry.Header != nil:
			var signed cmtproto.SignedHeader
			require.NoError(t, signed.Unmarshal(entry.Header.Signed))
			if !isTrue(signed.Header) {
				require.Equal(t, "peer0", entry.Node)
				seen.lies++
			}
		case entry.Status != nil:
			seen.statuses[entry.Node] = true
		case entry.Vote != nil:
			seen.votes++
		case entry.Validators != nil:
			seen.sets++
		}
	}
	return seen
}

func FuzzNodeMessages(f *testing.F) {
	f.Add([]byte(`{"result":{"stage":"ready","data":{"value":{"header":{"height":"7"}}}}}`))
	f.Add([]byte(`{"result":{"data":{"value":{"Vote":{"type":1,"height":"7"}}}}}`))
	writer, err := record.Create(f.TempDir(), "observer")
	require.NoError(f, err)
	defer writer.Close()
	c, err := newChain(Chain{Nodes: []Node{{Name: "node", RPC: "127.0.0.1:1"}}}, writer)
	require.NoError(f, err)
	f.Fuzz(func(_ *testing.T, message []byte) {
		if event, err := events.Parse(message); err == nil {
			_ = c.onEvent(c.nodes[0], event)
		}
		parseStage(bytes.NewReader(message))
	})
}
