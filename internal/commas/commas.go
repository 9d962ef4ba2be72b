// Package commas reads the lists in CometBFT's settings.
package commas

import "strings"

// Split parts a list at commas and spaces, and leaves out empty items.
func Split(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' })
}
