package admit_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/admit"
)

func TestNoPartOfAPasswordWithASlashIsShown(t *testing.T) {
	for _, address := range []string{"http://user:7351/Xy@rpc.example", "user:7351?Xy@rpc.example", "http://user:p@7351/Xy@rpc.example"} {
		require.NotContains(t, admit.Name(address), "7351", "the password is shown")
		_, err := admit.Dial(address)
		require.ErrorContains(t, err, "%2F")
	}
}

func TestAKeyInAHostsNameIsNotShown(t *testing.T) {
	for address, name := range map[string]string{
		"https://0a1b2c3d.rpc.provider.example:443": "https://*.rpc.provider.example:443",
		"validator-one:26657":                       "validator-one:26657",
		"[::ffff:127.0.0.1]:26657":                  "[::ffff:127.0.0.1]:26657",
	} {
		require.Equal(t, name, admit.Name(address))
		client, err := admit.Dial(address)
		require.NoError(t, err)
		require.NotContains(t, client.Remote(), "0a1b2c3d", "CometBFT quotes this in its errors")
	}
}

func TestAKeyThatAServerQuotesIsNotShown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, password, _ := r.BasicAuth()
		quoted := fmt.Sprintln(r.URL.Query().Get("key"), password, r.URL.Path[len("/rpc/"):])
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":0,"error":{"code":-32001,"message":%q,"data":%q}}`, "rpc quota exceeded for "+r.RequestURI, quoted)
	}))
	defer server.Close()
	client, err := admit.Dial("http://user:secret-one@" + server.Listener.Addr().String() + "/rpc/secret-two?key=secret%2Bthree")
	require.NoError(t, err)
	_, err = client.Status(t.Context())
	require.ErrorContains(t, err, "rpc quota exceeded for")
	require.NotContains(t, err.Error(), "secret")
}
