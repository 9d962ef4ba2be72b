// Package metrics serves a node's figures to Prometheus.
package metrics

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/cometbft/cometbft/proxy"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/overview"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/signer"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/types"
)

// A View is what a node that has state knows of the chain.
type View struct {
	Last  tip.Block
	Query proxy.AppConnQuery
	// Self is the address of the node's consensus key.
	Self       sdk.ConsAddress
	LostRounds prometheus.Collector
}

// LostRounds returns a counter with one label, for the reason.
func LostRounds(chain string) *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "changeover_node_lost_rounds_total", Help: "The rounds that decided no block, by why this node left them.", ConstLabels: prometheus.Labels{"chain_id": chain},
	}, []string{"reason"})
}

// Serve stands in for CometBFT's server of metrics, at the same address and under the same
// switch. That one would start only once the node has state, which is when there is most to watch.
// view returns nil until then.
func Serve(h *home.Home, status func() nodestatus.Status, view func() *View) (stop func(), err error) {
	config := h.Comet.Instrumentation
	if !config.IsPrometheusEnabled() {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", config.PrometheusListenAddr)
	if err != nil {
		return nil, fmt.Errorf("config.toml, prometheus_listen_addr: %w", err)
	}
	if config.MaxOpenConnections > 0 {
		listener = netutil.LimitListener(listener, config.MaxOpenConnections)
	}
	config.PrometheusListenAddr = ""

	own := prometheus.NewRegistry()
	own.MustRegister(metrics{h.Genesis.ChainID, status, view})
	handler := promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, own}, promhttp.HandlerOpts{})
	server := &http.Server{Handler: handler, ReadTimeout: 10 * time.Second, MaxHeaderBytes: 32 << 10}
	server.SetKeepAlivesEnabled(false) // an idle scraper must not hold one of the few connections
	go func() { _ = server.Serve(fair.Listen(listener, 0)) }()
	return func() { server.Close() }, nil
}

// metrics are worked out when they are asked for. operator/monitoring/README.md lists them.
type metrics struct {
	chain  string
	status func() nodestatus.Status
	view   func() *View
}

// Describe implements [prometheus.Collector].
func (metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements [prometheus.Collector].
func (m metrics) Collect(out chan<- prometheus.Metric) {
	status, g := m.status(), overview.Gauges{Chain: m.chain, Out: out}
	for _, stage := range []nodestatus.Stage{nodestatus.Joining, nodestatus.CatchingUp, nodestatus.FillingArchive, nodestatus.Uncounted, nodestatus.Ready} {
		g.Flag("node_stage", "1 for the stage that the node is in.", status.Stage == stage, "stage", string(stage))
	}
	g.Set("node_height", "The last block that the node has executed.", float64(status.Height))
	g.Set("node_state_fetched_bytes", "The state that this process has fetched.", float64(status.StateBytesFetched))
	g.Set("node_state_wanted_bytes", "The state that it has to fetch in all.", float64(status.StateBytesTotal))
	g.Count("node_state_served_bytes_total", "The state that it has served to others.", float64(status.StateBytesServed))
	g.Flag("node_may_leave", "1 once the chain needs nothing more of this validator.", status.MayLeave)
	for _, cause := range signer.Causes() {
		g.Flag("node_signatures_withheld", "1 for the cause for which the signing guard withholds signatures.", status.Signing.Cause == cause, "cause", cause)
	}

	view := m.view()
	if view == nil {
		return
	}
	view.LostRounds.Collect(out)
	picture := view.picture(m.chain)
	if picture == nil {
		return
	}
	overview.Metrics(func() *overview.Picture { return picture }).Collect(out)
	address := view.Self.String()
	for set, members := range map[string]overview.Set{"old": picture.Old, "new": picture.New} {
		if self, found := members.Find(address); found {
			g.Set("node_validator", "1 for what the chain has lately heard from this node's key.", 1, "set", set, "state", string(self.State))
		}
	}
}

// picture is the changeover as of the node's last block, or nil.
func (v *View) picture(chain string) *overview.Picture {
	var status types.QueryStatusResponse
	response, err := v.Query.Query(context.Background(), &abci.RequestQuery{Path: "/changeover.v1.Query/Status"})
	if err != nil || response.IsErr() || status.Unmarshal(response.Value) != nil {
		return nil
	}
	picture := overview.Draw(&status, nil, nil)
	picture.Chain, picture.BlockTime = chain, v.Last.Time
	return picture
}
