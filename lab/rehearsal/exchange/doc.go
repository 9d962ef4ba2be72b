// Package exchange is how the machines of a rehearsal share what they know.
//
// It carries two things, and both are data. A fact is a value under a key, such
// as a genesis file or the header that was trusted when the plan passed; the
// first to be stated stands, and any machine may wait for it. A pulse is what a
// machine tells the first one every second or so: that it is alive, how far it
// has come, and what its part of the record has grown by. What to do about a
// fact each machine works out from its own copy of the scenario.
//
// The first machine keeps the [Board]. Every machine, that one included, is a [Member].
// Nothing is authenticated: like the rehearsal's keys, it is for a private network.
package exchange

import (
	"bytes"
	"encoding/gob"
	"net/http"
)

// pulse is all that a member has to say. It repeats itself, so one may be lost.
type pulse struct {
	Host    string
	Terms   string
	Life    int64 // differs each time that the machine's command is started
	Reached []string
	Note    []byte
	Failure string
	Chunks  []chunk
	Behind  bool // it has more chunks than one pulse takes; Reached and Note are then left out
}

// chunk is part of a file that only ever grows.
type chunk struct {
	Folder, Name string
	Offset       int64
	Data         []byte
}

func encode(value any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(value)
	return buffer.Bytes(), err
}

func decode(data []byte, into any) error { return gob.NewDecoder(bytes.NewReader(data)).Decode(into) }

// http2 lets a member wait for any number of facts on one connection.
func http2() *http.Protocols {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &protocols
}

var http2Config = &http.HTTP2Config{MaxConcurrentStreams: 10_000, MaxReceiveBufferPerConnection: 4<<20 - 1, MaxReceiveBufferPerStream: 4<<20 - 1}
