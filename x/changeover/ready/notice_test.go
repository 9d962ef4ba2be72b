package ready

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// node is all the parts that a stop meets. Its chain makes a block a second, if it makes any.
type node struct {
	mu         sync.Mutex
	now        Tip
	next       chan struct{}
	status     types.QueryValidatorStatusResponse
	notices    int
	takesFrom  int64
	neededFrom int64
	neededTo   int64
	leaversTo  int64 // until when other validators must stay
	failsUntil time.Time
	carries    bool
	switches   bool // the next block is the new set's
	lostRound  time.Duration
	doubt      error
	stalled    bool
	dropping   bool          // no notice reaches a block
	hung       chan struct{} // if set, the application answers nothing until it is closed
}

func (n *node) Tip() Tip         { n.mu.Lock(); defer n.mu.Unlock(); return n.now }
func (*node) Unfit(Status) error { return nil }
func (*node) Backlog() bool      { return false }

func (n *node) Next() <-chan struct{} { n.mu.Lock(); defer n.mu.Unlock(); return n.next }
func (n *node) Rival() error          { return n.doubt }
func (*node) AppHash(int64) []byte    { return make([]byte, 32) }

func (n *node) Submit([]byte) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.now.Height < n.takesFrom {
		return types.ErrStaleHeartbeat
	}
	n.notices++
	return nil
}

func (n *node) Query(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error) {
	if n.hung != nil {
		<-n.hung
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Now().Before(n.failsUntil) {
		return nil, errors.New("busy")
	}
	value, err := n.status.Marshal()
	return &abci.ResponseQuery{Value: value}, err
}

func (n *node) makeBlocks(ctx context.Context) {
	pace := max(n.Tip().Pace, time.Second)
	for time.Sleep(n.lostRound + pace); ctx.Err() == nil && !n.stalled; time.Sleep(pace) {
		n.mu.Lock()
		if n.now.Height++; n.notices > 0 && !n.dropping {
			n.status = types.QueryValidatorStatusResponse{GaveNotice: true}
		}
		n.status.MustStay = n.neededFrom <= n.now.Height && n.now.Height < n.neededTo
		n.status.Switched = n.status.Switched || n.switches
		n.status.LeaversStay = n.now.Height < n.leaversTo
		close(n.next)
		n.next = make(chan struct{})
		n.mu.Unlock()
	}
}

func senderOf(n Node) *Sender {
	key := ed25519.GenPrivKey()
	return New(Config{ChainID: "larkspur-1", Address: key.PubKey().Address(), Prefix: "cosmos", Key: key, Node: n, Watch: &Watch{}, Log: log.NewNopLogger()})
}

func TestAStopWaitsForItsNoticeAndNoLonger(t *testing.T) {
	sentryAtL := func(n *node) { n.status, n.carries = Status{Unknown: true, ChangingHands: true}, true }
	for name, c := range map[string]struct {
		setUp func(*node)
		sends bool
		takes time.Duration
	}{
		"the chain needs it":        {func(n *node) { n.neededTo = 25 }, true, 16 * time.Second},
		"for a long time":           {func(n *node) { n.neededTo = 1000 }, true, 991 * time.Second},
		"in blocks of 15 s":         {func(n *node) { n.now.Pace, n.status.MustStay, n.neededTo = 15*time.Second, true, 13 }, true, time.Minute},
		"in blocks of a minute":     {func(n *node) { n.now.Pace, n.status.MustStay, n.neededTo = time.Minute, true, 13 }, true, 4 * time.Minute},
		"needed, but in a stall":    {func(n *node) { n.stalled, n.status.MustStay = true, true }, true, stallTime},
		"a stall in blocks of 6 s":  {func(n *node) { n.stalled, n.status.MustStay, n.now.Pace = true, true, 6*time.Second }, true, 64 * time.Second},
		"a query fails at first":    {func(n *node) { n.failsUntil = time.Now().Add(450 * time.Millisecond) }, true, 2 * time.Second},
		"a sentry, with no plan":    {func(n *node) { n.status = Status{Unknown: true} }, false, 0},
		"a sentry, during a plan":   {func(n *node) { n.status = Status{Unknown: true, Pending: true} }, false, 3 * time.Second},
		"and its validator stays":   {func(n *node) { n.status, n.leaversTo = Status{Unknown: true, Pending: true}, 30 }, false, 22 * time.Second},
		"a sentry, after L+1":       {func(n *node) { n.status, n.carries = Status{Unknown: true, ChangingHands: true, Switched: true}, true }, false, 0},
		"a sentry, in a stall at L": {func(n *node) { sentryAtL(n); n.stalled, n.now.Committed = true, time.Now().Add(-5*time.Second) }, false, stallTime},
		"a sentry, before that":     {func(n *node) { sentryAtL(n); n.now.Committed, n.lostRound, n.switches = time.Now(), time.Hour, true }, false, time.Hour + 2*time.Second},
		"a sentry, in lost rounds":  {func(n *node) { n.status, n.lostRound = Status{Unknown: true, Pending: true}, 20*time.Second }, false, 23 * time.Second},
		"after H, for L":            {func(n *node) { n.status.NoticeHeight, n.status.MustStay, n.neededTo = 0, true, 11 }, false, 2 * time.Second},
		"its last block is H":       {func(n *node) { n.neededFrom, n.neededTo = 12, 13 }, true, 4 * time.Second},
		"and its block is slow":     {func(n *node) { n.status.MustStay, n.now.Overdue, n.neededTo = true, true, 13 }, true, 4 * time.Second},
		"until the chain has it":    {func(*node) {}, true, 2 * time.Second},
		"blocks take six seconds":   {func(n *node) { n.now.Pace = 6 * time.Second }, true, 12 * time.Second},
		"a proposer is absent":      {func(n *node) { n.now.Overdue, n.now.Committed, n.lostRound = true, time.Now(), 2*time.Second }, true, 4 * time.Second},
		"needed, but at a halt":     {func(n *node) { n.stalled, n.now.Halted, n.status.MustStay = true, true, true }, true, gossipTime},
		"the plan is a block old":   {func(n *node) { n.takesFrom = 11 }, true, 3 * time.Second},
		"no plan, or no seat":       {func(n *node) { n.status.NoticeHeight = 0 }, false, 0},
		"it is behind":              {func(n *node) { n.now.Following = false }, false, 0},
		"its guard withholds":       {func(n *node) { n.doubt = errors.New("a twin") }, false, 0},
		"proposers drop it":         {func(n *node) { n.dropping = true }, true, noticeTime},
		"the chain has halted":      {func(n *node) { n.stalled, n.now.Overdue = true, true }, true, gossipTime},
		"the application hangs":     {func(n *node) { n.hung = make(chan struct{}) }, false, noticeTime},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := &node{next: make(chan struct{}), status: types.QueryValidatorStatusResponse{NoticeHeight: 8}}
				n.now.Height, n.now.Following = 10, true
				c.setUp(n)
				r := senderOf(n)
				r.cfg.CarriesLastBlock = n.carries
				var stayed atomic.Int64
				signalled, stop := context.WithCancel(t.Context())
				running, cancel := r.AfterNotice(signalled, func() { stayed.Add(1) })
				defer cancel()
				go n.makeBlocks(running)

				began := time.Now()
				stop()
				<-running.Done()
				require.Equal(t, c.takes, time.Since(began))
				synctest.Wait()
				require.Equal(t, c.sends, n.notices > 0)
				require.LessOrEqual(t, c.takes-time.Duration(stayed.Load())*time.Second, noticeTime, "the stop would be taken to hang")
				if n.hung != nil {
					close(n.hung)
				}
				time.Sleep(2 * time.Minute) // for the blocks to end
			})
		})
	}
}

func TestAStopDoesNotRelyOnANoticeThatItsHeartbeatIsAboutToUndo(t *testing.T) {
	requireNoticeAfterHeartbeat(t, types.QueryValidatorStatusResponse{GaveNotice: true, HeartbeatHeight: 8})
}

func TestAStopGivesNoticeForTheSeatThatItsHeartbeatIsAboutToGain(t *testing.T) {
	requireNoticeAfterHeartbeat(t, types.QueryValidatorStatusResponse{Pending: true, HeartbeatHeight: 8})
	requireNoticeAfterHeartbeat(t, types.QueryValidatorStatusResponse{HeartbeatHeight: 8}) // for a held update
}

// Two stay, and both notices lapse. Each then seems free, since the chain counts on the other.
func TestAStopWhoseNoticeHasLapsedStaysUntilANewOneStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pace = 15 * time.Second
		n := &node{next: make(chan struct{}), status: Status{NoticeHeight: 8}, now: Tip{Height: 10, Following: true, Pace: pace}, neededTo: 27}
		signalled, stop := context.WithCancel(t.Context())
		running, cancel := senderOf(n).AfterNotice(signalled, func() {})
		defer cancel()
		go n.makeBlocks(running)
		stop()

		time.Sleep(16*pace + pace/2)
		n.mu.Lock()
		n.status, n.notices, n.dropping = Status{NoticeHeight: 26}, 0, true
		n.mu.Unlock()
		time.Sleep(2 * pace)
		require.NoError(t, running.Err(), "it left with no notice standing")

		n.mu.Lock() // both new notices land
		n.dropping, n.neededTo = false, 40
		n.mu.Unlock()
		time.Sleep(10 * pace)
		require.NoError(t, running.Err(), "it left while it was needed")
		time.Sleep(10 * pace)
		require.Error(t, running.Err())
	})
}

func TestAStopEndsWhenAnotherNodeOfItsKeyUndoesItsNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{next: make(chan struct{}), status: Status{NoticeHeight: 8}, now: Tip{Height: 10, Following: true}, neededTo: 1000}
		signalled, stop := context.WithCancel(t.Context())
		running, cancel := senderOf(n).AfterNotice(signalled, func() {})
		defer cancel()
		go n.makeBlocks(running)
		stop()
		time.Sleep(1500 * time.Millisecond)
		n.mu.Lock()
		n.status, n.dropping = Status{NoticeHeight: 10, Counted: true}, true
		n.mu.Unlock()
		time.Sleep(3 * time.Second)
		require.Error(t, running.Err())
	})
}

func TestANodeThatCarriesTheLastBlockStaysUntilTheNewSetHasCommittedOne(t *testing.T) {
	for carries, stays := range map[bool]bool{true: true, false: false} {
		synctest.Test(t, func(t *testing.T) {
			n := &node{next: make(chan struct{}), status: Status{ChangingHands: true}, now: Tip{Height: 10, Following: true}}
			r := senderOf(n)
			r.cfg.CarriesLastBlock = carries
			signalled, stop := context.WithCancel(t.Context())
			running, cancel := r.AfterNotice(signalled, func() {})
			defer cancel()
			stop()
			time.Sleep(time.Hour) // the new set is away
			require.Equal(t, stays, running.Err() == nil)

			n.mu.Lock()
			n.status.MayLeave = true
			n.mu.Unlock()
			go n.makeBlocks(running)
			time.Sleep(3 * time.Second)
			require.Error(t, running.Err())
		})
	}
}

// requireNoticeAfterHeartbeat stops a node whose answer to a status has yet to reach a block.
func requireNoticeAfterHeartbeat(t *testing.T, status types.QueryValidatorStatusResponse) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{next: make(chan struct{}), dropping: true, status: status}
		n.now.Height, n.now.Following = 10, true
		r := senderOf(n)
		require.NoError(t, r.answer(n.status))
		signalled, stop := context.WithCancel(t.Context())
		running, cancel := r.AfterNotice(signalled, func() {})
		defer cancel()
		go n.makeBlocks(running)
		stop()

		time.Sleep(1500 * time.Millisecond)
		n.mu.Lock() // the next block has the heartbeat
		n.status, n.notices, n.dropping = types.QueryValidatorStatusResponse{NoticeHeight: 10}, 0, false
		n.mu.Unlock()
		time.Sleep(time.Minute)
		require.True(t, n.status.GaveNotice)
	})
}
