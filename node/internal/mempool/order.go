package mempool

import (
	"cmp"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/node/internal/mempool/typed"
)

const sendURL = "/cosmos.bank.v1beta1.MsgSend"

// A member is one transaction of a batch that has a gap.
type member struct {
	at     int // among the requests
	claims []Claim
	// early is set unless an unmodified node would find it in turn, where it was sent. Such a node refuses these, and keeps the order of the rest.
	early bool
	// payees is nil unless it does nothing but pay them.
	payees []string
}

// sort sorts some indexes of requests, and lists their transactions in txs.
func (f *Front) sort(by Order, order []int, txs cmttypes.Txs, requests []Request) {
	members := f.membersOf(order, requests)
	if by == BySequence {
		slices.SortStableFunc(members, func(a, b *member) int { return cmp.Compare(a.rank(), b.rank()) })
	}
	sorted := bringForward(members, members, cmp.Compare)
	if by == PredecessorsFirst && !keepsFunding(members, sorted) {
		sorted = putOff(members)
	}
	for i, m := range sorted {
		order[i], txs[i] = m.at, requests[m.at].Tx
	}
}

// rank is 0 for all that wait for nothing.
func (m *member) rank() uint64 {
	if !m.early {
		return 0
	}
	return max(m.claims[0].Sequence, 1)
}

func (f *Front) membersOf(order []int, requests []Request) (members []*member) {
	taken := map[Claim]bool{}
	isEarly := func(c Claim) bool {
		if before := (Claim{c.Account, c.Sequence - 1}); c.Sequence == 0 || taken[before] || f.Backend.Claimant(before) != nil {
			return false
		}
		next, err := f.Ledger.sequence(c.Account, f.Tip.Last().Height)
		return err != nil || next < c.Sequence
	}
	for _, at := range order {
		m := &member{at: at}
		if plain, ok := typed.Parse(requests[at].Tx); ok {
			m.claims, m.payees = []Claim{{string(plain.Signer[:]), plain.Sequence}}, payeesOf(&plain)
		} else {
			m.claims = f.Ledger.termsOf(requests[at].Tx).claims
		}
		if m.early = slices.ContainsFunc(m.claims, isEarly); !m.early {
			for _, c := range m.claims {
				taken[c] = true
			}
		}
		members = append(members, m)
	}
	return members
}

func payeesOf(tx *typed.Tx) (payees []string) {
	for url, message := range tx.Messages() {
		_, to := message.Bytes(1), message.Bytes(2)
		payee, err := sdk.AccAddressFromBech32(string(to))
		if err != nil || string(url) != sendURL {
			return nil
		}
		payees = append(payees, string(payee))
	}
	return payees
}

// keepsFunding reports whether all are plain payments, and none has overtaken one that pays its signer.
func keepsFunding(sent, sorted []*member) bool {
	places, funded := map[*member]int{}, map[string]int{}
	for i, m := range sorted {
		places[m] = i
	}
	for _, m := range sent {
		if m.payees == nil || places[m] < funded[m.claims[0].Account] {
			return false
		}
		for _, payee := range m.payees {
			funded[payee] = max(funded[payee], places[m])
		}
	}
	return true
}

// putOff moves only what is early, to just after the earlier transactions of its signers. It is [bringForward] in a mirror.
func putOff(members []*member) []*member {
	mirrored := slices.Clone(members)
	slices.Reverse(mirrored)
	early := slices.DeleteFunc(slices.Clone(mirrored), func(m *member) bool { return !m.early })
	sorted := bringForward(mirrored, early, func(a, b uint64) int { return cmp.Compare(b, a) })
	slices.Reverse(sorted)
	return sorted
}

// bringForward keeps the order of members, but brings before each the movable ones that have lesser sequences of its signers.
func bringForward(members, movable []*member, compare func(a, b uint64) int) (sorted []*member) {
	type turn struct {
		sequence uint64
		*member
	}
	turns := map[string][]turn{}
	for _, m := range movable {
		for _, c := range m.claims {
			turns[c.Account] = append(turns[c.Account], turn{c.Sequence, m})
		}
	}
	for _, line := range turns {
		slices.SortStableFunc(line, func(a, b turn) int { return compare(a.sequence, b.sequence) })
	}
	met := map[*member]bool{}
	var list func(*member)
	list = func(m *member) {
		if met[m] {
			return
		}
		met[m] = true
		for _, c := range m.claims {
			for line := turns[c.Account]; len(line) > 0 && compare(line[0].sequence, c.Sequence) < 0; line = turns[c.Account] {
				turns[c.Account] = line[1:]
				list(line[0].member)
			}
		}
		sorted = append(sorted, m)
	}
	for _, m := range members {
		list(m)
	}
	return sorted
}
