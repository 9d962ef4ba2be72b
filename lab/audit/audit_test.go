package audit

import (
	"fmt"
	"go/build"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

// A doctoring is one way to falsify the specimen, and what the audit must then say.
type doctoring struct {
	name   string
	check  string   // must fail,
	saying string   // with this in its evidence,
	also   []string // and no other check but these may
	doctor func(*specimen)
}

// anything is for a doctoring so sweeping that it leaves little else true.
var anything = []string{"*"}

func doctorings() []doctoring {
	return slices.Concat(finalityDoctorings, clientDoctorings, packetDoctorings, waitDoctorings, impliedDoctorings, openDoctorings, rehearsalDoctorings)
}

func TestATrueRecordPasses(t *testing.T) {
	s := newSpecimen(t)
	verdict := s.audit()
	require.Empty(t, verdict.Violations())
	require.Greater(t, verdict.Replayed, s.handoff().Height)
	require.Equal(t, "switched", s.truth.Outcome())
	require.Empty(t, Outstanding(s.truth))
}

func TestTheOrderOfEntriesDoesNotMatter(t *testing.T) {
	s := newSpecimen(t)
	slices.Reverse(s.entries)
	require.Empty(t, s.audit().Violations())
}

// Otherwise a test could pass on the flaws of the forger's tools.
func TestAForgedBlockWithNothingWrongPasses(t *testing.T) {
	s := newSpecimen(t)
	for _, chain := range s.truth.Chains {
		s.extend(chain, forgery{})
	}
	require.Empty(t, s.audit().Violations())
}

func TestADoctoredRecordFails(t *testing.T) { requireEachToFail(t, original, doctorings()) }

func requireEachToFail(t *testing.T, read func() (*specimen, error), doctorings []doctoring) {
	for _, d := range doctorings {
		t.Run(d.check+" "+d.name, func(t *testing.T) {
			t.Parallel()
			s := copyOf(t, read)
			d.doctor(s)
			require.Empty(t, s.unreal(), "no rehearsal has written the like")
			violations := s.audit().Violations()
			require.True(t, slices.ContainsFunc(violations, func(v Violation) bool {
				return v.Check == d.check && strings.Contains(v.Evidence, d.saying)
			}), "%v", violations)
			for _, v := range violations {
				if v.Check != d.check && !slices.Equal(d.also, anything) {
					require.Contains(t, d.also, v.Check, fmt.Sprint(violations))
				}
			}
		})
	}
}

func TestEveryCheckIsShownToFail(t *testing.T) {
	for _, group := range groups() {
		for _, check := range group.Checks {
			require.True(t, slices.ContainsFunc(slices.Concat(doctorings(), routeDoctorings, rescueDoctorings, contractDoctorings, followingDoctorings, sampleDoctorings), func(d doctoring) bool { return d.check == check.ID }), check.ID)
		}
	}
}

func TestAnEmptyRecordFails(t *testing.T) {
	s := newSpecimen(t)
	s.entries = nil
	require.False(t, s.audit().Passed())
}

func TestTheAuditSharesNoCodeWithWhatItChecks(t *testing.T) {
	for _, dir := range []string{".", "history", "record", "verify"} {
		pkg, err := build.ImportDir(dir, 0)
		require.NoError(t, err)
		for _, path := range pkg.Imports {
			require.False(t, strings.HasPrefix(path, "example.org/changeover/") && !strings.HasPrefix(path, "example.org/changeover/lab/audit/"), "%s imports %s", dir, path)
		}
	}
}

// The manifest has no checksum, and a record is outside input. Audit runs its checks in goroutines, where
// a panic ends the program, so these are called directly.
func TestADamagedManifestCausesNoPanic(t *testing.T) {
	for name, damage := range map[string]func(*record.Manifest){
		"none, as a control": func(*record.Manifest) {},
		"no block time":      func(m *record.Manifest) { m.BlockTime = 0 },
		"no link to the hub": func(m *record.Manifest) { m.Daemon, m.Linked = &record.Daemon{NoHubLink: true}, nil },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpecimen(t)
			damage(s.manifest)
			run, err := s.build()
			if err != nil {
				return // to refuse it is right
			}
			for _, group := range groups() {
				for _, check := range group.Checks {
					a := newAuditor(run, nil)
					a.check, a.verdict = &check, &Verdict{}
					require.NotPanics(t, func() { check.run(a) }, check.ID)
				}
			}
		})
	}
}
