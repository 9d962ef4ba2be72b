package admit_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/admit"
)

func TestANameShowsOnlySchemeHostAndPort(t *testing.T) {
	for address, name := range map[string]string{
		"127.0.0.1:26657":                     "127.0.0.1:26657",
		"tcp://127.0.0.1:26657":               "tcp://127.0.0.1:26657",
		"user:secret@127.0.0.1:26657/secret":  "127.0.0.1:26657",
		"https://user:secret@rpc.example/key": "https://rpc.example",
		"https://rpc.example:443?key=secret":  "https://rpc.example:443",
		"unix:///run/node.sock":               "unix:///run/node.sock",
		"https://user:secret@rpc.example:x":   "a malformed address",
		"ftp://secret@rpc.example":            "a malformed address",
	} {
		require.Equal(t, name, admit.Name(address))
	}
}

func TestAServerGetsTheWholeAddressAndNoErrorShowsIt(t *testing.T) {
	asked := make(chan *http.Request, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r
		http.Error(w, "no", http.StatusForbidden)
	}))
	client, err := admit.Dial("http://user:secret1@" + server.Listener.Addr().String() + "/v1/secret2?key=secret3")
	require.NoError(t, err)
	_, refused := client.Status(t.Context())
	request := <-asked
	_, password, _ := request.BasicAuth()
	require.Equal(t, "secret1", password)
	require.Equal(t, "/v1/secret2?key=secret3", request.RequestURI)

	server.Close()
	_, unreachable := client.Status(t.Context())
	_, malformed := admit.Dial("http://user:secret1@127.0.0.1:port/secret2")
	for _, err := range []error{refused, unreachable, malformed} {
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestNoPartOfAListOfAddressesIsLost(t *testing.T) {
	for text, want := range map[string]admit.Addresses{
		"a:1,b:2,":                   {"a:1", "b:2"},
		"https://a/rpc\nhttps://b\n": {"https://a/rpc", "https://b"},
		"https://a/rpc,b.example:2":  {"https://a/rpc", "b.example:2"},
		"https://a/rpc, b.example":   {"https://a/rpc", "b.example"},
		"https://a?k=x,y,https://b":  {"https://a?k=x,y", "https://b"},
		"https://me:x,y:1@a":         {"https://me:x,y:1@a"},
	} {
		var got admit.Addresses
		require.NoError(t, got.Set(text))
		require.Equal(t, want, got)
	}
	_, err := admit.Dial("https://a/key#secret")
	require.ErrorContains(t, err, "%23")
	require.NotContains(t, err.Error(), "secret")
}
