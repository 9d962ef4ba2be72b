package mempool

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/mempool/door"
)

// sized has so much waiting, and room for so many more. A check takes a millisecond, and that of no bytes never ends.
type sized struct {
	Backend
	waiting, room atomic.Int64

	mu    sync.Mutex
	taken []string
}

func (s *sized) Backlog() (waiting door.Queue, room int) {
	return door.Queue{Size: int(s.waiting.Load())}, int(s.room.Load())
}

func (s *sized) Admit(ctx context.Context, offer Offer) error {
	if len(offer.Tx) == 0 {
		return neverInTurn{}.Admit(ctx, offer)
	} else if len(offer.Tx) > 1000 || s.room.Load() == 0 && !IsAllProtocol(offer.Tx) {
		return ErrFull
	}
	time.Sleep(time.Millisecond)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.taken = append(s.taken, string(offer.Tx)); !IsAllProtocol(offer.Tx) {
		s.room.Add(-1)
	}
	return s.Backend.Admit(ctx, offer)
}

func frontOfSized(t *testing.T, waiting, room int64) (*Front, *sized) {
	f := afterBlock(t, nil)
	s := &sized{Backend: f.Backend}
	s.waiting.Store(waiting)
	s.room.Store(room)
	f.Backend, f.strained = s, func() bool { return false }
	return f, s
}

// offerAll returns the refusals of one request.
func (f *Front) offerAll(ctx context.Context, txs ...string) (refusals []error) {
	var batch []Request
	for _, tx := range txs {
		batch = append(batch, Request{Tx: cmttypes.Tx(tx)})
	}
	for _, b := range f.beginCalls(ctx, batch) {
		refusals = append(refusals, b.refusal)
	}
	return refusals
}

func aVote() string {
	body, _ := (&txtypes.TxBody{Messages: []*codectypes.Any{{TypeUrl: "/cosmos.gov.v1.MsgVote"}}}).Marshal()
	tx, _ := (&txtypes.TxRaw{BodyBytes: body}).Marshal()
	return string(tx)
}

func TestWhatTheDoorRefusesReachesNoBackendAndWhatIsHeldOrKeepsTheChainRunningPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, s := frontOfSized(t, 0, 100)
		require.Equal(t, []error{nil}, f.offerAll(t.Context(), "held"))
		s.waiting.Store(1_000_000)
		time.Sleep(time.Second)
		began := time.Now()
		require.Equal(t, []error{errOverloaded, nil, errOverloaded}, f.offerAll(t.Context(), "new", "held", "/cosmos.gov. in a memo"))
		require.Zero(t, time.Since(began))
		require.Equal(t, []error{errOverloaded, nil}, f.offerAll(t.Context(), "new", aVote()))
		require.Equal(t, []string{"held", aVote()}, s.taken)
	})
}

func TestTheDoorCountsWhatWaitsForItsCheckUntilThatEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := frontOfSized(t, 0, 100)
		crowd, hangUp := context.WithCancel(t.Context())
		go f.offerAll(crowd, make([]string, 10_000)...)
		time.Sleep(time.Second)
		require.Equal(t, []error{errOverloaded}, f.offerAll(t.Context(), "late"))
		hangUp()
		time.Sleep(time.Second)
		require.Equal(t, []error{nil}, f.offerAll(t.Context(), "late"))
	})
}

func TestAFloodOfRefusalsIsAnsweredInTimeAndSaysWhatWasNotLookedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := frontOfSized(t, 1_000_000, 100)
		f.strained = func() bool { return true }
		tx, began := larkspurtest.Payment(t, people, 1, 0, 0), time.Now()
		var flood sync.WaitGroup
		var unlooked atomic.Int64
		for range 3000 {
			flood.Go(func() {
				answer, _ := f.begin(t.Context(), Request{Tx: tx, Since: time.Now()})
				if _, err := answer(); err != nil && errors.Is(err, errFlooded) {
					unlooked.Add(1)
				}
			})
		}
		flood.Wait()
		require.InDelta(t, 2000, unlooked.Load(), 2)
		require.LessOrEqual(t, time.Since(began), LongestWait)
	})
}

// parking has each transaction wait for its predecessor.
type parking struct{ Backend }

func (p parking) Admit(ctx context.Context, offer Offer) error {
	offer.StepAside()
	return p.Backend.Admit(ctx, offer)
}

// Or else a client could have others refused by holding back its own transactions.
func TestAWaitForAPredecessorIsNotTimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, s := frontOfSized(t, 0, 100)
		f.offerAll(t.Context(), "first", "in turn")
		time.Sleep(time.Second)
		f.Backend = parking{s}
		f.offerAll(t.Context(), "early")
		var timed []cmttypes.TxKey
		f.door.Committed(0, func(key cmttypes.TxKey) door.Fate {
			timed = append(timed, key)
			return door.Ran
		}, time.Now())
		require.Equal(t, []cmttypes.TxKey{cmttypes.Tx("in turn").Key()}, timed, "nor is any but a request's last")
	})
}

func TestRoomInAFullBackendGoesToTheOldestRequest(t *testing.T) {
	for _, anyOrder := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, s := frontOfSized(t, 0, 0)
			f.AnyOrder = anyOrder
			var clients sync.WaitGroup
			refusals, began := make([][]error, 5), time.Now()
			for i := range refusals {
				clients.Go(func() { refusals[i] = f.offerAll(t.Context(), fmt.Sprint(i)) })
				time.Sleep(time.Millisecond)
			}
			require.Equal(t, []error{nil}, f.offerAll(t.Context(), aVote()), "governance does not wait in that line")
			s.room.Store(3)
			clients.Wait()
			require.ElementsMatch(t, []string{aVote(), "0", "1", "2"}, s.taken)
			require.ErrorIs(t, refusals[3][0], ErrFull)
			require.InDelta(t, LongestWait, time.Since(began), float64(roomPoll))
			require.Zero(t, f.roomLine.Len())
			require.Zero(t, f.promised.Load())
		})
	}
}

func TestWhatHasNoRoomForItsOwnSakeHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, s := frontOfSized(t, 0, 0)
		bulky, began := make(chan []error), time.Now()
		go func() { bulky <- f.offerAll(t.Context(), string(make([]byte, 2000))) }()
		time.AfterFunc(time.Second, func() { s.room.Store(1) })
		time.Sleep(time.Millisecond)
		require.Equal(t, []error{nil}, f.offerAll(t.Context(), "small"))
		require.ErrorIs(t, (<-bulky)[0], ErrFull)
		require.Less(t, time.Since(began), 2*time.Second)
	})
}

// neverInTurn is a backend whose line for checks does not move.
type neverInTurn struct{ Backend }

func (neverInTurn) Admit(ctx context.Context, _ Offer) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestABroadcastThatWaitsForItsCheckIsAnsweredWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := afterBlock(t, nil), time.Now()
		f.Backend = neverInTurn{f.Backend}
		client, hangUp := context.WithTimeout(t.Context(), time.Hour)
		defer hangUp()
		answer, _ := f.begin(client, Request{Tx: larkspurtest.Payment(t, people, 1, 0, 0), Since: began, Patient: true})
		_, err := answer()
		require.LessOrEqual(t, time.Since(began), time.Minute)
		require.ErrorIs(t, err, ErrFull)
	})
}

// gapped has each transaction that begins with "early" wait so long for its predecessor.
type gapped struct {
	Backend
	gap time.Duration
}

func (g gapped) Admit(ctx context.Context, offer Offer) error {
	if strings.HasPrefix(string(offer.Tx), "early") {
		offer.StepAside()
		time.Sleep(g.gap)
	}
	return g.Backend.Admit(ctx, offer)
}

// refusedBesideGaps counts the refusals of a client that sends two payments a second. Another sends 200, in batches of ten
// that each wait for a predecessor. Every block runs all that the backend has taken.
func refusedBesideGaps(t *testing.T, gap time.Duration) (refused int) {
	synctest.Test(t, func(t *testing.T) {
		f, s := frontOfSized(t, 0, 100_000)
		f.Backend = gapped{s, gap}
		gappy, other := fair.ClientAt("10.0.0.1:1"), fair.ClientAt("10.0.0.2:1")
		var batches sync.WaitGroup
		defer batches.Wait()
		for i := range 600 {
			batch := []Request{{Tx: fmt.Append(nil, "early", i), From: gappy}}
			for next := range 9 {
				batch = append(batch, Request{Tx: fmt.Append(nil, "next", i, next), From: gappy})
			}
			batches.Go(func() { f.beginCalls(t.Context(), batch) })
			time.Sleep(50 * time.Millisecond)
			if i%10 == 0 && f.beginCalls(t.Context(), []Request{{Tx: fmt.Append(nil, "good", i), From: other}})[0].refusal != nil {
				refused++
			}
			if i%20 == 0 {
				s.mu.Lock()
				f.door.Committed(len(s.taken), func(cmttypes.TxKey) door.Fate { return door.Ran }, time.Now())
				s.taken = nil
				s.mu.Unlock()
			}
		}
	})
	return refused
}

func TestOneClientsGapsHaveNoOtherClientRefusedByAnIdleNode(t *testing.T) {
	require.Zero(t, refusedBesideGaps(t, 0))
	require.Zero(t, refusedBesideGaps(t, 7*time.Second), "the other client is refused")
}
