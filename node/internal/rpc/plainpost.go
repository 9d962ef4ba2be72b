package rpc

import (
	"bytes"
	"strconv"
)

// plainPost returns the body, if a text is exactly one POST to the root, on a connection that is to stay open, and
// asks nothing else of HTTP. It returns nil at any doubt, so it never reads a request otherwise than net/http would.
func plainPost(text []byte) (body []byte) {
	rest, ok := bytes.CutPrefix(text, []byte("POST / HTTP/1.1\r\n"))
	var length []byte
	hosts, lengths := 0, 0
	for ok && !bytes.HasPrefix(rest, []byte("\r\n")) {
		var name, value []byte
		name, value, rest, ok = cutHeader(rest)
		switch {
		case is(name, "host"):
			hosts, ok = hosts+1, ok && hasOnly(value, "-.:[]_")
		case is(name, "content-length"):
			lengths, length = lengths+1, value
		case is(name, "connection"):
			ok = ok && is(value, "keep-alive")
		case is(name, "transfer-encoding"), is(name, "trailer"), is(name, "expect"), is(name, "upgrade"), is(name, "origin"):
			return nil
		}
	}
	if !ok || hosts != 1 || lengths != 1 || !bytes.Equal(length, strconv.AppendInt(make([]byte, 0, 20), int64(len(rest)-2), 10)) {
		return nil
	}
	return rest[2:]
}

func cutHeader(text []byte) (name, value, rest []byte, ok bool) {
	line, rest, ended := bytes.Cut(text, []byte("\r\n"))
	name, value, ok = bytes.Cut(line, []byte(": "))
	for _, c := range value {
		ok = ok && ' ' <= c && c <= '~'
	}
	return name, value, rest, ok && ended && len(name) > 0 && hasOnly(name, "-")
}

func is(text []byte, word string) bool {
	return len(text) == len(word) && bytes.EqualFold(text, []byte(word))
}

// hasOnly is true of letters, digits and some signs.
func hasOnly(text []byte, signs string) bool {
	for _, c := range text {
		if (c|' ')-'a' > 'z'-'a' && c-'0' > 9 && bytes.IndexByte([]byte(signs), c) < 0 {
			return false
		}
	}
	return true
}
