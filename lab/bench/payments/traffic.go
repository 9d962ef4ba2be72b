package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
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
)

const (
	fee      = 100
	gasLimit = 400_000
	skew     = 1.1
)

// mix says what is sent.
type mix struct {
	bank   bool
	others float64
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
}

// traffic is the transactions of a run, and what the state must be once all have run.
type traffic struct {
	people    population.Population
	bank      bool
	addresses []string
	orders    []order

	sequences map[uint64]uint64
	gains     map[uint64]int64
}

// drawTraffic takes senders and recipients by Zipf's law from all accounts but the last, which opens the channel.
func drawTraffic(people population.Population, m mix, count int) *traffic {
	t := &traffic{people: people, bank: m.bank, sequences: map[uint64]uint64{}, gains: map[uint64]int64{}}
	_, t.addresses = people.Addresses()
	random := rand.New(rand.NewPCG(people.Seed, 0))
	user := rand.NewZipf(random, skew, 1, people.Accounts-2).Uint64
	for range count {
		o := order{sender: user(), recipient: user(), amount: 1 + random.Int64N(1000), record: random.Uint64N(max(1, people.Records))}
		if random.Float64() < m.others {
			o.form = transfer + form(random.IntN(int(forms-transfer)))
		}
		o.sequence = t.sequences[o.sender]
		t.sequences[o.sender]++
		t.gains[o.sender] -= fee + o.amount*[forms]int64{plain: 1, transfer: 1, twoMessages: 2}[o.form]
		t.gains[o.recipient] += o.amount * [forms]int64{plain: 1, twoMessages: 2}[o.form]
		t.orders = append(t.orders, o)
	}
	return t
}

func (t *traffic) messages(o order) []sdk.Msg {
	from, to, coin := t.addresses[o.sender], t.addresses[o.recipient], sdk.NewInt64Coin(larkspur.Denom, o.amount)
	if o.form == overdraft {
		coin = sdk.NewInt64Coin(larkspur.Denom, 1000*t.people.Balance)
	}
	var payment sdk.Msg = &records.MsgPay{Sender: from, Recipient: to, Amount: coin}
	if t.bank {
		payment = &banktypes.MsgSend{FromAddress: from, ToAddress: to, Amount: sdk.Coins{coin}}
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
		return []sdk.Msg{payment, payment}
	default:
		return []sdk.Msg{payment}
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
				txs[i], err = unsigned(o.sender, o.sequence, gasLimit, t.messages(o)).Sign(key.(quickKey))
			}
			return err
		})
	}
	return txs, signers.Wait()
}

func unsigned(sender, sequence, gas uint64, messages []sdk.Msg) ibcclient.Tx {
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
// and of the senders of 200 payments from all through the run.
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
		var held banktypes.QueryBalanceResponse
		var account authtypes.QueryAccountInfoResponse
		address := t.addresses[user]
		if err := persist(ctx, func() error {
			return errors.Join(
				node.query(ctx, "/cosmos.bank.v1beta1.Query/Balance", &banktypes.QueryBalanceRequest{Address: address, Denom: larkspur.Denom}, &held),
				node.query(ctx, "/cosmos.auth.v1beta1.Query/AccountInfo", &authtypes.QueryAccountInfoRequest{Address: address}, &account))
		}); err != nil {
			return err
		}
		if balance := t.people.Balance + t.gains[user]; held.Balance.Amount.Int64() != balance || account.Info.Sequence != t.sequences[user] {
			return fmt.Errorf("%s has %s at sequence %d, and should have %d at %d", address, held.Balance, account.Info.Sequence, balance, t.sequences[user])
		}
	}
	return nil
}
