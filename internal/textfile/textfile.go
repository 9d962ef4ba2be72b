// Package textfile reads the files that people type. Editors and shells on Windows begin those with a byte-order mark, or write UTF-16.
package textfile

import (
	"io"
	"iter"
	"os"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns the text as UTF-8, with no mark.
func Decode(file io.Reader) io.Reader {
	return transform.NewReader(file, unicode.BOMOverride(transform.Nop))
}

// Read is [os.ReadFile] through [Decode].
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(Decode(file))
}

var lineEnd, comment = regexp.MustCompile(`\r\n|\r|\n`), regexp.MustCompile(`(^|[\s\p{Zs}])#.*`)

// Lines yields those that say something, by number, with no space around them. A comment begins at a # that begins a word.
func Lines(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for i, line := range lineEnd.Split(text, -1) {
			if line = strings.TrimSpace(comment.ReplaceAllString(line, "")); line != "" && !yield(i+1, line) {
				return
			}
		}
	}
}
