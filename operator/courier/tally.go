package courier

// tally works out a bill. It adds up what each allotment has left, of its free half and of a sender's share, and
// divides a message among them. So their number gains a sender nothing, and one that liars had spent takes nothing from another.
type tally struct {
	terms
	book *spendingBook
	gone []uint64 // of each allotment, with the bill so far
	bill bill
}

func newTally(book *spendingBook, open terms) *tally {
	t := &tally{terms: open, book: book, bill: bill{}}
	for _, a := range open {
		t.gone = append(t.gone, book.spent(a.name))
	}
	return t
}

func (t *tally) spent() uint64 { return t.sum(func(i int) uint64 { return t.gone[i] }) }
func (t *tally) left() uint64  { return t.sum(t.leftOf) }

func (t *tally) leftOf(i int) uint64 { return less(t.terms[i].limit, t.gone[i]) }
func (t *tally) freeOf(i int) uint64 { return less(t.terms[i].limit/2, t.gone[i]) }

// shareOf gives what is left of a sender's share in an allotment.
func (t *tally) shareOf(sender string) func(i int) uint64 {
	return func(i int) uint64 {
		a := t.terms[i]
		return min(t.leftOf(i), less(a.limit/2/reserveShares, t.book.share(a.name, sender)+t.bill[a.name].Shares[sender]))
	}
}

func (t *tally) sum(of func(i int) uint64) (gas uint64) {
	for i := range t.terms {
		gas += of(i)
	}
	return gas
}

// covers reports whether a sender's next message would be tried.
func (t *tally) covers(sender string) bool {
	return t.left() >= dearestTx && (t.sum(t.freeOf) > 0 || t.sum(t.shareOf(sender)) > 0)
}

// billFor divides gas equally among messages, and requires of each that it would be allowed in its turn.
func (t *tally) billFor(gas uint64, senders []string) (_ bill, covered bool) {
	if gas > t.left() {
		return nil, false
	}
	each := gas / uint64(max(len(senders), 1))
	for _, sender := range senders {
		free := t.sum(t.freeOf)
		if !t.covers(sender) || each > free && each > dearestShared {
			return nil, false
		}
		if free > 0 {
			t.draw(each, nil, t.freeOf, t.leftOf)
		} else {
			t.draw(each, &sender, t.shareOf(sender), t.leftOf)
		}
	}
	t.draw(gas-each*uint64(len(senders)), nil, t.freeOf, t.leftOf)
	return t.bill, true
}

// draw takes gas from one kind of room in every allotment, and then from the next kind. It counts towards a sender's share, if one is given.
func (t *tally) draw(gas uint64, sender *string, rooms ...func(i int) uint64) {
	for _, room := range rooms {
		for i, a := range t.terms {
			taken := min(gas, room(i))
			if taken == 0 {
				continue
			}
			entry, has := t.bill[a.name]
			if !has {
				entry.Shares = map[string]uint64{}
			}
			if entry.Gas += taken; sender != nil {
				entry.Shares[*sender] += taken
			}
			t.bill[a.name], t.gone[i], gas = entry, t.gone[i]+taken, gas-taken
		}
	}
}
