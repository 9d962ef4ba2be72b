package web

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/wait"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

const (
	glanceEvery = time.Second
	detailEvery = 2 * time.Second
	// attentionSpan is how long after the last request somebody is taken to be looking.
	attentionSpan = time.Minute
)

// Live follows a network, and serves the page, and /metrics for Prometheus.
type Live struct {
	Network gather.Network
	// Waits, if set, says how long payments have waited since it was last called. By default that is
	// judged from a node's mempool.
	Waits func() (typical, slowest time.Duration, paid bool)
	// Thrifty leaves links and nodes alone while nobody is looking.
	Thrifty bool

	mu      sync.Mutex
	glance  *overview.Picture
	detail  *overview.Picture // for its links, nodes and governance
	signers []types.Signer
	failure error
	plots   Plots
	asked   time.Time
}

// Serve answers on the listener until ctx ends.
func (l *Live) Serve(ctx context.Context, listener net.Listener) error {
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	following.Go(func() { l.followChain(ctx) })
	following.Go(func() { l.followDetail(ctx) })

	server := &http.Server{Handler: l.handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, MaxHeaderBytes: 32 << 10}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (l *Live) handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(overview.Metrics(func() *overview.Picture {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.picture()
	}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		_ = WritePage(w, l.Network.Chain.ID(), nil, "") // it fails only if the reader has gone
	})
	mux.HandleFunc("GET /view.json", func(w http.ResponseWriter, _ *http.Request) {
		text, err := l.view()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(text)
	})
	return mux
}

// picture is the latest glance with the latest detail, or nil. The caller holds the lock.
func (l *Live) picture() *overview.Picture {
	l.asked = time.Now()
	if l.glance == nil {
		return nil
	}
	p := *l.glance
	if p.Links = nil; l.detail != nil {
		p.Links = []overview.Link{}
		p.Nodes, p.Unread, p.Governance = l.detail.Nodes, l.detail.Unread, l.detail.Governance
		for _, link := range l.detail.Links {
			p.Links = append(p.Links, link.Judged(&p))
		}
	}
	return &p
}

func (l *Live) view() ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	view := View{Title: l.Network.Chain.ID(), Headline: "Asking the chain…"}
	if p := l.picture(); p != nil {
		view = ViewOf(p)
		view.Plots, view.Signers = &l.plots, SignersOf(p, l.signers)
	}
	if l.failure != nil {
		view.Badge, view.Tone, view.Notices = "Out of date", Bad, append(view.Notices, l.failure.Error())
	}
	return json.Marshal(view)
}

func (l *Live) followChain(ctx context.Context) {
	gatherer, pulse := gather.New(l.Network), &pulse{chain: l.Network.Chain}
	waits, note := l.Waits, "from when it was due until its client saw it in a block"
	if waits == nil {
		waits, note = func() (time.Duration, time.Duration, bool) { return pulse.waits(ctx) }, "of the oldest in one node's mempool, to the second"
	}
	for next := time.Now(); wait.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(glanceEvery)
		p, err := gatherer.Glance(ctx)
		typical, slowest, paid := waits()
		var blocks []block
		if err == nil {
			blocks = pulse.blocksUpTo(ctx, p.Height)
		}

		l.mu.Lock()
		l.failure, l.plots.WaitNote = err, note
		if paid {
			l.plots.Typical.Add(time.Now(), typical.Seconds())
			l.plots.Slowest.Add(time.Now(), slowest.Seconds())
		}
		if err == nil {
			l.glance = p
			l.plots.record(p, blocks)
		}
		l.mu.Unlock()
	}
}

// followDetail runs apart, so that a link or a node that hangs does not hold the rest up.
func (l *Live) followDetail(ctx context.Context) {
	gatherer := gather.New(l.Network)
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		l.mu.Lock()
		unwatched := l.Thrifty && time.Since(l.asked) > attentionSpan
		if unwatched {
			l.detail, l.signers = nil, nil
		}
		l.mu.Unlock()
		if pause = detailEvery / 10; unwatched {
			continue
		}
		pause = detailEvery
		if p, err := gatherer.Take(ctx); err == nil {
			answer, err := types.NewQueryClient(l.Network.Chain).Signers(ctx, &types.QuerySignersRequest{})
			if err != nil {
				p.Unread = append(p.Unread, "the signers' missed blocks and pay: "+gather.Brief(err))
			}
			l.mu.Lock()
			if l.detail, l.signers = p, answer.GetSigners(); len(p.Nodes) > 0 {
				l.plots.Synced.Add(p.Taken, 100*p.Synced())
			}
			l.mu.Unlock()
		}
	}
}
