package courier

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBoardSaysWhatIsAtRisk(t *testing.T) {
	var log strings.Builder
	b := &statusBoard{log: slog.New(slog.NewTextHandler(&log, nil))}
	get := func(path string) string {
		response := httptest.NewRecorder()
		b.handler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, http.StatusOK, response.Code)
		return response.Body.String()
	}
	line := b.line("link0-1", "client 07-tendermint-0")
	client := members{"a": 1}.trustedAt(42, oneThird).client

	line.reportClient(client, Risk{NoFunds, "first"})
	line.reportClient(client, Risk{NoFunds, "second"})
	require.Equal(t, 1, strings.Count(log.String(), "at risk"), "a lasting risk is logged once")
	require.Contains(t, get("/status"), `"risk": "no_funds"`)
	require.Contains(t, get("/status"), `"detail": "second"`)
	require.Contains(t, get("/metrics"), `changeover_courier_at_risk{chain="link0-1",risk="no_funds",subject="client 07-tendermint-0"} 1`)
	require.Contains(t, get("/metrics"), `changeover_courier_client_height{chain="link0-1",subject="client 07-tendermint-0"} 42`)

	line.rescued(3)
	require.Contains(t, get("/metrics"), `changeover_courier_rescued_total{chain="link0-1",subject="client 07-tendermint-0"} 3`)
	line.reportBudget(70, 100, Risk{Rationed, "third"})
	require.Contains(t, get("/metrics"), `changeover_courier_gas_spent{chain="link0-1",subject="client 07-tendermint-0"} 70`)

	line.report(Risk{})
	require.Contains(t, log.String(), "no longer at risk")
	require.NotContains(t, get("/status")+get("/metrics"), "no_funds")
}
