package jsonrpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAWholeReplyOnALastingConnectionIsPlain(t *testing.T) {
	const ok = "HTTP/1.1 200 OK\r\nDate: today\r\n"
	for text, want := range map[string]string{
		ok + "Content-Length: 2\r\n\r\n{}":                      "{}",
		ok + "Content-Length: 2\r\nA: b\r\n\r\n{}":              "{}",
		ok + "Content-Length: 3\r\n\r\n{}":                      "",
		ok + "Content-Length: 1\r\n\r\n{}":                      "",
		ok + "Content-Length: 0":                                "",
		ok + "Connection: close\r\nContent-Length: 2\r\n\r\n{}": "",
		ok + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}":        "",
		"HTTP/1.1 100 Continue\r\nContent-Length: 2\r\n\r\n{}":  "",
	} {
		require.Equal(t, want, string(plainBody([]byte(text))), text)
	}
}
