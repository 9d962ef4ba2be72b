// Package textfile reads the files that people type. Editors and shells on Windows begin those with a byte-order mark, or write UTF-16.
package textfile

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns the text as UTF-8, with no mark.
func Decode(file io.Reader) io.Reader {
	return transform.NewReader(file, unicode.BOMOverride(transform.Nop))
}

// ErrNoText means that a file's bytes are not in the encoding that its mark names.
var ErrNoText = errors.New("it has bytes that are no text")

// Read is [os.ReadFile] through [Decode]. It refuses a file that would lose bytes if that text were written back.
func Read(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(Decode(bytes.NewReader(saved)))
	if !bytes.Equal(text, saved) && !utf8.Valid(saved) && bytes.ContainsRune(text, utf8.RuneError) { // which stands for what could not be decoded
		return nil, &fs.PathError{Op: "read", Path: path, Err: ErrNoText}
	}
	return text, err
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
