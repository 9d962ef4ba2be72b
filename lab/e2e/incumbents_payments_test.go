//go:build e2e && slow

package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cosmos/cosmos-sdk/crypto/hd"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
)

// Each wallet pays again as soon as its last payment is in a block. Every eighth pays over IBC, if there is a channel.
const (
	wallets     = 32
	walletFunds = 1_000_000_000
	paymentGas  = 300_000
	paymentFee  = paymentGas / 100
)

// payers are a practice chain's users.
type payers struct {
	*practice
	chain, far *ibcclient.Chain
	channel    string
	wallets    []*payer
	adopted    atomic.Bool
	stopping   atomic.Bool
	stopped    sync.WaitGroup
}

// A payer's nth payment is of n coins, to a payee of its own.
type payer struct {
	key            *secp256k1.PrivKey
	number         uint64
	address, payee string
	abroad         bool
	made           int64
	longest        time.Duration
}

func (p *practice) value(expression string) string {
	return strings.TrimSpace(p.do("echo "+expression, "team"))
}

func (p *practice) dial(rpc string) *ibcclient.Chain {
	chain, err := ibcclient.Dial(p.value("$(curl -sf "+rpc+"/status | jq -r .result.node_info.network)"), p.value(rpc))
	require.NoError(p.t, err)
	return chain
}

// startPaying goes on until check is called. channel leads to LINK_RPC, or is empty.
func (p *practice) startPaying(prefix, channel string) *payers {
	u := &payers{practice: p, chain: p.dial("$CHAIN_RPC"), channel: channel}
	if channel != "" {
		u.far = p.dial("$LINK_RPC")
	}
	price, err := ibcclient.ParseGasPrice("0.01ulark")
	require.NoError(p.t, err)
	options := ibcclient.AccountOptions{Prefix: prefix, GasPrice: price}
	secret, err := hd.Secp256k1.Derive()(p.value("$(jq -r .mnemonic proposer.json)"), "", sdk.FullFundraiserPath)
	require.NoError(p.t, err)
	team, err := ibcclient.NewAccount(u.chain, &secp256k1.PrivKey{Key: secret}, options)
	require.NoError(p.t, err)
	var funding []sdk.Msg
	for i := range wallets {
		w, payee := &payer{abroad: channel != "" && i%8 == 0}, fmt.Appendf(nil, "payee %14d", i)
		w.key = secp256k1.GenPrivKeyFromSecret(payee)
		w.address = sdk.MustBech32ifyAddressBytes(prefix, w.key.PubKey().Address())
		if w.payee = sdk.MustBech32ifyAddressBytes(prefix, payee); w.abroad {
			w.payee = sdk.MustBech32ifyAddressBytes("cosmos", payee)
		}
		u.wallets = append(u.wallets, w)
		funding = append(funding, &banktypes.MsgSend{FromAddress: team.Address(), ToAddress: w.address, Amount: inLarks(walletFunds)})
	}
	_, err = team.Submit(p.ctx, funding...)
	require.NoError(p.t, err)
	for _, w := range u.wallets {
		u.awaitBalance(u.chain, w.address, walletFunds)
		account, err := u.accountOf(w)
		require.NoError(p.t, err)
		w.number = account.AccountNumber
		u.stopped.Go(func() { u.keepPaying(w) })
	}
	return u
}

func inLarks(amount int64) sdk.Coins { return sdk.NewCoins(sdk.NewInt64Coin("ulark", amount)) }

func (u *payers) keepPaying(w *payer) {
	for !u.stopping.Load() {
		if err := u.pay(w); err != nil {
			u.fail(fmt.Errorf("payment %d of %s: %w", w.made+1, w.address, err))
			return
		}
		w.made++
	}
}

// pay sends the same bytes until a block has them, since the upgrade halts the chain, and a stock node then forgets its mempool.
// Once the chain has the library, it sends them again only to a node that says that it is behind.
func (u *payers) pay(w *payer) error {
	amount := inLarks(w.made + 1)
	var msg sdk.Msg = &banktypes.MsgSend{FromAddress: w.address, ToAddress: w.payee, Amount: amount}
	if w.abroad {
		msg = transfertypes.NewMsgTransfer(transfertypes.PortID, u.channel, amount[0], w.address, w.payee,
			clienttypes.ZeroHeight(), uint64(time.Now().Add(time.Hour).UnixNano()), "")
	}
	tx, err := ibcclient.Tx{
		ChainID: u.chain.ID(), AccountNumber: w.number, Sequence: uint64(w.made), Msgs: []sdk.Msg{msg}, Gas: paymentGas, Fee: inLarks(paymentFee),
	}.Sign(w.key)
	if err != nil {
		return err
	}
	adopted, sent := u.adopted.Load(), time.Now()
	for answer := u.chain.Broadcast(u.ctx, tx); wait.Sleep(u.ctx, 300*time.Millisecond); {
		if account, err := u.accountOf(w); err == nil && account.Sequence > uint64(w.made) {
			if adopted {
				w.longest = max(w.longest, time.Since(sent))
			}
			return nil
		}
		if adopted && answer != nil && !strings.Contains(answer.Error(), "catching up") {
			return answer
		}
		if !adopted || answer != nil {
			answer = u.chain.Broadcast(u.ctx, tx)
		}
	}
	return u.ctx.Err()
}

func (u *payers) accountOf(w *payer) (*authtypes.BaseAccount, error) {
	answer, err := authtypes.NewQueryClient(u.chain).AccountInfo(u.ctx, &authtypes.QueryAccountInfoRequest{Address: w.address})
	return answer.GetInfo(), err
}

// check requires each payment to have been made once, and no other, and each packet to have been acknowledged.
func (u *payers) check() {
	u.stopping.Store(true)
	u.stopped.Wait()
	require.NoError(u.t, context.Cause(u.ctx))
	var payments, packets int64
	var longest time.Duration
	for _, w := range u.wallets {
		count, at := w.made, u.chain
		if payments += count; w.abroad {
			packets, at = packets+count, u.far
		}
		sum := count * (count + 1) / 2
		u.awaitBalance(at, w.payee, sum)
		u.awaitBalance(u.chain, w.address, walletFunds-sum-count*paymentFee)
		longest = max(longest, w.longest)
	}
	if u.channel != "" {
		end := ibcclient.ChannelEnd{Port: transfertypes.PortID, ID: u.channel}
		unanswered, err := ibcclient.Committed(u.ctx, u.chain, end)
		for ; err != nil || len(unanswered) > 0; unanswered, err = ibcclient.Committed(u.ctx, u.chain, end) {
			require.True(u.t, wait.Sleep(u.ctx, time.Second), "these packets have no acknowledgement: %v %v", unanswered, err)
		}
	}
	u.t.Logf("%d payments were each made once, %d of them over IBC; since the adoption, the longest wait was %s", payments, packets, longest.Round(10*time.Millisecond))
}

// awaitBalance is for an account that has one kind of coin.
func (u *payers) awaitBalance(chain *ibcclient.Chain, account string, amount int64) {
	for {
		answer, err := banktypes.NewQueryClient(chain).AllBalances(u.ctx, &banktypes.QueryAllBalancesRequest{Address: account})
		if err == nil && len(answer.Balances) == 1 && answer.Balances[0].Amount.Int64() == amount {
			return
		}
		require.True(u.t, wait.Sleep(u.ctx, time.Second), "%s should have %d, and has %v %v", account, amount, answer, err)
	}
}
