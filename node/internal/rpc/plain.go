package rpc

import (
	"bytes"
	"encoding/json"
	"strconv"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// plain is the rest of a JSON text. It reads only what clients usually send: objects of whole numbers, of true, false and null, and
// of ASCII strings with no escape. That takes a tenth of encoding/json's time. Its methods fail at anything else, which is then left to that.
type plain []byte

// take passes over a sign, if that comes next.
func (p *plain) take(sign byte) bool {
	if p.ended() || (*p)[0] != sign {
		return false
	}
	*p = (*p)[1:]
	return true
}

// ended passes over white space.
func (p *plain) ended() bool {
	for len(*p) > 0 && ((*p)[0] == ' ' || (*p)[0] == '\n' || (*p)[0] == '\r' || (*p)[0] == '\t') {
		*p = (*p)[1:]
	}
	return len(*p) == 0
}

// scalar returns a string with its quotes, or nil if it fails.
func (p *plain) scalar() (text []byte) {
	if p.ended() {
		return nil
	}
	length := scalarLength(*p)
	if length == 0 {
		return nil
	}
	text, *p = (*p)[:length], (*p)[length:]
	return text
}

func scalarLength(text []byte) int {
	const mostDigits = 15 // CometBFT reads an ID as a float
	switch first := text[0]; {
	case first == '"':
		end := 1 + bytes.IndexByte(text[1:], '"')
		for _, c := range text[:end] {
			if c-' ' > '~'-' ' || c == '\\' {
				return 0
			}
		}
		return end + min(end, 1)
	case '1' <= first && first <= '9':
		return min(mostDigits, len(text)-len(bytes.TrimLeft(text, "0123456789")))
	}
	for _, word := range []string{"0", "true", "false", "null"} {
		if bytes.HasPrefix(text, []byte(word)) {
			return len(word)
		}
	}
	return 0
}

// object calls member after each name, to read its value.
func (p *plain) object(member func(name []byte) bool) bool {
	return p.list('{', '}', func() bool {
		name, isString := unquoted(p.scalar())
		return isString && p.take(':') && member(name)
	})
}

func (p *plain) list(opening, closing byte, item func() bool) bool {
	if !p.take(opening) {
		return false
	}
	for first := true; !p.take(closing); first = false {
		if !first && !p.take(',') || !item() {
			return false
		}
	}
	return true
}

func unquoted(scalar []byte) (text []byte, isString bool) {
	if len(scalar) == 0 || scalar[0] != '"' {
		return nil, false
	}
	return scalar[1 : len(scalar)-1], true
}

func (p *plain) call() (call rpctypes.RPCRequest, ok bool) {
	ok = p.object(func(name []byte) bool {
		if string(name) == "params" && !p.ended() {
			from := *p
			whole := p.object(func([]byte) bool { return p.scalar() != nil })
			length := len(from) - len(*p)
			call.Params = []byte(from[:length:length])
			return whole
		}
		value := p.scalar()
		switch text, isString := unquoted(value); {
		case string(name) == "id" && !isString:
			id, err := strconv.Atoi(string(value))
			call.ID = rpctypes.JSONRPCIntID(id)
			return err == nil
		case string(name) == "id":
			call.ID = rpctypes.JSONRPCStringID(text)
		case string(name) == "method" && isString:
			call.Method = string(text)
		case string(name) == "jsonrpc" && string(text) == "2.0":
			call.JSONRPC = "2.0"
		default:
			return false
		}
		return true
	})
	return call, ok && call.ID != nil
}

// plainCalls returns nil unless all of a request is plain.
func plainCalls(body plain) (calls []rpctypes.RPCRequest) {
	one := func() bool {
		call, ok := body.call()
		calls = append(calls, call)
		return ok
	}
	if batch := !body.ended() && body[0] == '['; (batch && body.list('[', ']', one) || !batch && one()) && body.ended() {
		return calls
	}
	return nil
}

// PlainMembers returns nil unless a text is one plain object.
func PlainMembers(object []byte) map[string]json.RawMessage {
	text, members := plain(object), map[string]json.RawMessage{}
	if text.object(func(name []byte) bool {
		value := text.scalar()
		members[string(name)] = value
		return value != nil
	}) && text.ended() {
		return members
	}
	return nil
}
