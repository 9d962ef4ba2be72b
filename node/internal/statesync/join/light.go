package join

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/light"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/pace"
	"example.org/changeover/node/internal/remote"
)

const (
	lightTimeout = 30 * time.Second
	// In haste, the others have a grace once one server has answered. One that misses it is not
	// waited for during benchTime, and then has a longer one, in case it is only far away.
	firstGrace, longestGrace = 2 * time.Second, 8 * time.Second
	benchTime                = time.Minute
)

// haste says whether the slower servers are waited for. A forger is always the fastest, since it need not search for a
// handoff. So haste is only for what guides a download, and never for the answer that the node is to start from.
type haste bool

const hasty, patient haste = true, false

// lightClient has each server prove its own answer from the trusted block, so one
// that is down is in no other's way. Those that do prove one must agree.
//
// CometBFT's light.Client is not used. It needs two servers at once, and below the trusted height it lets one complete another's lie.
type lightClient struct {
	genesis *cmttypes.GenesisDoc
	servers []string
	trust   light.TrustOptions

	dialled []*server
	turn    int
}

func (l *lightClient) dial() error {
	if l.dialled != nil {
		return nil
	}
	if err := l.trust.ValidateBasic(); err != nil {
		return err
	}
	servers, err := remote.Dial(l.servers)
	for _, rpc := range servers {
		l.dialled = append(l.dialled, &server{rpc: rpc, chainID: l.genesis.ChainID, trust: l.trust, fetches: map[int64]*fetch{}, grace: firstGrace})
	}
	if len(servers) == 0 {
		return cmp.Or(err, errors.New("config.toml names no rpc_servers"))
	}
	return nil
}

// answer is what one server has proven.
type answer struct {
	from   *server
	block  *cmttypes.LightBlock // the highest that it rests on
	result Result
	value  []byte
	err    error
}

// ask returns at least one answer, in the order of the servers.
func (l *lightClient) ask(ctx context.Context, how haste, question func(context.Context, *server) answer) (proven []answer, failures error) {
	if err := l.dial(); err != nil {
		return nil, err
	}
	for _, a := range l.gather(ctx, how, question) {
		if a.err == nil {
			a.err = l.crossCheck(ctx, a)
		}
		if a.err == nil {
			proven = append(proven, a)
		} else if failures = errors.Join(failures, fmt.Errorf("%s: %w", a.from.rpc, a.err)); errors.Is(a.err, errFork) {
			return nil, failures
		}
	}
	if len(proven) == 0 {
		return nil, failures
	}
	return proven, nil
}

// gather asks all the servers at once, and returns when none is at work any more.
func (l *lightClient) gather(ctx context.Context, how haste, question func(context.Context, *server) answer) []answer {
	answers, done := make([]answer, len(l.dialled)), make([]chan struct{}, len(l.dialled))
	asking, stop := context.WithTimeout(pace.As(ctx, pace.Vital), lightTimeout)
	defer stop()
	succeeded := make(chan bool, len(l.dialled))
	for i, s := range l.dialled {
		done[i] = make(chan struct{})
		go func() {
			defer close(done[i])
			defer func() { answers[i].from = s; succeeded <- answers[i].err == nil }()
			defer admit.Recover(&answers[i].err)
			s.forget()
			answers[i] = question(asking, s)
		}()
	}
	for range l.dialled {
		if <-succeeded && how == hasty {
			break
		}
	}
	first := time.Now()
	for i, s := range l.dialled {
		if time.Since(s.late) < benchTime {
			continue
		}
		select {
		case <-done[i]:
		case <-time.After(time.Until(first.Add(s.grace))):
			select {
			case <-done[i]:
			default:
				s.late, s.grace = time.Now(), min(2*s.grace, longestGrace)
			}
		}
	}
	stop()
	for i := range done {
		<-done[i]
	}
	return answers
}

// unverifiedHeaders returns as many as some server will give, from a height downwards.
func (l *lightClient) unverifiedHeaders(ctx context.Context, top, count int64) []*cmttypes.Header {
	l.turn++ // or a server that lies would always have the only word
	for i := range l.dialled {
		if headers := l.dialled[(i+l.turn)%len(l.dialled)].headers(ctx, top, count); len(headers) > 0 {
			return headers
		}
	}
	return nil
}

func (l *lightClient) tip(ctx context.Context) (*cmttypes.Header, error) {
	answers, err := l.ask(ctx, hasty, func(ctx context.Context, s *server) (a answer) {
		a.block, a.err = s.tip(ctx)
		return a
	})
	if err != nil {
		return nil, err
	}
	return slices.MaxFunc(answers, func(a, b answer) int { return byHeight(a.block, b.block.Height) }).block.Header, nil
}

// warmUp gets in touch with the servers while the node waits for peers, and returns how long it took. A failure will be met again.
func (l *lightClient) warmUp(ctx context.Context) time.Duration {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = l.header(ctx, l.trust.Height)
	return time.Since(began)
}

func (l *lightClient) header(ctx context.Context, height int64) (*cmttypes.Header, error) {
	answers, err := l.ask(ctx, hasty, func(ctx context.Context, s *server) (a answer) {
		a.block, a.err = s.block(ctx, height)
		return a
	})
	if err != nil {
		return nil, err
	}
	return answers[0].block.Header, nil
}

// vouch returns what the chain's validators signed about a height. It needs the
// two blocks after it too, so on a stalled chain the newest height will not do.
func (l *lightClient) vouch(ctx context.Context, height int64) (Result, error) {
	answers, err := l.ask(ctx, patient, func(ctx context.Context, s *server) (a answer) {
		a.result, a.block, a.err = s.vouch(ctx, height, l.genesis)
		return a
	})
	if err != nil {
		return Result{}, err
	}
	if len(answers) == 1 {
		if err := l.hearWitnesses(ctx, answers[0]); err != nil {
			return Result{}, err
		}
	}
	// No hash covers the order of proposers, so a majority proves nothing, and the servers must agree.
	for _, a := range answers[1:] {
		if !sameProposers(answers[0].result.State, a.result.State) {
			return Result{}, fmt.Errorf("%w: take the false one of %s and %s out of rpc_servers", errProposers, answers[0].from.rpc, a.from.rpc)
		}
	}
	return answers[0].result, nil
}
