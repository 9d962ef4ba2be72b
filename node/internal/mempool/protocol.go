package mempool

import (
	"bytes"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/node/internal/mempool/typed"
)

// The numbers of a body's messages, and of a message's type.
const messagesField, urlField = 1, 1

var protocolURLs = []string{"/ibc.core.", "/cosmos.gov.", "/cosmos.evidence.", "/changeover.", "/interchain_security."}

// IsProtocol is true of a message that keeps the chain or its links running: relaying, governance and evidence.
// A transaction that has only those has room of its own in a backend.
func IsProtocol(messageURL string) bool {
	return slices.ContainsFunc(protocolURLs, func(prefix string) bool { return strings.HasPrefix(messageURL, prefix) })
}

// MayBeProtocol is false of a transaction that has no such message. It decodes nothing.
func MayBeProtocol(tx []byte) bool {
	return slices.ContainsFunc(protocolURLs, func(url string) bool { return bytes.Contains(tx, []byte(url)) })
}

// IsAllProtocol is true of a transaction that has such messages, and no other.
func IsAllProtocol(tx []byte) bool { return hasOnly(tx, IsProtocol) }

// hasOnly is true of a transaction that has messages of some types, and no other. It decodes nothing.
func hasOnly(tx []byte, isOfType func(messageURL string) bool) bool {
	text, _ := protowire.ConsumeBytes(lastField(tx, bodyField))
	body, count := typed.Fields(text), 0
	for message := body.Bytes(messagesField); message != nil; message = body.Bytes(messagesField) {
		url, _ := protowire.ConsumeString(lastField(message, urlField))
		if count++; !isOfType(url) {
			return false
		}
	}
	return count > 0 && lastField(body, messagesField) == nil
}
