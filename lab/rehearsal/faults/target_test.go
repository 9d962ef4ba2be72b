package faults

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A diary is a network that notes what is done to it.
type diary struct {
	home string
	done []string
}

func (d *diary) Start(*layout.Process) error          { d.done = append(d.done, "start"); return nil }
func (d *diary) Kill(*layout.Process)                 { d.done = append(d.done, "kill") }
func (d *diary) Stop(*layout.Process)                 { d.done = append(d.done, "stop") }
func (d *diary) Pause(*layout.Process)                { d.done = append(d.done, "pause") }
func (d *diary) Resume(*layout.Process)               { d.done = append(d.done, "resume") }
func (d *diary) TakeKey(*layout.Process) error        { d.done = append(d.done, "take-key"); return nil }
func (d *diary) Home(*layout.Process) string          { return d.home }
func (d *diary) BehaviourPath(*layout.Process) string { return filepath.Join(d.home, "behaviour") }

type patient struct {
	*target
	*diary
	t *testing.T
}

func newPatient(t *testing.T, role layout.Role) patient {
	t.Helper()
	d := &diary{home: t.TempDir()}
	return patient{newTarget(&layout.Process{Role: role, P2P: "a node has one"}, d), d, t}
}

func (p patient) suffer(index int, do scenario.Verb) {
	f := scenario.Fault{Do: do, Amount: scenario.Amount{Duration: time.Second}}
	require.NoError(p.t, p.hold(index, f, rand.New(rand.NewPCG(1, 1))))
}

func (p patient) write(name, content string) {
	path := filepath.Join(p.disk.data(), name)
	require.NoError(p.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(p.t, os.WriteFile(path, []byte(content), 0o600))
}

func (p patient) read(name string) string {
	content, _ := os.ReadFile(filepath.Join(p.disk.data(), name))
	return string(content)
}

func TestAWholeWipeLeavesOnlyNewCopiesOfWhatAnOperatorBacksUp(t *testing.T) {
	p := newPatient(t, layout.OldNode)
	for _, name := range []string{"../config/node_key.json", "../config/app.toml", "../config/signing_lock.json", "state.db/1.ldb"} {
		p.write(name, "some")
	}
	key := filepath.Join(p.home, "config", "node_key.json")
	original, err := os.Stat(key)
	require.NoError(t, err)
	require.NoError(t, p.launch())
	require.NoError(t, p.hold(0, scenario.Fault{Do: scenario.Wipe, Whole: true}, nil))
	require.NoError(t, p.release(0))

	require.Equal(t, []string{"start", "kill", "take-key", "start"}, p.done)
	require.Equal(t, "some some", p.read("../config/node_key.json")+" "+p.read("../config/app.toml"))
	require.Empty(t, p.read("../config/signing_lock.json")+p.read("state.db/1.ldb"))
	copied, err := os.Stat(key)
	require.NoError(t, err)
	require.False(t, os.SameFile(original, copied))
}

func TestUndoingOneFaultLeavesTheOthersInForce(t *testing.T) {
	p := newPatient(t, layout.OldNode)
	require.NoError(t, p.launch())
	p.suffer(0, scenario.Kill)
	p.suffer(1, scenario.Kill)
	p.suffer(2, scenario.Pause)
	require.NoError(t, p.release(0))
	require.Equal(t, []string{"start", "kill"}, p.done)
	require.NoError(t, p.release(1))
	require.NoError(t, p.release(2))
	require.Equal(t, []string{"start", "kill", "start", "pause", "resume"}, p.done)
}

func TestAFaultOnANodeThatHasNotStartedAppliesFromItsStart(t *testing.T) {
	p := newPatient(t, layout.NewNode)
	p.suffer(0, scenario.Leave)
	p.suffer(1, scenario.Wipe)
	p.suffer(2, scenario.Lie)
	p.suffer(3, scenario.Skew)
	p.suffer(4, scenario.Skew)
	require.NoError(t, p.release(1))
	require.NoError(t, p.launch())
	require.Empty(t, p.done)
	require.NoError(t, p.release(0))
	require.Equal(t, []string{"start"}, p.done)
	require.Equal(t, behaviour.Behaviour{Lie: true, Skew: 2 * time.Second}, behaviour.Watch(p.BehaviourPath(nil)).Current())
}

func TestARollbackRestoresDataAndSignStateHoweverTheyWereHarmed(t *testing.T) {
	p := newPatient(t, layout.OldNode)
	require.NoError(t, p.launch())
	p.write("state.db/1.ldb", "a table")
	p.write(signStateFile, "early")
	require.NoError(t, p.backUp())
	require.Equal(t, []string{"start", "pause", "resume"}, p.done)

	p.write(signStateFile, "late")
	p.suffer(0, scenario.Corrupt)
	require.NotEqual(t, "a table", p.read("state.db/1.ldb"))
	require.Equal(t, "late", p.read(signStateFile))
	p.suffer(1, scenario.Wipe)
	require.Empty(t, p.read("state.db/1.ldb")+p.read(signStateFile))
	p.suffer(2, scenario.Rollback)
	require.Equal(t, "a table", p.read("state.db/1.ldb"))
	require.Equal(t, "early", p.read(signStateFile))
}

func TestOnlyAStockNodeIsExcusedForDyingOfDamageAndOnlyOnce(t *testing.T) {
	for role, excused := range map[layout.Role]bool{layout.HubNode: true, layout.NewNode: false} {
		p := newPatient(t, role)
		require.NoError(t, p.launch())
		p.write("state.db/1.ldb", "a table")
		require.False(t, p.revive())
		p.suffer(0, scenario.Corrupt)
		require.NoError(t, p.release(0))
		require.Equal(t, excused, p.revive())
		require.False(t, p.revive())
	}
}
