// Package varied is what wallets really send, where the plain load has only equal payments. Rehearsals and
// the benchmark both take their mix from here. journal/what-wallets-send.md gives the reasons for it.
package varied

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distributiontypes "github.com/cosmos/cosmos-sdk/x/distribution/types"

	"example.org/changeover/internal/larkspur/population"
)

// Users are numbered from the busiest.
const (
	// Denom is the second denomination. Each of the first Holders users starts with Holding of it.
	Denom   = "udollar"
	Holders = 1000
	Holding = population.DefaultBalance

	// The first businesses users also send other messages.
	businesses = 100
)

// The mix.
const (
	memoShare     = 0.3  // of all transactions
	newcomerShare = 0.05 // of payments
	denomShare    = 0.2  // of a holder's payments and IBC transfers
	otherShare    = 0.05 // of a business's payments, which become the other forms in equal parts

	longestMemo = 120
	mostPayees  = 4
)

// prices are the low, average and high gas prices that a wallet offers its user, as multiples of the least.
var prices = [...]float64{1, 1.25, 1.25, 1.6}

// A Form is the messages that stand for one payment.
type Form uint8

// The forms.
const (
	Single          Form = iota
	Batch                // a message for each payee
	MultiSend            // one message for all of them
	WithdrawAddress      // it names the recipient for staking rewards, and pays nobody
	forms
)

// A Style is how one transaction differs from the plain one. Its zero value does not.
type Style struct {
	Memo     string
	Form     Form
	Newcomer string // if set, an address that takes the recipient's place

	others             [mostPayees - 1]uint64 // the users who are paid besides the recipient
	morePayees         int                    // how many of those
	moreGas, morePrice float64                // as shares of the usual
	second             bool
}

// Gas is the limit, given the one that is ample for a plain transaction.
func (s Style) Gas(usual uint64) uint64 {
	return uint64(float64(usual)*(1+s.moreGas)) * uint64(1+s.morePayees)
}

// Price is that of a unit of gas, given the least that nodes take.
func (s Style) Price(least float64) float64 { return least * (1 + s.morePrice) }

// Denom is that of the amount. Fees stay in the usual one.
func (s Style) Denom(usual string) string {
	if s.second {
		return Denom
	}
	return usual
}

// Payees lists the recipient, or the newcomer in its place, and then the others.
func (s Style) Payees(recipient uint64, address func(user uint64) string) []string {
	payees := make([]string, 0, 1+s.morePayees)
	if s.Newcomer != "" {
		payees = append(payees, s.Newcomer)
	} else {
		payees = append(payees, address(recipient))
	}
	for _, user := range s.others[:s.morePayees] {
		payees = append(payees, address(user))
	}
	return payees
}

// Messages sends the coin to each payee, unless the form pays nobody. pay makes the chain's usual payment.
func (s Style) Messages(sender string, payees []string, coin sdk.Coin, pay func(payee string) sdk.Msg) (messages []sdk.Msg) {
	switch s.Form {
	case WithdrawAddress:
		return []sdk.Msg{&distributiontypes.MsgSetWithdrawAddress{DelegatorAddress: sender, WithdrawAddress: payees[0]}}
	case MultiSend:
		total := sdk.NewCoin(coin.Denom, coin.Amount.MulRaw(int64(len(payees))))
		send := &banktypes.MsgMultiSend{Inputs: []banktypes.Input{{Address: sender, Coins: sdk.Coins{total}}}}
		for _, payee := range payees {
			send.Outputs = append(send.Outputs, banktypes.Output{Address: payee, Coins: sdk.Coins{coin}})
		}
		return []sdk.Msg{send}
	default:
		for _, payee := range payees {
			messages = append(messages, pay(payee))
		}
		return messages
	}
}

// A Mix draws styles. It has its own random numbers, so the same payments fall due with it and without.
// A nil Mix draws the plain style.
type Mix struct {
	seed      uint64
	draws     *rand.Rand
	user      func() uint64
	newcomers uint64
}

// NewMix is given what makes the load's own distribution of recipients from a source.
func NewMix(seed uint64, recipients func(*rand.Rand) func() uint64) *Mix {
	const stream = 0x766172696564
	draws := rand.New(rand.NewPCG(seed, stream))
	return &Mix{seed: seed, draws: draws, user: recipients(draws)}
}

// Any draws what may differ in any transaction: its gas, its price and its memo.
func (m *Mix) Any() (s Style) {
	if m == nil {
		return s
	}
	s.moreGas, s.morePrice = m.draws.Float64(), prices[m.draws.IntN(len(prices))]-1
	if m.chance(memoShare) {
		s.Memo = strings.Repeat(fmt.Sprintf("%016x", m.draws.Uint64()), longestMemo/16+1)[:1+m.draws.IntN(longestMemo)]
	}
	return s
}

// Transfer draws the style of a user's IBC transfer.
func (m *Mix) Transfer(sender uint64) Style {
	s := m.Any()
	s.second = sender < Holders && m.chance(denomShare)
	return s
}

// Payment draws the style of a user's payment.
func (m *Mix) Payment(sender uint64) Style {
	s := m.Transfer(sender)
	if sender < businesses && m.chance(otherShare) {
		s.Form = Batch + Form(m.draws.IntN(int(forms-Batch)))
	}
	if s.Form == Batch || s.Form == MultiSend {
		s.morePayees = 1 + m.draws.IntN(len(s.others))
		for i := range s.morePayees {
			s.others[i] = m.user()
		}
	}
	if s.Form != WithdrawAddress && m.chance(newcomerShare) {
		s.Newcomer = Newcomer(m.seed, m.newcomers).String()
		m.newcomers++
	}
	return s
}

func (m *Mix) chance(share float64) bool { return m != nil && m.draws.Float64() < share }

// Newcomer is an address that has no account until it is paid, which it is once. They are paid in order, from 0.
func Newcomer(seed, i uint64) sdk.AccAddress {
	sum := sha256.Sum256(fmt.Appendf(nil, "newcomer/%d/%d", seed, i))
	return sum[:20]
}

// Balances are what a genesis file must give a population. They are the bank's own entries, so any release reads them.
func Balances(people population.Population) (balances []banktypes.Balance) {
	people.Accounts = min(people.Accounts, Holders)
	_, holders := people.Addresses()
	for _, holder := range holders {
		balances = append(balances, banktypes.Balance{Address: holder, Coins: sdk.Coins{sdk.NewInt64Coin(Denom, Holding)}})
	}
	return balances
}
