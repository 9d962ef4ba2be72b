package courier

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cometbft/cometbft/light"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
)

const (
	// An endpoint is behind if the chain is ahead of it by both of these.
	behindBy, behindByBlocks = 5 * time.Second, 2
	// Such an endpoint has its turns all the same, since the others may all be liars: after so many times its lag, or this often.
	pardonAfterLags, pardonEvery = 20, time.Hour
)

// laggards takes away the turns of endpoints that are behind, on whose word work is planned that the chains will refuse.
// A liar can claim any height, so it takes a header to which the endpoint's own validators lead.
type laggards struct {
	chain *ibcclient.Chain
	lags  []lag // by endpoint
}

type lag struct {
	lacks     *cmttypes.Header // proven; nil unless the endpoint is behind
	by        time.Duration
	since     time.Time
	nextProof time.Time
}

func newLaggards(chain *ibcclient.Chain) laggards {
	return laggards{chain, make([]lag, chain.Endpoints())}
}

// judge takes each endpoint's newest header, or nil.
func (l laggards) judge(ctx context.Context, headers []*cmttypes.Header, now time.Time) {
	var judging sync.WaitGroup
	for i, own := range headers {
		if own == nil {
			continue
		}
		judging.Go(func() {
			l.lags[i].update(ctx, l.chain, i, own, headers, now)
			l.chain.SetBehind(i, l.lags[i].lacks != nil)
		})
	}
	judging.Wait()
}

func (l *lag) update(ctx context.Context, chain *ibcclient.Chain, endpoint int, own *cmttypes.Header, others []*cmttypes.Header, now time.Time) {
	if l.lacks == nil {
		l.since = now
	} else if l.isPardoned(now) {
		if l.prove(ctx, chain, endpoint, own, others, now); l.isPardoned(now) { // the lag of one that is stuck has grown meanwhile
			l.lacks, l.nextProof = nil, now.Add(time.Duration(len(others))*surveyEvery)
		}
	}
	if isFarAhead(l.lacks, own) || now.Before(l.nextProof) {
		return
	}
	l.lacks = nil
	l.prove(ctx, chain, endpoint, own, others, now)
}

func (l *lag) isPardoned(now time.Time) bool {
	return now.Sub(l.since) > min(pardonAfterLags*l.by, pardonEvery)
}

// prove notes the lag, if another endpoint shows it.
func (l *lag) prove(ctx context.Context, chain *ibcclient.Chain, endpoint int, own *cmttypes.Header, others []*cmttypes.Header, now time.Time) {
	for _, other := range rand.Perm(len(others)) {
		if !isFarAhead(others[other], own) {
			continue
		}
		tip := provenTip(ctx, chain, other, own)
		if tip == nil {
			l.nextProof = now.Add(surveyEvery)
			return
		}
		// Its header may only have aged while a slower endpoint answered.
		if fresh, err := chain.Latest(chain.Only(ctx, endpoint)); err != nil || tip.Height-fresh.Height >= behindByBlocks {
			l.lacks, l.by = tip, min(tip.Time.Sub(own.Time), pardonEvery)
		}
		return
	}
}

func isFarAhead(header, of *cmttypes.Header) bool {
	return header != nil && header.Height-of.Height >= behindByBlocks && header.Time.Sub(of.Time) > behindBy
}

// provenTip is an endpoint's newest header, if that is far ahead of another and follows from it.
func provenTip(ctx context.Context, chain *ibcclient.Chain, endpoint int, from *cmttypes.Header) *cmttypes.Header {
	next, err := chain.Validators(ctx, from.Height+1, from.NextValidatorsHash)
	if err != nil {
		return nil
	}
	ctx = chain.Only(ctx, endpoint)
	tip, err := chain.Tip(ctx)
	if err != nil || !isFarAhead(tip.Header, from) {
		return nil
	}
	if _, err := ibcclient.FindPath(ctx, chain, ibcclient.Trust{Height: from.Height, Next: next, Level: light.DefaultTrustLevel}, tip, ibcclient.Bisect); err != nil {
		return nil
	}
	return tip.Header
}
