package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// table is a TOML table that remembers which keys were asked for, so that
// whatever is left over can be reported as unknown.
type table struct {
	path     string // "chain." or "faults[2]."; empty at the top
	values   map[string]any
	known    []string
	children []*table
	problems []error
}

func newTable(values map[string]any) *table { return &table{values: values} }

// get converts the value of a key, or gives the default if the key is absent.
// A bad value is noted for finish, and reading goes on.
func get[T any](t *table, key string, fallback T, convert func(any) (T, error)) T {
	t.known = append(t.known, key)
	raw, ok := t.values[key]
	if !ok {
		return fallback
	}
	value, err := convert(raw)
	if err != nil {
		t.refuse(key, err)
		return fallback
	}
	return value
}

func (t *table) has(key string) bool {
	_, ok := t.values[key]
	return ok
}

func (t *table) refuse(key string, err error) {
	t.problems = append(t.problems, fmt.Errorf("%s%s: %w", t.path, key, err))
}

func (t *table) table(key string) *table {
	return t.adopt(key, get(t, key, nil, asTable))
}

func (t *table) tables(key string) []*table {
	var tables []*table
	for i, values := range get(t, key, nil, listOf(asTable)) {
		tables = append(tables, t.adopt(fmt.Sprintf("%s[%d]", key, i+1), values))
	}
	return tables
}

func (t *table) adopt(name string, values map[string]any) *table {
	child := &table{path: t.path + name + ".", values: values}
	t.children = append(t.children, child)
	return child
}

// finish returns every problem in the table and below it.
func (t *table) finish() error {
	problems := t.problems
	for _, key := range slices.Sorted(maps.Keys(t.values)) {
		if !slices.Contains(t.known, key) {
			problems = append(problems, fmt.Errorf("unknown key %s%s: %s", t.path, key, suggest(key, t.known)))
		}
	}
	for _, child := range t.children {
		problems = append(problems, child.finish())
	}
	return errors.Join(problems...)
}

// suggest names the choice that word is a likely slip for, or else all of them.
func suggest[S ~string](word string, choices []S) string {
	const slip = 2 // edits
	var names []string
	for _, choice := range choices {
		names = append(names, string(choice))
	}
	nearest := slices.MinFunc(names, func(a, b string) int { return editDistance(word, a) - editDistance(word, b) })
	if distance := editDistance(word, nearest); distance <= slip && distance < len(word) {
		return fmt.Sprintf("did you mean %q?", nearest)
	}
	return "the choices are " + strings.Join(names, ", ")
}

func editDistance(a, b string) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0] = i + 1
		for j := range len(b) {
			if a[i] != b[j] {
				diagonal++
			}
			diagonal, row[j+1] = row[j+1], min(diagonal, row[j]+1, row[j+1]+1)
		}
	}
	return row[len(b)]
}
