// Package commas reads the lists that people type, in CometBFT's settings and on the command line.
package commas

import (
	"strings"
	"unicode"
)

// Split parts a list at commas and white space, and leaves out empty items.
func Split(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
}

// List is a flag that may be repeated, or list several items. Cobra's own keeps spaces and empty items, and drops every line but the first.
type List []string

// Set adds to the list.
func (l *List) Set(text string) error {
	*l = append(*l, Split(text)...)
	return nil
}

func (l *List) String() string { return strings.Join(*l, ",") }

// Type is for the help.
func (*List) Type() string { return "strings" }
