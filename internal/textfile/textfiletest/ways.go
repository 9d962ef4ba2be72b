// Package textfiletest saves a text as editors and shells do.
package textfiletest

import (
	"strings"

	"golang.org/x/text/encoding/unicode"
)

// Ways gives the text as it is, and in the ordinary ways of saving it, by name.
func Ways(text string) map[string]string {
	windows := strings.ReplaceAll(text, "\n", "\r\n")
	utf16 := func(order unicode.Endianness) string {
		saved, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(windows) // it can hold any text
		return saved
	}
	return map[string]string{
		"plain":            text,
		"CRLF":             windows,
		"marked":           "\ufeff" + text,
		"UTF-16LE":         utf16(unicode.LittleEndian),
		"UTF-16BE":         utf16(unicode.BigEndian),
		"no last line end": strings.TrimRight(text, "\n"),
		"spaced":           "\n" + strings.ReplaceAll(text, "\n", " \t\n\n"),
	}
}
