package rpc

import (
	"bytes"
	"fmt"
)

// Two bytes of JSON can decode to a hundred, so a request's values are counted before anything decodes it.
const (
	// mostValues is several times what evidence against a thousand validators has. A call has fewer than valuesOfACall.
	mostValues, valuesOfACall = 1 << 16, 16
	deepest                   = 100

	// headerBytes is what each line of a request's head takes in memory, besides its text.
	headerBytes = 128
)

// checkShape makes no sense of a text, and allocates nothing. batch is the most calls that it may have, or 0.
func checkShape(text []byte, batch int) error {
	most := max(mostValues, valuesOfACall*batch)
	for values, depth := 0, 0; len(text) > 0; text = text[1:] {
		switch text[0] {
		case '"':
			text = fromClosingQuote(text)
		case ',':
			values++
		case '[', '{':
			values, depth = values+1, depth+1
		case ']', '}':
			depth = max(0, depth-1)
		}
		if values > most {
			return fmt.Errorf("the request has more than %d values: send a smaller batch", most)
		} else if depth > deepest {
			return fmt.Errorf("the request is nested more than %d deep", deepest)
		}
	}
	return nil
}

// fromClosingQuote passes over the string with which a text begins. If that has no end, it leaves one byte.
func fromClosingQuote(text []byte) []byte {
	for at := 0; ; {
		next := bytes.IndexByte(text[at+1:], '"')
		if next < 0 {
			return text[len(text)-1:]
		}
		at += 1 + next
		if escapes := at - len(bytes.TrimRight(text[:at], `\`)); escapes%2 == 0 {
			return text[at:]
		}
	}
}

func weighHead(read []byte) int { return len(read) + headerBytes*bytes.Count(read, []byte("\n")) }
