package lostset

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGrantsThatExpireByTheStartAreLeftOut(t *testing.T) {
	const (
		past, exact, later = `"expiration": "2029-01-01T00:00:00Z"`, `"expiration": "2030-01-01T00:00:00Z"`, `"expiration": "2031-01-01T00:00:00Z"`
		lasting            = `{"allowance": {` + later + `}}, {"allowance": {"expiration": null}}, {"allowance": {"basic": {` + later + `}, "period_reset": "2020-01-01T00:00:00Z"}}`
	)
	export := &Genesis{state: object{
		"feegrant": json.RawMessage(`{"allowances": [{"allowance": {` + past + `}}, ` + lasting + `, {"allowance": {"allowance": {"basic": {` + past + `}}}}]}`),
		"authz":    json.RawMessage(`{"authorization": [{` + exact + `}, {` + later + `}]}`),
	}}
	edited, dropped, err := export.withoutExpired(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	require.NoError(t, err)
	require.Equal(t, 3, dropped)
	require.JSONEq(t, `{"feegrant": {"allowances": [`+lasting+`]}, "authz": {"authorization": [{`+later+`}]}}`, string(encode(edited.state)))
}
