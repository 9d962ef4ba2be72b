package propose

import (
	"testing"

	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/operator/dashboard/gather"
)

func TestNoConsumerIsDraftedOnAClientThatLetsForgersGoUnpunished(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{TrustLevel: ibctm.Fraction{Numerator: 2, Denominator: 3}})
	_, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	_, err = ProviderChoices{}.resolve(t.Context(), gather.Network{Chain: p.A.Chain, Provider: p.B.Chain})
	require.ErrorContains(t, err, "trust level of 2/3")
}
