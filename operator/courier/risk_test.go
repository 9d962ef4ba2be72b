package courier

import (
	"errors"
	"fmt"
	"testing"

	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

func TestClientRisk(t *testing.T) {
	client := members{"a": 1}.trustedAt(0, oneThird).client
	frozen := members{"a": 1}.trustedAt(0, oneThird).client
	frozen.State.FrozenHeight = clienttypes.NewHeight(0, 1)
	down := errors.New("connection refused")
	broke := fmt.Errorf("link0-1: %w", &ibcclient.Refusal{Codespace: "sdk", Code: 5, Log: "spendable balance 0stake"})

	for _, c := range []struct {
		client *ibcclient.Client
		age    int64
		err    error
		want   Cause
		detail string
	}{
		{client, 750, nil, "", ""},
		{nil, 0, down, Unreachable, "connection refused"},
		{client, 10, broke, NoFunds, "spendable"},
		{client, 10, &ibcclient.Refusal{Codespace: "sdk", Code: 13, Log: "insufficient fee"}, Refused, "insufficient fee"},
		{client, 10, fmt.Errorf("%w: pruned", ibcclient.ErrNoPath), NoPath, "pruned"},
		{client, 751, nil, Expiring, "expires at"},
		{client, 751, broke, Expiring, "spendable"},
		{client, 1000, down, Expired, "expired at"},
		{frozen, 10, nil, Frozen, "conflicting"},
	} {
		risk := clientRisk(c.client, timeOf(c.age), c.err)
		require.Equal(t, c.want, risk.Cause, "at age %d, after %v", c.age, c.err)
		require.Contains(t, risk.Detail, c.detail)
	}
}
