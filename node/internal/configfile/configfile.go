// Package configfile changes settings in an operator's TOML file, and leaves the rest of it as it is, comments included.
package configfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/textfile"
)

// Read returns a file's settings under names such as moniker and p2p.seeds.
func Read(path string) (map[string]any, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	settings, err := parse(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return settings, nil
}

// Set replaces the file only by one that has been parsed, and found to differ in just these settings.
func Set(path string, changes map[string]any) error {
	before, err := textfile.Read(path)
	if err != nil {
		return err
	}
	text := string(before)
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		if text, err = set(text, name, changes[name]); err != nil {
			return fmt.Errorf("%s was left as it is, so set %s there by hand: %w", path, name, err)
		}
	}
	if text == string(before) {
		return nil
	}
	return durable.Replace(path, []byte(text))
}

// SaveAsUTF8 saves a file again in the only form that the SDK reads. It does not touch one that has that form, or that does not parse.
func SaveAsUTF8(path string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // a pipe can be read only once
		return nil //nolint:nilerr // the SDK makes the file, or says what is wrong
	}
	saved, _ := os.ReadFile(path) // likewise
	text, err := textfile.Read(path)
	if !errors.Is(err, textfile.ErrNoText) {
		if err != nil || bytes.Equal(text, saved) {
			return nil //nolint:nilerr // likewise
		}
		if _, err = parse(string(text)); err == nil {
			err = durable.Replace(path, text)
		}
	}
	if err != nil {
		return fmt.Errorf("%s must be saved as UTF-8 with no byte-order mark, and was left as it is: %w", path, err)
	}
	return nil
}

// set tries each place that the setting could have, and lets the parser judge: what looks like a key or a table may lie within a string.
func set(text, name string, value any) (string, error) {
	encoded, err := json.Marshal(value) // whose strings, numbers and lists are TOML's too
	if err != nil {
		return "", err
	}
	had, err := parse(text)
	if err != nil {
		return "", err
	}
	change, err := parse(name + " = " + string(encoded))
	if err != nil || reflect.DeepEqual(had[name], change[name]) {
		return text, err
	}
	want := maps.Clone(had)
	want[name] = change[name]

	table, key := "", name
	if dot := strings.LastIndex(name, "."); dot >= 0 {
		table, key = name[:dot], name[dot+1:]
	}
	line := key + " = " + string(encoded) + "\n"
	var drafts []string
	for _, at := range regexp.MustCompile(`(?m)^[^#=\n]*\b`+regexp.QuoteMeta(key)+`["']?[ \t]*= *`).FindAllStringIndex(text, -1) {
		for end := at[1]; end <= len(text); end++ { // the value ends at a comment, or at the end of this line or a later one
			if rest := text[end:]; rest == "" || rest[0] == '\n' || strings.HasPrefix(rest, "\r\n") || strings.HasPrefix(rest, " #") {
				if _, err := parse("value = " + text[at[1]:end]); err == nil {
					drafts = append(drafts, text[:at[1]]+string(encoded)+rest)
					break
				}
			}
		}
	}
	for _, at := range regexp.MustCompile(`(?m)^[ \t]*\[[^\n]*\n`).FindAllStringIndex(text, -1) {
		drafts = append(drafts, text[:at[1]]+line+text[at[1]:])
	}
	for _, draft := range append(drafts, line+text, text+"\n["+table+"]\n"+line, text+"\n"+line) {
		if got, err := parse(draft); err == nil && reflect.DeepEqual(got, want) {
			return draft, nil
		}
	}
	return "", errors.New("it is written in a way that this program cannot edit")
}

func parse(text string) (map[string]any, error) {
	var tables map[string]any
	err := toml.Unmarshal([]byte(text), &tables)
	settings := map[string]any{}
	flatten("", tables, settings)
	return settings, err
}

func flatten(prefix string, table, into map[string]any) {
	for key, value := range table {
		if inner, isTable := value.(map[string]any); isTable {
			flatten(prefix+key+".", inner, into)
		} else {
			into[prefix+key] = value
		}
	}
}
