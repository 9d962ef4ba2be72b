package main

import (
	"math/rand/v2"
	"strconv"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/pflag"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	records "example.org/changeover/internal/larkspur/x/records/types"
)

const (
	fee      = 100
	gasLimit = 400_000
)

// size is the flags that say what state a chain starts with. Every command on one chain needs the same.
type size struct {
	seed, accounts uint64
	gigabytes      float64
}

func (s *size) bind(flags *pflag.FlagSet, gigabytes float64) {
	flags.Uint64Var(&s.seed, "seed", 1, "of the state and the traffic")
	flags.Uint64Var(&s.accounts, "accounts", 2_000_000, "in the state")
	flags.Float64Var(&s.gigabytes, "gb", gigabytes, "of keys and values in the state")
}

func (s size) people() population.Population {
	return population.New(s.seed, s.accounts, uint64(s.gigabytes*1e9))
}

// mix is the flags that say what is sent.
type mix struct {
	rate       int
	skew, cold float64
}

func (m *mix) bind(flags *pflag.FlagSet, rate int) {
	flags.IntVar(&m.rate, "rate", rate, "payments a second")
	flags.Float64Var(&m.skew, "skew", 1.1, "Zipf exponent over senders and recipients; 1 or less for none")
	flags.Float64Var(&m.cold, "cold", 0.02, "share that read and amend a uniformly drawn old record")
}

// traffic draws payments, and works out by itself what the state must be once they are all saved.
type traffic struct {
	people population.Population
	cold   float64
	random *rand.Rand
	user   func() uint64

	sequences  map[uint64]uint64
	gains      map[uint64]int64  // by account
	amendments map[uint64]uint64 // by record
}

// order is a payment that has yet to be signed.
type order struct {
	sender, sequence  uint64
	recipient, record uint64
	amount            int64 // zero for an amendment
}

func newTraffic(people population.Population, m mix) *traffic {
	t := &traffic{
		people: people, cold: m.cold, random: rand.New(rand.NewPCG(people.Seed, 0)),
		sequences: map[uint64]uint64{}, gains: map[uint64]int64{}, amendments: map[uint64]uint64{},
	}
	t.user = func() uint64 { return t.random.Uint64N(people.Accounts) }
	if m.skew > 1 {
		t.user = rand.NewZipf(t.random, m.skew, 1, people.Accounts-1).Uint64
	}
	return t
}

func (t *traffic) next() order {
	o := order{sender: t.user()}
	o.sequence = t.sequences[o.sender]
	t.sequences[o.sender]++
	t.gains[o.sender] -= fee
	if t.random.Float64() < t.cold && t.people.Records > 0 {
		o.record = t.random.Uint64N(t.people.Records)
		t.amendments[o.record]++
		return o
	}
	o.recipient, o.amount = t.user(), 1+t.random.Int64N(1000)
	t.gains[o.sender] -= o.amount
	t.gains[o.recipient] += o.amount
	return o
}

func (o order) sign(people population.Population) []byte {
	key := ibcclient.KeepPublicKey(people.Key(o.sender))
	sender := sdk.AccAddress(key.PubKey().Address()).String()
	var message sdk.Msg = &records.MsgAmend{Sender: sender, Id: o.record, Note: "note " + strconv.FormatUint(o.sequence, 10)}
	if o.amount > 0 {
		message = &banktypes.MsgSend{FromAddress: sender, ToAddress: people.Address(o.recipient).String(), Amount: coins(o.amount)}
	}
	return must(ibcclient.Tx{
		ChainID: larkspurtest.ChainID, AccountNumber: population.AccountNumber(o.sender), Sequence: o.sequence,
		Msgs: []sdk.Msg{message}, Gas: gasLimit, Fee: coins(fee),
	}.Sign(key))
}

func coins(amount int64) sdk.Coins { return sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, amount)} }

// must is for encoding what we have just made.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
