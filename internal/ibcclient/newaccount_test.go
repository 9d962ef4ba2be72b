package ibcclient_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/assert"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// Simulations queue while a block runs, so some are made before it is committed.
func TestAPaymentToANewAccountCanBeSimulatedWhileBlocksMakeOthers(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	var recipients atomic.Int64
	payments := func(from *ibcclient.Account, count int) (msgs []sdk.Msg) {
		for range count {
			to := sdk.AccAddress(fmt.Sprintf("%020d", recipients.Add(1))).String()
			msgs = append(msgs, &banktypes.MsgSend{FromAddress: from.Address(), ToAddress: to, Amount: sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, 1))})
		}
		return msgs
	}
	simulated := errors.New("it was simulated")
	onlySimulate := ibcclient.WithReview(t.Context(), func(ibcclient.Trial) error { return simulated })
	var over atomic.Bool
	var simulating sync.WaitGroup
	for i := range 8 {
		account := chain.NewAccount()
		simulating.Go(func() {
			for !over.Load() {
				if _, err := account.Submit(onlySimulate, payments(account, 1+rand.N(1<<i))...); !assert.ErrorIs(t, err, simulated) {
					return
				}
			}
		})
	}
	payer := chain.NewAccount()
	for range 16 {
		_, err := payer.SubmitWithGas(t.Context(), 50_000_000, payments(payer, 200)...)
		assert.NoError(t, err)
	}
	over.Store(true)
	simulating.Wait()
}
