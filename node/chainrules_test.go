package node_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

func ulark(amount int64) sdk.Coins { return sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, amount)) }

// openWallet gives a new account 100 ulark from account 1, whose first transaction this is.
func (p *process) openWallet(mode signing.SignMode, keys ...cryptotypes.PrivKey) larkspurtest.Wallet {
	w := larkspurtest.Wallet{Keys: keys, Mode: mode, ChainID: larkspurtest.ChainID, Gas: 200_000, Fee: ulark(10)}
	p.await("commit a block", func() bool {
		info, err := p.ABCIInfo(p.t.Context())
		return err == nil && info.Response.LastBlockHeight > 0
	})
	p.save(larkspurtest.Tx(p.t, people, 1, 0, banktypes.NewMsgSend(people.Address(1), w.Address(), ulark(100))))
	cdc := larkspur.Encoding().Codec
	reply, err := p.ABCIQuery(p.t.Context(), "/cosmos.auth.v1beta1.Query/AccountInfo", cdc.MustMarshal(&authtypes.QueryAccountInfoRequest{Address: w.Address().String()}))
	require.NoError(p.t, err)
	var account authtypes.QueryAccountInfoResponse
	cdc.MustUnmarshal(reply.Response.Value, &account)
	w.Number = account.Info.AccountNumber
	return w
}

func (p *process) save(tx cmttypes.Tx) {
	p.submit(tx)
	p.awaitSaved(tx)
}

func strangersKey(i uint64) cryptotypes.PrivKey { return population.New(99, 10, 0).Key(i) }

// Both validators run the SDK's own node, so nothing but the chain's rules keeps the transaction out. Our node must agree with them on every hash.
func TestAStockProposerCannotReviveWhatABlockHasFailed(t *testing.T) {
	nodes := newNetwork(t, 2, 1)
	stock, other, ours := nodes[0], nodes[1], nodes[2]
	stock.kind, other.kind = stockDaemon, stockDaemon
	stock.config.Mempool.Recheck, stock.config.Mempool.Broadcast = false, false // so that both reach a block, however they are split
	start(nodes...)
	w := stock.openWallet(signing.SignMode_SIGN_MODE_DIRECT, strangersKey(0))
	emptying := w.Tx(t, banktypes.NewMsgSend(w.Address(), people.Address(0), ulark(90)))
	w.Sequence++
	failing := w.Tx(t, banktypes.NewMsgSend(w.Address(), people.Address(0), ulark(5)))

	other.signal(syscall.SIGSTOP)
	height, since := int64(0), time.Now()
	stock.await("stall", func() bool {
		if info, err := stock.ABCIInfo(t.Context()); err != nil || info.Response.LastBlockHeight != height {
			if since = time.Now(); err == nil {
				height = info.Response.LastBlockHeight
			}
		}
		return time.Since(since) > 2*time.Second
	})
	stock.submit(emptying)
	stock.submit(failing)
	other.signal(syscall.SIGCONT)
	require.Equal(t, sdkerrors.ErrInsufficientFunds.ABCICode(), stock.awaitResult(failing).TxResult.Code)

	stock.save(larkspurtest.Tx(t, people, 2, 0, banktypes.NewMsgSend(people.Address(2), w.Address(), ulark(100))))
	again, err := other.BroadcastTxSync(t.Context(), failing)
	require.NoError(t, err)
	require.NotZero(t, again.Code, "a proposer has taken it")
	again, err = stock.BroadcastTxSync(t.Context(), failing)
	require.NoError(t, err)
	require.Equal(t, sdkerrors.ErrWrongSequence.ABCICode(), again.Code)
	w.Sequence++
	successor := w.Tx(t, banktypes.NewMsgSend(w.Address(), people.Address(0), ulark(5)))
	stock.save(successor)
	ours.awaitSaved(successor)
}

// The copy has as much padding as a stock node will take, which leaves no gas for its message.
func TestAStrangersPaddedCopyCannotBurnAFee(t *testing.T) {
	t.Parallel()
	for _, keys := range [][]cryptotypes.PrivKey{{strangersKey(0)}, {strangersKey(0), strangersKey(1), strangersKey(2)}} {
		t.Run(fmt.Sprint(len(keys), " keys"), func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			stock, ours := nodes[0], nodes[1]
			stock.kind = stockDaemon
			start(nodes...)
			w := stock.openWallet(signing.SignMode_SIGN_MODE_LEGACY_AMINO_JSON, keys...)
			original := w.Tx(t, banktypes.NewMsgSend(w.Address(), people.Address(0), ulark(5)))
			for padding := int(w.Gas / 10); ; padding -= 200 {
				copied := larkspurtest.Copied(t, original, func(raw *txtypes.TxRaw) {
					raw.BodyBytes = append(larkspurtest.Padded(raw.BodyBytes, 2, padding), 0x12, 0) // a memo, and then an empty one
				})
				res, err := stock.BroadcastTxSync(t.Context(), copied)
				require.NoError(t, err)
				if res.Code != sdkerrors.ErrOutOfGas.ABCICode() {
					require.Zero(t, res.Code, res.Log)
					require.Greater(t, padding, 5000)
					require.Equal(t, stock.awaitSaved(copied), ours.awaitSaved(copied))
					return
				}
			}
		})
	}
}
