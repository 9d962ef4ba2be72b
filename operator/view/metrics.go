package view

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/x/changeover/types"
)

// metricsPath serves Prometheus. Each ?validator= is an operator's or a consensus address. With none it has all that are bonded.
const metricsPath = "/view/metrics"

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("changeover_signer_"+name, help, append([]string{"chain_id", "validator"}, labels...), nil)
}

var (
	nameMetric       = describe("info", "Its name, and its present consensus address.", "name", "address")
	heightMetric     = describe("height", "The height that these figures are of.")
	activeMetric     = describe("active", "1 if it is in the active set, and 0 also if the chain has never heard of it.")
	powerMetric      = describe("voting_power", "Its voting power.")
	jailedMetric     = describe("jailed", "1 if it is jailed, or left out for silence or on its notice.")
	tombstonedMetric = describe("tombstoned", "1 if it has signed twice.")
	silentMetric     = describe("silent_blocks", "How many of the latest commits in a row lack its vote.")
	missedMetric     = describe("missed_blocks_total", "The commits that have lacked its vote.")
	earnedMetric     = describe("earned", "What it has been paid and is owed. Under staking, its commission that has not been withdrawn.", "denom")
)

func (v *View) serveMetrics(w http.ResponseWriter, request *http.Request) {
	wanted := slices.Compact(slices.Sorted(slices.Values(request.URL.Query()["validator"])))
	for _, address := range wanted {
		if addressBytes(address) == nil {
			http.Error(w, fmt.Sprintf("%q is no address: give a validator's valoper or valcons address", address), http.StatusBadRequest)
			return
		}
	}
	r, err := v.rosterAt(request.Context(), 0)
	if stalled := nodestatus.StalledAt(err); stalled > 0 { // when monitors are needed most
		r, err = v.rosterAt(request.Context(), stalled)
	}
	if errors.Is(err, errPass) {
		err = errors.New("the chain has not adopted x/changeover")
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if len(wanted) == 0 {
		for _, listed := range r.listed {
			if listed.item.validator.IsBonded() {
				wanted = append(wanted, listed.item.validator.OperatorAddress)
			}
		}
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(watched{r, v.chainID, wanted})
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, request)
}

// watched labels each validator as it was asked for, so that its series outlast a new key or name.
type watched struct {
	*roster
	chainID   string
	addresses []string
}

func (watched) Describe(chan<- *prometheus.Desc) {}

func (w watched) Collect(metrics chan<- prometheus.Metric) {
	for _, address := range w.addresses {
		report := func(desc *prometheus.Desc, kind prometheus.ValueType, value float64, labels ...string) {
			metrics <- prometheus.MustNewConstMetric(desc, kind, value, append([]string{w.chainID, address}, labels...)...)
		}
		gauge := func(desc *prometheus.Desc, value int64) { report(desc, prometheus.GaugeValue, float64(value)) }
		e := w.find(addressBytes(address))
		info := w.infoOf[e.key]
		gauge(heightMetric, w.height)
		gauge(activeMetric, oneIf(e.signer.Power > 0))
		gauge(powerMetric, e.signer.Power)
		gauge(jailedMetric, oneIf(e.validator.Jailed))
		gauge(tombstonedMetric, oneIf(info.Tombstoned))
		gauge(silentMetric, oneIf(e.signer.SilentSince > 0)*(w.height-e.signer.SilentSince+1))
		if e.signer.Power == 0 {
			continue
		}
		report(nameMetric, prometheus.GaugeValue, 1, strings.ToValidUTF8(e.validator.GetMoniker(), "?"), e.signer.Address)
		report(missedMetric, prometheus.CounterValue, float64(e.signer.MissedBlocks))
		for _, coin := range e.earned() {
			amount, _ := coin.Amount.Float64() // no amount is too great for one
			report(earnedMetric, prometheus.GaugeValue, amount, coin.Denom)
		}
	}
}

// find takes an operator, or any key that a validator has had. It gives an empty entry for a stranger.
func (r *roster) find(address []byte) *entry {
	key := types.AddressOf(address)
	if e := r.byOperator[string(address)]; e != nil {
		key = e.key
	}
	if e := r.byKey[key]; e != nil && e.signer.Power > 0 {
		return e
	}
	return cmp.Or(r.byOperator[string(operatorFor(r.firstKey(key)))], r.byKey[key], &entry{})
}

func oneIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}
