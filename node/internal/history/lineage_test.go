package history

import (
	"os"
	"testing"

	"github.com/cometbft/cometbft/libs/log"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/datadir"
)

func from(chainID string, height int64) lineage {
	return lineage{chainID: chainID, initialHeight: height}
}

func TestAFolderStaysWithTheGenesisThatFirstClaimedIt(t *testing.T) {
	dir, lowest := t.TempDir(), &cmttypes.Header{ChainID: "a", Height: 50, LastBlockID: cmttypes.BlockID{Hash: []byte{1}}}
	for _, step := range []struct {
		lineage
		own bool
	}{{from("b", 1), false}, {from("a", 51), false}, {from("a", 50), false}, {from("a", 1), true}, {from("a", 20), false}, {from("a", 1), true}} {
		own, err := step.claim(dir, lowest)
		require.NoError(t, err)
		require.Equal(t, step.own, own, step)
	}
}

func TestTheTrueGenesisFileKeepsAJoinersBlocksUnlessTheNodeHasBegunAgain(t *testing.T) {
	lowest := &cmttypes.Header{ChainID: "a", Height: 50, LastBlockID: cmttypes.BlockID{Hash: []byte{1}}}
	for reached, kept := range map[int64]bool{90: true, 0: false} {
		dir := t.TempDir()
		for i, chain := range []lineage{{"a", 1, true, 80}, {"a", 1, true, 85}, {"a", 20, false, reached}, {"a", 20, false, 100}} {
			own, err := chain.claim(dir, lowest)
			require.NoError(t, err)
			require.Equal(t, chain.guessed || kept, own, "start %d", i)
		}
	}
}

func TestAGuessOverturnsNothingThatTheTrueGenesisFileHasShown(t *testing.T) {
	for _, lowest := range []*cmttypes.Header{{ChainID: "a", Height: 50, LastBlockID: cmttypes.BlockID{Hash: []byte{1}}}, {ChainID: "a", Height: 20}} {
		dir := t.TempDir()
		for _, first := range []int64{20, 30, 20, 60} {
			for _, chain := range []lineage{from("a", first), {"a", 1, true, 80}} {
				own, err := chain.claim(dir, lowest)
				require.NoError(t, err)
				require.Equal(t, first == 20, own, "%v, after a genesis at %d", chain, first)
			}
		}
	}
}

func TestAFormerChainsBlocksAreNotDeletedAsReplayed(t *testing.T) {
	data := datadir.New(t.TempDir(), nil)
	require.NoError(t, os.MkdirAll(data.Path(datadir.History, "50", datadir.Blocks), 0o700))
	shelf := &Shelf{data: data, keep: Retention{Blocks: All}, log: log.NewNopLogger(), folders: []*folder{{name: "50", height: 50, foreign: true}}}
	shelf.Prune(Span{20, 100}, 20, func(int64) bool { return true })
	require.True(t, data.Has(datadir.History, "50", datadir.Blocks))
}
