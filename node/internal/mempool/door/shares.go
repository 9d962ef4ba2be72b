package door

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/cespare/xxhash/v2"
	cmttypes "github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/mempool/typed"
)

const (
	// slots bounds the tables, however many clients and accounts there are. Those that share a slot are counted together.
	slots = 1 << 16
	// An account hogs the door as its part of all that is let in grows from busyAccount to hog. Under Zipf 1.1 the busiest sends an eighth.
	busyAccount, hog = 0.3, 0.5
	// A hog's transaction weighs 1, a new one of any other account newcomer, and the oldest that is being sent again veteran.
	// Without ages, chance would leave a few waiting for as long as a backlog lasts. See journal/one-door.md.
	newcomer, veteran = 0.86, 0.3
	// The oldest counts as no younger and no older than these.
	leastOld, mostOld = 5 * time.Second, time.Minute
)

// shares are what each address, and each account at that address, has lately had. Whoever has had less may join a longer queue.
//
// Nothing has been verified yet. So an account is counted apart at each address, and nobody elsewhere can use up its share.
type shares struct {
	seed              uint64
	clients, accounts tally
	refusals          *[slots]refusal
	latest            int64 // of those
	// oldest is the greatest age that has lately been seen.
	oldest time.Duration
	faded  time.Time
}

// A tally has the sum of its counts, and of their squares.
type tally struct {
	counts       *[slots]float32
	sum, squares float64
}

func newShares() shares {
	return shares{
		seed:    rand.Uint64(),
		clients: tally{counts: new([slots]float32)}, accounts: tally{counts: new([slots]float32)}, refusals: new([slots]refusal),
	}
}

// weight is from 0 to 1. It is small for an address that has had little, and otherwise goes by the transactions' accounts and ages.
func (s *shares) weight(from fair.Client, txs cmttypes.Txs, now time.Time) float64 {
	client, sum := s.keyOf(from), 0.0
	for _, tx := range txs {
		account, sequence := signerOf(from, tx)
		age := min(mostOld, s.refusalOf(account).age(account, sequence, s.paceOf(account), now))
		s.oldest = max(s.oldest, age, leastOld)
		byAge := newcomer - (newcomer-veteran)*float64(age)/float64(s.oldest)
		hogs := min(1, max(0, (s.accounts.share(s.slotOf(account))-busyAccount)/(hog-busyAccount)))
		sum += byAge + hogs*(1-byAge)
	}
	return s.clients.weight(client, len(txs)) * sum / float64(len(txs))
}

// paceOf is the interval at which an account's transactions have lately got in. A count stands for about leastTarget.
func (s *shares) paceOf(account uint64) time.Duration {
	return min(slowestPace, leastTarget/time.Duration(1+s.accounts.counts[s.slotOf(account)]))
}

func (s *shares) count(from fair.Client, txs cmttypes.Txs, now time.Time) {
	client := s.keyOf(from)
	s.clients.add(client, float64(len(txs)))
	for _, tx := range txs {
		account, sequence := signerOf(from, tx)
		s.accounts.add(s.slotOf(account), 1)
		s.refusalOf(account).noteEntry(account, sequence, now)
	}
}

func (s *shares) noteRefusal(from fair.Client, txs cmttypes.Txs, now time.Time) {
	s.latest = max(s.latest, now.UnixNano())
	for _, tx := range txs {
		account, sequence := signerOf(from, tx)
		s.refusalOf(account).note(account, sequence, s.paceOf(account), now)
	}
}

// followsARefusal is true of a transaction that would only wait in vain for its predecessor.
func (s *shares) followsARefusal(from fair.Client, tx cmttypes.Tx, now time.Time) bool {
	account, sequence := signerOf(from, tx)
	return s.refusalOf(account).precedes(account, sequence, now)
}

// refusalOf returns an account's record or, if it has none, the one that it would replace.
func (s *shares) refusalOf(account uint64) (r *refusal) {
	const ways = 4
	slot := s.slotOf(account)
	for i := range uint64(ways) {
		switch next := &s.refusals[(slot+i)%slots]; {
		case next.account == account:
			return next
		case r == nil || next.latest < r.latest:
			r = next
		}
	}
	return r
}

func (s *shares) keyOf(from fair.Client) uint64 {
	address := netip.Prefix(from).Addr().As16()
	return hash(s.seed, address[:])
}

// slotOf depends on the seed, so that nobody can choose an account's neighbours.
func (s *shares) slotOf(account uint64) uint64 {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], account)
	return hash(s.seed, encoded[:]) % slots
}

func hash(seed uint64, bytes []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(seed)
	_, _ = digest.Write(bytes) // which cannot fail
	return digest.Sum64()
}

// signerOf reads the first signer's key and sequence. All of a client's that name no key count as one account, with no sequence.
// The account's number is the same on every node, and nobody can make up a key that has another's.
func signerOf(from fair.Client, tx cmttypes.Tx) (account, sequence uint64) {
	const body, authInfo, signerInfo, publicKey, modeInfo, sequenceField = 1, 2, 1, 1, 2, 3
	envelope := typed.Fields(tx)
	envelope.Bytes(body)
	auth := envelope.Bytes(authInfo)
	signer := auth.Bytes(signerInfo)
	key := signer.Bytes(publicKey)
	if signer.Bytes(modeInfo); len(key) > 0 && len(signer) > 0 && signer[0] == sequenceField<<3 {
		sequence, _ = protowire.ConsumeVarint(signer[1:])
	}
	var room [128]byte
	address := netip.Prefix(from).Addr().As16()
	sum := sha256.Sum256(append(append(room[:0], address[:]...), key...))
	return binary.BigEndian.Uint64(sum[:]), sequence
}

func (s *shares) fade(now time.Time, halfLife time.Duration) {
	if now.Sub(s.faded) >= halfLife {
		s.faded, s.oldest = now, s.oldest/5*4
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

func (t *tally) share(key uint64) float64 { return float64(t.counts[key%slots]) / max(1, t.sum) }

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
