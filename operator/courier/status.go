package courier

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.org/changeover/internal/ibcclient"
)

// Status is the state of one thing that a courier looks after. /status serves a list of them.
type Status struct {
	Chain   string `json:"chain"`
	Subject string `json:"subject"` // such as "client 07-tendermint-0" or "provider channel"
	Risk
	Since   time.Time `json:"since"`            // when the risk last changed
	Paid    int       `json:"paid"`             // transactions that this process has got through, packets aside
	Height  int64     `json:"height,omitempty"` // of a client
	Expires time.Time `json:"expires,omitzero"` // of a client

	Rescued  int    `json:"rescued,omitempty"`   // packets, acknowledgements and timeouts that this process has carried
	GasSpent uint64 `json:"gas_spent,omitempty"` // of a budget, in the last 24 hours
	GasLimit uint64 `json:"gas_limit,omitempty"` // of a budget, just now
}

// statusBoard gathers what every part of the courier has to say, for the log, /status and /metrics.
type statusBoard struct {
	log *slog.Logger

	mu    sync.Mutex
	lines []*line
}

// line is one subject's place on the board.
type line struct {
	statusBoard *statusBoard
	log         *slog.Logger
	status      Status
}

func (b *statusBoard) line(chain, subject string) *line {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := &line{statusBoard: b, log: b.log.With("chain", chain, "subject", subject), status: Status{Chain: chain, Subject: subject, Since: time.Now()}}
	b.lines = append(b.lines, l)
	return l
}

// remove takes the subject off the board.
func (l *line) remove() {
	b := l.statusBoard
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lines = slices.DeleteFunc(b.lines, func(other *line) bool { return other == l })
}

// report logs a risk when it arises, changes its cause or passes, and not while it lasts.
func (l *line) report(risk Risk) {
	l.statusBoard.mu.Lock()
	was := l.status.Cause
	l.status.Risk = risk
	if risk.Cause != was {
		l.status.Since = time.Now()
	}
	l.statusBoard.mu.Unlock()

	switch risk.Cause {
	case was:
	case "":
		l.log.Info("no longer at risk", "was", was)
	default:
		l.log.Warn("at risk", "risk", risk.Cause, "detail", risk.Detail)
	}
}

func (l *line) reportClient(client *ibcclient.Client, risk Risk) {
	if client != nil {
		l.statusBoard.mu.Lock()
		l.status.Height, l.status.Expires = client.Height(), client.Expiry()
		l.statusBoard.mu.Unlock()
	}
	l.report(risk)
}

func (l *line) reportBudget(spent, limit uint64, risk Risk) {
	l.statusBoard.mu.Lock()
	l.status.GasSpent, l.status.GasLimit = spent, limit
	l.statusBoard.mu.Unlock()
	l.report(risk)
}

func (l *line) rescued(messages int) {
	l.statusBoard.mu.Lock()
	defer l.statusBoard.mu.Unlock()
	l.status.Rescued += messages
}

// paid logs a transaction that took effect.
func (l *line) paid(what string, details ...any) {
	l.statusBoard.mu.Lock()
	l.status.Paid++
	l.statusBoard.mu.Unlock()
	l.log.Info(what, details...)
}

func (b *statusBoard) statuses() []Status {
	b.mu.Lock()
	defer b.mu.Unlock()
	statuses := make([]Status, len(b.lines))
	for i, l := range b.lines {
		statuses[i] = l.status
	}
	return statuses
}

var (
	subjectLabels = []string{"chain", "subject"}
	riskMetric    = prometheus.NewDesc("changeover_courier_at_risk", "1 if the subject is at risk, and why.", []string{"chain", "subject", "risk"}, nil)
	paidMetric    = prometheus.NewDesc("changeover_courier_transactions_total", "Transactions that took effect, packets aside.", subjectLabels, nil)
	heightMetric  = prometheus.NewDesc("changeover_courier_client_height", "The client's newest height.", subjectLabels, nil)
	expiryMetric  = prometheus.NewDesc("changeover_courier_client_expiry_timestamp_seconds", "When the client expires.", subjectLabels, nil)
	rescuedMetric = prometheus.NewDesc("changeover_courier_rescued_total", "Packets, acknowledgements and timeouts that relayers had left waiting.", subjectLabels, nil)
	spentMetric   = prometheus.NewDesc("changeover_courier_gas_spent", "What a budget was charged in the last 24 hours.", subjectLabels, nil)
	limitMetric   = prometheus.NewDesc("changeover_courier_gas_limit", "What a budget may now be charged in 24 hours.", subjectLabels, nil)
)

// Describe implements [prometheus.Collector]. It describes nothing, since subjects are discovered.
func (b *statusBoard) Describe(chan<- *prometheus.Desc) {}

// Collect implements [prometheus.Collector].
func (b *statusBoard) Collect(metrics chan<- prometheus.Metric) {
	for _, s := range b.statuses() {
		emit := func(desc *prometheus.Desc, kind prometheus.ValueType, value float64, labels ...string) {
			// A subject can hold an endpoint's word for a client's id, which need not be a valid label.
			if metric, err := prometheus.NewConstMetric(desc, kind, value, append([]string{s.Chain, s.Subject}, labels...)...); err == nil {
				metrics <- metric
			}
		}
		atRisk := 0.0
		if s.Cause != "" {
			atRisk = 1
		}
		emit(riskMetric, prometheus.GaugeValue, atRisk, string(s.Cause))
		emit(paidMetric, prometheus.CounterValue, float64(s.Paid))
		if s.Rescued > 0 {
			emit(rescuedMetric, prometheus.CounterValue, float64(s.Rescued))
		}
		if s.GasLimit > 0 {
			emit(spentMetric, prometheus.GaugeValue, float64(s.GasSpent))
			emit(limitMetric, prometheus.GaugeValue, float64(s.GasLimit))
		}
		if s.Height > 0 {
			emit(heightMetric, prometheus.GaugeValue, float64(s.Height))
			emit(expiryMetric, prometheus.GaugeValue, float64(s.Expires.Unix()))
		}
	}
}

func (b *statusBoard) handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(b)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		_ = encoder.Encode(b.statuses()) // it fails only if the reader has gone
	})
	return mux
}

func (b *statusBoard) serve(ctx context.Context, listener net.Listener) {
	server := &http.Server{Handler: b.handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, MaxHeaderBytes: 32 << 10}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		b.log.Error("no longer serving the status", "err", err)
	}
}
