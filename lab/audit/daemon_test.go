package audit

import (
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

// editInherited changes what the manifest says that the real chain had.
func (s *specimen) editInherited(name string, edit func(*record.Inherited)) {
	daemon := *s.manifest.Daemon
	daemon.Inherited, s.manifest.Daemon = slices.Clone(daemon.Inherited), &daemon
	edit(&daemon.Inherited[slices.IndexFunc(daemon.Inherited, func(e record.Inherited) bool { return e.Name == name })])
}

// mint has a module say, at L, that it has minted some coins and burned others.
func (s *specimen) mint(module, minted, burned string) {
	minter := must(bech32.ConvertAndEncode("any", authtypes.NewModuleAddress(module)))
	s.editResults(s.main(), s.handoff().Height, func(results *abci.ResponseFinalizeBlock) {
		results.Events = append(results.Events, event("coinbase", "minter", minter, "amount", minted+s.main().Denom), event("burn", "amount", burned+s.main().Denom))
	})
}

func TestATrueRecordOfAForkPasses(t *testing.T) {
	s := copyOf(t, forked)
	verdict := s.audit()
	require.Empty(t, verdict.Violations())
	require.Empty(t, verdict.Unchecked())
	require.Equal(t, s.manifest.Daemon.ForkHeight+2, s.main().Blocks[0].Height)
	require.Greater(t, verdict.Replayed, s.handoff().Height-s.main().First)
}

func TestADoctoredRecordOfAForkFails(t *testing.T) {
	otherValue := func(e *record.Inherited) { e.Value = []byte("1") }
	requireEachToFail(t, forked, []doctoring{
		{"a real channel that changed", "2.2", "when the chain was forked", nil, func(s *specimen) { s.editInherited("channel-0", otherValue) }},
		{"a real escrow that changed", "3.7", "when the chain was forked", nil, func(s *specimen) { s.editInherited("escrow of channel-0", otherValue) }},
		{"a real connection that nobody proved", "2.2", "lacks a proof", nil, func(s *specimen) {
			s.editInherited("connection-0", func(e *record.Inherited) { e.Key = []byte("unasked") })
		}},
		{"events that the supply does not bear out", "3.7", "inflation and burning leave", nil, func(s *specimen) { s.mint("its own", "2", "1") }},
		{"no first block", "1.4", "a first block", anything, func(s *specimen) { s.manifest.Chain.FirstHeight-- }},
	})
}

func TestATeamsChainThatMintsAsTheSDKDoesIsHeldToItsInflation(t *testing.T) {
	s := newSpecimen(t)
	s.manifest.Daemon = &record.Daemon{}
	s.mint("mint", "1000000000000", "1000000000000")
	require.Contains(t, s.audit().Violations()[0].Evidence, "where its inflation allows")
}

func TestMintingByUnknownRulesIsReportedAsUnchecked(t *testing.T) {
	s := copyOf(t, forked)
	s.mint("its own", "5", "5")
	verdict := s.audit()
	require.Empty(t, verdict.Violations())
	require.Len(t, verdict.Unchecked(), 1)
	require.Contains(t, verdict.Unchecked()[0], "3.7: The chain mints")
}

func TestAnAuditWithoutTheDaemonKeepsWhatTheReplayFound(t *testing.T) {
	s := copyOf(t, forked)
	s.misplay = func(_ int64, results *abci.ResponseFinalizeBlock) { results.AppHash = otherHash }
	first := s.audit()
	require.False(t, first.Passed())
	require.Equal(t, first.Violations(), Audit(s.truth, &Replay{Genesis: s.genesis, Earlier: new(first.Findings())}).Violations())
	require.False(t, Audit(s.truth, &Replay{Genesis: s.genesis}).Passed(), "with neither a replay nor its findings")
}
