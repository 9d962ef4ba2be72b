package view

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABrowserMayFollowTheRedirectOfADoubledSlash(t *testing.T) {
	answer := httptest.NewRecorder()
	new(View).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://view//cosmos/bank/v1beta1/supply", nil))
	require.Equal(t, "/cosmos/bank/v1beta1/supply", answer.Header().Get("Location"))
	require.Equal(t, "*", answer.Header().Get("Access-Control-Allow-Origin"))
}
