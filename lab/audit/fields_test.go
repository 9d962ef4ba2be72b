package audit

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

// A check that fails only on a record that no rehearsal can write has never guarded anything. So every
// entry that a doctoring leaves, and every part of its manifest, must be like one that a real run wrote.

// A shape is the fields that are set in an entry, or in a part of a manifest, and the value of each that names a case.
type shape []string

var cases = []string{"Attempt.Reply", "Tx.Kind", "Mark.Kind", "Unserved.Route", "Status.Stage", "PlannedFault.Do", "Leg.Source"}

func shapeOf(value reflect.Value) (fields shape) {
	for field, held := range value.Fields() {
		name := value.Type().Name() + "." + field.Name
		switch {
		case slices.Contains(cases, name) && (!held.IsZero() || held.Kind() != reflect.String):
			fields = append(fields, fmt.Sprint(name, "=", held))
		case held.IsZero():
		case held.Kind() == reflect.Pointer:
			fields = append(append(fields, name), shapeOf(held.Elem())...)
		default:
			fields = append(fields, name)
		}
	}
	return fields
}

// shapes lists each of a specimen's once.
func (s *specimen) shapes() []shape {
	found := map[string]shape{}
	for _, setting := range shapeOf(reflect.ValueOf(*s.manifest)) { // a scenario may set them in any combination
		found[setting] = shape{setting}
	}
	for _, list := range []any{s.entries, s.manifest.Route, s.manifest.Nodes, s.manifest.Relayers, s.manifest.Faults} {
		for _, item := range reflect.ValueOf(list).Seq2() {
			fields := shapeOf(item)
			found[strings.Join(fields, " ")] = fields
		}
	}
	return slices.Collect(maps.Values(found))
}

var realShapes = sync.OnceValue(func() (shapes []shape) {
	for _, read := range specimens {
		shapes = append(shapes, must(read()).shapes()...)
	}
	return shapes
})

// unreal lists the shapes of a specimen that have a field, or a mix of fields, that no real record has.
func (s *specimen) unreal() []shape {
	return slices.DeleteFunc(s.shapes(), func(doctored shape) bool {
		return slices.ContainsFunc(realShapes(), func(written shape) bool {
			return !slices.ContainsFunc(doctored, func(field string) bool { return !slices.Contains(written, field) })
		})
	})
}

func TestADoctoringThatNoRehearsalCouldWriteIsNoticed(t *testing.T) {
	for name, e := range map[string]record.Entry{
		"a case that nothing writes":      {Mark: &record.Mark{Kind: "operator_step"}},
		"fields that never come together": {Attempt: &record.Attempt{Reply: record.Accepted, Code: 32, Sent: time.Now()}},
	} {
		s := newSpecimen(t)
		require.Empty(t, s.unreal())
		s.add(e)
		require.Len(t, s.unreal(), 1, name)
	}
}

// unseen is what no specimen need have, with what makes a rehearsal write it. None of it can fail a check.
var unseen = map[string]string{
	"Entry.Loss":        "a run on several machines that loses one",
	"Loss.Host":         "the same",
	"Loss.Processes":    "the same",
	"Loss.Ended":        "the same, and finds it again",
	"Entry.Overload":    "a scenario with load.overload, whose record has tens of megabytes",
	"Overload.From":     "the same",
	"Overload.To":       "the same",
	"Overload.Capacity": "the same",
	"Overload.Rate":     "the same",
	"Overload.Offered":  "the same",
	"Overload.Unsent":   "the same",
	"Overload.Refusals": "the same",
	"Followed.Error":    "a watcher that wakes while no node answers",
	"Saved.Queued":      "a node that holds thousands of requests at once",
	"Attempt.Reply=3":   "a payment that is refused when it is sent again",
}

// fieldsOf names every field of a type of the record, and of those that it holds.
func fieldsOf(t reflect.Type) (names []string) {
	if t.Kind() == reflect.Pointer {
		return fieldsOf(t.Elem())
	}
	if t.Kind() != reflect.Struct || t.PkgPath() != reflect.TypeFor[record.Entry]().PkgPath() {
		return nil
	}
	for field := range t.Fields() {
		names = append(append(names, t.Name()+"."+field.Name), fieldsOf(field.Type)...)
	}
	return names
}

func TestEveryFieldOfAnEntryIsWrittenByARealRehearsal(t *testing.T) {
	written := map[string]bool{}
	for _, field := range slices.Concat(realShapes()...) {
		name, _, _ := strings.Cut(field, "=")
		written[name], written[field] = true, true
	}
	wanted := fieldsOf(reflect.TypeFor[record.Entry]())
	for reply := range record.RefusedFinal + 1 {
		wanted = append(wanted, fmt.Sprint("Attempt.Reply=", reply))
	}
	wanted = slices.DeleteFunc(wanted, func(name string) bool { return written[name] || unseen[name] != "" })
	require.Empty(t, wanted)
}
