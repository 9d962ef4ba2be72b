package courier

import (
	"testing"

	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func TestTakesAClientOfIBCV2AcrossTheHandoff(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartV2Pair(t, ibcclient.ClientOptions{})
	stranger := p.B.NewAccount()
	stray, err := ibcclient.CreateClient(t.Context(), stranger, p.A.Chain, ibcclient.ClientOptions{})
	require.NoError(t, err)
	_, err = stranger.Submit(t.Context(), clientv2.NewMsgRegisterCounterparty(stray, [][]byte{[]byte("ibc"), {}}, p.Link.A.ClientID, stranger.Address()))
	require.NoError(t, err)
	strayHeight := clientHeight(t, p.B, stray)

	handoff := p.A.SwapValidators()
	require.ErrorIs(t, skip(t, p), ibcclient.ErrNoPath)
	start(t, plainConfig(t, p, fundedKey))
	awaitClientAt(t, p, handoff)
	require.NoError(t, skip(t, p))
	p.B.WaitBlocks(20)
	require.Equal(t, strayHeight, clientHeight(t, p.B, stray), "a client that is not named in return is nobody's")
}
