package relay_test

import (
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

func TestLateRivalsSettleEveryV2PacketOnceAcrossAHandoff(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartV2Pair(t, ibcclient.ClientOptions{})
	clients := p.Link.Clients()
	alice, bob := p.A.NewAccount(), p.B.NewAccount()
	funds := p.A.Balance(alice.Address(), ibcclienttest.Denom)

	const brief = 5 * time.Second // a send is refused if it has expired already
	send(t, alice, clients.A, bob.Address(), 4, brief)
	send(t, alice, clients.A, bob.Address(), 25, never)
	send(t, alice, clients.A, "nobody", 2, never) // earn an error acknowledgement
	send(t, bob, clients.B, alice.Address(), 7, never)
	p.A.AtEndBlock(func(ctx sdk.Context) {
		_, err := p.A.App.TransferKeeper.Transfer(ctx, ibcclienttest.Transfer(clients.A, alice.Address(), bob.Address(), never))
		assert.NoError(t, err)
	})
	p.A.SwapValidators()
	waitPast(t, p.B, brief)

	p.Relay(p.Link, relay.Options{MaxBatch: 10})
	p.Relay(p.Rival(), relay.Options{})
	p.A.WaitCleared(clients.A)
	p.B.WaitCleared(clients.B)
	require.EqualValues(t, 26, p.B.Balance(bob.Address(), ibcclienttest.Voucher(clients.B)))
	require.EqualValues(t, 7, p.A.Balance(alice.Address(), ibcclienttest.Voucher(clients.A)))
	require.Equal(t, funds-26, p.A.Balance(alice.Address(), ibcclienttest.Denom))
}
