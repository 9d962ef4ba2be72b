package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	libsecp256k1 "github.com/ethereum/go-ethereum/crypto/secp256k1"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/lab/internal/varied"
)

const (
	fee      = 100
	gasLimit = 400_000
	skew     = 1.1
	// variedTransfers is the share of a varied load that leaves by IBC, as in surge.toml.
	variedTransfers = 0.01
)

// mix says what is sent.
type mix struct {
	bank, varied bool
	others       float64
}

// A form is a kind of transaction.
type form int

const (
	plain form = iota
	transfer
	amendment
	overdraft
	twoMessages
	forms
)

// An order is a transaction that has yet to be signed.
type order struct {
	form                                form
	sender, sequence, recipient, record uint64
	amount                              int64
	style                               varied.Style
}

func (o order) gas() uint64 { return o.style.Gas(gasLimit) }
func (o order) fee() int64  { return int64(math.Ceil(o.style.Price(fee) * float64(o.gas()) / gasLimit)) }

// A holding is an address's coins of one denomination.
type holding struct{ address, denom string }

// traffic is the transactions of a run, and what the state must be once all have run.
type traffic struct {
	people    population.Population
	bank      bool
	addresses []string
	orders    []order

	sequences map[uint64]uint64
	denoms    []string
	gains     map[holding]int64
}

// drawTraffic takes senders and recipients by Zipf's law from all accounts but the last, which opens the channel.
func drawTraffic(people population.Population, m mix, count int) *traffic {
	t := &traffic{people: people, bank: m.bank, sequences: map[uint64]uint64{}, denoms: []string{larkspur.Denom}, gains: map[holding]int64{}}
	_, t.addresses = people.Addresses()
	random := rand.New(rand.NewPCG(people.Seed, 0))
	users := func(draws *rand.Rand) func() uint64 { return rand.NewZipf(draws, skew, 1, people.Accounts-2).Uint64 }
	user := users(random)
	var styles *varied.Mix
	if m.varied {
		styles, t.denoms = varied.NewMix(people.Seed, users), append(t.denoms, varied.Denom)
	}
	for range count {
		o := order{sender: user(), recipient: user(), amount: 1 + random.Int64N(1000), record: random.Uint64N(max(1, people.Records))}
		switch share := random.Float64(); {
		case share < m.others:
			o.form, o.style = transfer+form(random.IntN(int(forms-transfer))), styles.Any()
		case m.varied && share >= 1-variedTransfers:
			o.form, o.style = transfer, styles.Transfer(o.sender)
		default:
			o.style = styles.Payment(o.sender)
		}
		o.sequence = t.sequences[o.sender]
		t.sequences[o.sender]++
		t.book(o)
		t.orders = append(t.orders, o)
	}
	return t
}

func (t *traffic) payees(o order) []string {
	return o.style.Payees(o.recipient, func(user uint64) string { return t.addresses[user] })
}

// book notes what an order must do to the balances.
func (t *traffic) book(o order) {
	sender, denom := t.addresses[o.sender], o.style.Denom(larkspur.Denom)
	t.gains[holding{sender, larkspur.Denom}] -= o.fee()
	if o.style.Form == varied.WithdrawAddress {
		return
	}
	for _, payee := range t.payees(o) {
		t.gains[holding{sender, denom}] -= o.amount * [forms]int64{plain: 1, transfer: 1, twoMessages: 2}[o.form]
		t.gains[holding{payee, denom}] += o.amount * [forms]int64{plain: 1, twoMessages: 2}[o.form]
	}
}

func (t *traffic) messages(o order) []sdk.Msg {
	from, to, coin := t.addresses[o.sender], t.addresses[o.recipient], sdk.NewInt64Coin(o.style.Denom(larkspur.Denom), o.amount)
	if o.form == overdraft {
		coin = sdk.NewInt64Coin(larkspur.Denom, 1000*t.people.Balance)
	}
	pay := func(payee string) sdk.Msg {
		if t.bank {
			return &banktypes.MsgSend{FromAddress: from, ToAddress: payee, Amount: sdk.Coins{coin}}
		}
		return &records.MsgPay{Sender: from, Recipient: payee, Amount: coin}
	}
	switch o.form {
	case transfer:
		return []sdk.Msg{&transfertypes.MsgTransfer{
			SourcePort: transfertypes.PortID, SourceChannel: firstChannel, Token: coin, Sender: from, Receiver: to,
			TimeoutTimestamp: uint64(time.Now().Add(12 * time.Hour).UnixNano()),
		}}
	case amendment:
		return []sdk.Msg{&records.MsgAmend{Sender: from, Id: o.record, Note: fmt.Sprint("note ", o.sequence)}}
	case twoMessages:
		return []sdk.Msg{pay(to), pay(to)}
	default:
		return o.style.Messages(from, t.payees(o), coin, pay)
	}
}

// sign uses every core, before any node has started.
func (t *traffic) sign() ([][]byte, error) {
	txs, workers := make([][]byte, len(t.orders)), runtime.GOMAXPROCS(0)
	var keys sync.Map
	var signers errgroup.Group
	for first := range workers {
		signers.Go(func() (err error) {
			for i := first; i < len(txs) && err == nil; i += workers {
				o := t.orders[i]
				key, known := keys.Load(o.sender)
				if !known {
					secret := t.people.Key(o.sender)
					key, _ = keys.LoadOrStore(o.sender, quickKey{secret, secret.PubKey()})
				}
				tx := unsigned(o.sender, o.sequence, o.gas(), o.fee(), t.messages(o))
				tx.Memo = o.style.Memo
				txs[i], err = tx.Sign(key.(quickKey))
			}
			return err
		})
	}
	return txs, signers.Wait()
}

func unsigned(sender, sequence, gas uint64, fee int64, messages []sdk.Msg) ibcclient.Tx {
	return ibcclient.Tx{
		ChainID: larkspurtest.ChainID, AccountNumber: population.AccountNumber(sender), Sequence: sequence,
		Msgs: messages, Gas: gas, Fee: sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, fee)},
	}
}

// quickKey signs with libsecp256k1.
type quickKey struct {
	*secp256k1.PrivKey
	public cryptotypes.PubKey
}

func (k quickKey) PubKey() cryptotypes.PubKey { return k.public }

func (k quickKey) Sign(message []byte) ([]byte, error) {
	digest := sha256.Sum256(message)
	signature, err := libsecp256k1.Sign(digest[:], k.Key)
	if err != nil {
		return nil, err
	}
	return signature[:64], nil
}

// check holds a node to the balances and sequences of the 50 busiest accounts, which are party to two thirds of the payments,
// and of the senders of 200 payments from all through the run. Under a varied load it checks both denominations, and 200 first-time recipients.
func (t *traffic) check(ctx context.Context, node rpc, height int64) error {
	if err := node.await(ctx, height+1); err != nil {
		return err
	}
	var users []uint64
	for user := range min(50, t.people.Accounts-1) {
		users = append(users, user)
	}
	for run := range slices.Chunk(t.orders, len(t.orders)/200+1) {
		users = append(users, run[0].sender)
	}
	for _, user := range users {
		start := map[string]int64{larkspur.Denom: t.people.Balance}
		if user < varied.Holders {
			start[varied.Denom] = varied.Holding
		}
		if err := t.checkAccount(ctx, node, t.addresses[user], t.sequences[user], start); err != nil {
			return err
		}
	}
	toNewcomers := slices.DeleteFunc(slices.Clone(t.orders), func(o order) bool { return o.style.Newcomer == "" })
	for run := range slices.Chunk(toNewcomers, len(toNewcomers)/200+1) {
		if err := t.checkAccount(ctx, node, run[0].style.Newcomer, 0, nil); err != nil {
			return err
		}
	}
	return nil
}

// checkAccount is given what the account started with.
func (t *traffic) checkAccount(ctx context.Context, node rpc, address string, sequence uint64, start map[string]int64) error {
	for _, denom := range t.denoms {
		var held banktypes.QueryBalanceResponse
		var account authtypes.QueryAccountInfoResponse
		if err := persist(ctx, func() error {
			return errors.Join(
				node.query(ctx, "/cosmos.bank.v1beta1.Query/Balance", &banktypes.QueryBalanceRequest{Address: address, Denom: denom}, &held),
				node.query(ctx, "/cosmos.auth.v1beta1.Query/AccountInfo", &authtypes.QueryAccountInfoRequest{Address: address}, &account))
		}); err != nil {
			return err
		}
		if balance := start[denom] + t.gains[holding{address, denom}]; held.Balance.Amount.Int64() != balance || account.Info.Sequence != sequence {
			return fmt.Errorf("%s has %s at sequence %d, and should have %d at %d", address, held.Balance, account.Info.Sequence, balance, sequence)
		}
	}
	return nil
}
