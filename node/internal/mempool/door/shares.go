package door

import (
	"hash/maphash"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/mempool/typed"
)

const (
	// slots bounds the tables, however many clients and accounts there are. Those that share a slot are counted together.
	slots = 1 << 16
	// accountWeight is the part of a request's weight that goes by its accounts. The rest goes by its address.
	accountWeight = 0.25
	// refusalKept is how long an account's later transactions are refused with one, unless that is sent again.
	refusalKept = time.Second
)

// shares are what each address, and each account at that address, has lately had. Whoever has had less may join a longer queue.
//
// Nothing has been verified yet. So an account is counted apart at each address, and nobody elsewhere can use up its share.
type shares struct {
	seed              maphash.Seed
	clients, accounts tally
	refusals          *[slots]refusal
	faded             time.Time
}

// A tally has the sum of its counts, and of their squares.
type tally struct {
	counts       *[slots]float32
	sum, squares float64
}

// A refusal is the lowest sequence of an account that has been turned away.
type refusal struct {
	account, sequence uint64
	until             int64 // in Unix nanoseconds
}

func newShares() shares {
	return shares{
		seed:    maphash.MakeSeed(),
		clients: tally{counts: new([slots]float32)}, accounts: tally{counts: new([slots]float32)}, refusals: new([slots]refusal),
	}
}

// weight is about 0 for a request of those who have had least, and 1 for one of those who have had most.
func (s *shares) weight(from fair.Client, txs cmttypes.Txs) float64 {
	client, accounts := maphash.Comparable(s.seed, from), 0.0
	for _, tx := range txs {
		account, _ := s.signerOf(client, tx)
		accounts += s.accounts.weight(account, 1)
	}
	return (1-accountWeight)*s.clients.weight(client, len(txs)) + accountWeight*accounts/float64(len(txs))
}

func (s *shares) count(from fair.Client, txs cmttypes.Txs) {
	client := maphash.Comparable(s.seed, from)
	s.clients.add(client, float64(len(txs)))
	for _, tx := range txs {
		account, sequence := s.signerOf(client, tx)
		s.accounts.add(account, 1)
		if r := &s.refusals[account%slots]; r.account == account && r.sequence >= sequence {
			*r = refusal{}
		}
	}
}

func (s *shares) noteRefusal(from fair.Client, txs cmttypes.Txs, now time.Time) {
	client := maphash.Comparable(s.seed, from)
	for _, tx := range txs {
		account, sequence := s.signerOf(client, tx)
		if r := &s.refusals[account%slots]; !r.precedes(account, sequence, now) {
			*r = refusal{account, sequence, now.Add(refusalKept).UnixNano()}
		}
	}
}

// followsARefusal is true of a transaction that would only wait in vain for its predecessor.
func (s *shares) followsARefusal(from fair.Client, tx cmttypes.Tx, now time.Time) bool {
	account, sequence := s.signerOf(maphash.Comparable(s.seed, from), tx)
	return s.refusals[account%slots].precedes(account, sequence, now)
}

func (r *refusal) precedes(account, sequence uint64, now time.Time) bool {
	return r.account == account && r.sequence < sequence && now.UnixNano() < r.until
}

// signerOf reads the first signer's key and sequence. All of a client's that name no key count as one account, with no sequence.
func (s *shares) signerOf(client uint64, tx cmttypes.Tx) (account, sequence uint64) {
	const body, authInfo, signerInfo, publicKey, modeInfo, sequenceField = 1, 2, 1, 1, 2, 3
	envelope := typed.Fields(tx)
	envelope.Bytes(body)
	auth := envelope.Bytes(authInfo)
	signer := auth.Bytes(signerInfo)
	key := signer.Bytes(publicKey)
	if signer.Bytes(modeInfo); len(key) > 0 && len(signer) > 0 && signer[0] == sequenceField<<3 {
		sequence, _ = protowire.ConsumeVarint(signer[1:])
	}
	return client ^ maphash.Bytes(s.seed, key), sequence
}

func (s *shares) fade(now time.Time, halfLife time.Duration) {
	if now.Sub(s.faded) >= halfLife {
		s.faded = now
		s.clients.halve()
		s.accounts.halve()
	}
}

// weight compares what one would have had with what the sender of a typical transaction has had. It is at most 1.
func (t *tally) weight(key uint64, more int) float64 {
	if t.sum == 0 {
		return 1
	}
	return min(1, (float64(t.counts[key%slots])+float64(more))*t.sum/t.squares)
}

func (t *tally) add(key uint64, more float64) {
	had := float64(t.counts[key%slots])
	t.counts[key%slots] = float32(had + more)
	t.sum, t.squares = t.sum+more, t.squares+more*(2*had+more)
}

func (t *tally) halve() {
	if t.sum == 0 {
		return
	}
	if t.sum, t.squares = t.sum/2, t.squares/4; t.sum < 1 {
		*t.counts, t.sum, t.squares = [slots]float32{}, 0, 0
		return
	}
	for i, count := range t.counts {
		if count > 0.01 {
			t.counts[i] = count / 2
		} else {
			t.counts[i] = 0
		}
	}
}
