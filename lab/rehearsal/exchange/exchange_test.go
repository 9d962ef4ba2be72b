package exchange

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
)

type fixture struct {
	*testing.T
	board    *Board
	failures chan string
}

func open(t *testing.T) fixture {
	f := fixture{T: t, failures: make(chan string, 10)}
	var err error
	f.board, err = Open(BoardConfig{
		Listen: testport.Reserve(t), Terms: "terms", Hosts: []string{"a", "b"}, Dir: withRecord(t), Folders: []string{"record"},
		Failed: func(host, why string) { f.failures <- host + ": " + why }, Lost: func(string, time.Time) {}, Found: func(string) {},
	})
	require.NoError(t, err)
	t.Cleanup(f.board.Close)
	return f
}

func withRecord(t *testing.T) string {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "record"), 0o700))
	return dir
}

func (f fixture) join(host, terms string) (*Member, <-chan error) {
	orphaned := make(chan error, 1)
	m := Join(MemberConfig{
		Board: f.board.Listen, Host: host, Terms: terms, Interval: 10 * time.Millisecond, Dir: withRecord(f.T), Patterns: []string{"record/*.rec"},
		Note: func() []byte { return nil }, Orphaned: func(err error) { orphaned <- err },
	})
	f.Cleanup(m.Close)
	return m, orphaned
}

func TestTheFirstValueStatedStands(t *testing.T) {
	f := open(t)
	a, _ := f.join("a", "terms")
	b, _ := f.join("b", "terms")
	require.NoError(t, b.State(t.Context(), "sighting/1", 0))
	require.NoError(t, a.State(t.Context(), "sighting/1", 7))
	got := -1
	require.NoError(t, a.Await(t.Context(), "sighting/1", &got))
	require.Zero(t, got)
}

func TestAStageIsReachedOnlyAfterAllThatWasRecordedBeforeIt(t *testing.T) {
	f := open(t)
	b, _ := f.join("b", "terms")
	content := bytes.Repeat([]byte("entry"), maxPulseBytes/2) // several pulses' worth
	require.NoError(t, os.WriteFile(filepath.Join(b.Dir, "record", "x.rec"), content, 0o600))
	b.Reach("done")
	require.Eventually(t, func() bool { return len(f.board.Missing("done")) == 1 }, time.Minute, time.Millisecond)
	copied, err := os.ReadFile(filepath.Join(f.board.Dir, "record", "x.rec"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, copied))
	require.Equal(t, []string{"a"}, f.board.Dismiss(f.board.Hosts))
	require.Empty(t, f.board.Missing("done"))
}

func TestAMemberThatComesAfterTheRollIsTurnedAway(t *testing.T) {
	f := open(t)
	require.Equal(t, []string{"a", "b"}, f.board.Dismiss(f.board.Hosts))
	_, orphaned := f.join("b", "terms")
	require.ErrorContains(t, <-orphaned, ErrDismissed.Error())
	require.False(t, f.board.Unbroken("b"))
}

func TestAMemberOnOtherTermsEndsTheRunAtBothEnds(t *testing.T) {
	f := open(t)
	_, orphaned := f.join("b", "others")
	require.ErrorContains(t, <-orphaned, "not the first machine's")
	require.Contains(t, <-f.failures, "b: its scenario")
}

func TestAMemberGivesUpOnABoardThatHasGone(t *testing.T) {
	f := open(t)
	b, orphaned := f.join("b", "terms")
	for _, stage := range []string{"heard", "and answered"} {
		b.Reach(stage)
		require.Eventually(t, func() bool { return len(f.board.Missing(stage)) == 1 }, time.Minute, time.Millisecond)
	}
	f.board.Close()
	require.ErrorContains(t, <-orphaned, "no word from the first machine")
}

func TestNoChunkLandsOutsideItsFolders(t *testing.T) {
	f := open(t)
	for _, c := range []chunk{{Folder: ".", Name: "x"}, {Folder: "record", Name: "../x"}, {Folder: "record", Name: ".."}, {Folder: "..", Name: "x"}} {
		require.Error(t, f.board.keep(c))
	}
}
