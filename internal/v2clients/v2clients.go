// Package v2clients lists a chain's clients that carry IBC v2 packets.
//
// ibc-go has no query for them. Its list of all clients reads every header that any of them holds, and fails on one
// of a type that the chain has retired. But a client is given a send sequence as it names its counterparty, and
// those keys lie together in the store.
package v2clients

import (
	"strings"

	hostv2 "github.com/cosmos/ibc-go/v10/modules/core/24-host/v2"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	"google.golang.org/protobuf/encoding/protowire"
)

// Query returns the path and the data of the ABCI query whose answer [Parse] reads.
func Query() (path string, data []byte) {
	return "/store/" + exported.StoreKey + "/subspace", hostv2.NextSequenceSendKey("")
}

// Parse returns the clients' ids. The answer is a list of keys with their values, of a type that the SDK does not export.
func Parse(answer []byte) (ids []string, err error) {
	_, prefix := Query()
	for len(answer) > 0 {
		var pair, key []byte
		if pair, answer, err = firstField(answer); err != nil {
			return nil, err
		}
		if key, _, err = firstField(pair); err != nil {
			return nil, err
		}
		// Channels have their send sequences here too, under "ports/".
		if id, ok := strings.CutPrefix(string(key), string(prefix)); ok && !strings.Contains(id, "/") {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

func firstField(message []byte) (content, rest []byte, err error) {
	_, _, tag := protowire.ConsumeTag(message)
	if tag < 0 {
		return nil, nil, protowire.ParseError(tag)
	}
	content, length := protowire.ConsumeBytes(message[tag:])
	if length < 0 {
		return nil, nil, protowire.ParseError(length)
	}
	return content, message[tag+length:], nil
}
