package overview

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.org/changeover/handoff"
)

// Metrics is a Prometheus collector of whatever picture the function gives, which may be none.
type Metrics func() *Picture

// Describe implements [prometheus.Collector]. It describes nothing, since links are discovered.
func (Metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements [prometheus.Collector].
func (m Metrics) Collect(out chan<- prometheus.Metric) {
	p := m()
	if p == nil {
		return
	}
	g := Gauges{Chain: p.Chain, Out: out}
	g.Set("block_timestamp_seconds", "The time of the latest block.", float64(p.BlockTime.Unix()))
	for phase := handoff.Idle; phase <= handoff.Cancelled; phase++ {
		g.Flag("phase", "1 for the phase that the latest changeover is in.", p.Phase == phase, "phase", phase.String())
	}
	if p.Plan != nil && p.Plan.Handoff > 0 {
		g.Set("handoff_height", "L: expected while armed, and certain from then on.", float64(p.Plan.Handoff))
	}
	g.power("signing", p.Signing())
	g.Set("shed_validators", "Validators left out of the set for being away.", float64(len(p.Signing().Those(Shed))))
	if p.Gate != nil {
		g.Flag("gate_open", "1 if the swap may go ahead.", p.Gate.Open)
		g.power("waiting", p.New)
	}
	if p.Overlap != nil {
		g.power("overlap", p.Overlap.Old)
	}
	g.Flag("update_held", "1 if an update of the set is held for lack of a live quorum.", p.Held != nil)
	g.Flag("source_alarm", "1 if the source in power is lost or silent.", p.Alarm != "")
	for _, link := range p.Links {
		g.Set("link_state", "1 for the state that a link is in.", 1, "link", link.Chain, "connection", link.Route(), "state", string(link.State))
	}
}

// Gauges sends one chain's gauges to Prometheus.
type Gauges struct {
	Chain string
	Out   chan<- prometheus.Metric
}

// Set sends a gauge. Labels come in pairs, of a name and a value.
func (g Gauges) Set(name, help string, value float64, labels ...string) {
	g.send(prometheus.GaugeValue, name, help, value, labels)
}

// Count sends a counter.
func (g Gauges) Count(name, help string, value float64) {
	g.send(prometheus.CounterValue, name, help, value, nil)
}

func (g Gauges) send(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	constant := prometheus.Labels{"chain_id": g.Chain}
	for i := 0; i < len(labels); i += 2 {
		constant[labels[i]] = labels[i+1]
	}
	// A label can hold a stranger's word for a chain's id, which need not be valid.
	if metric, err := prometheus.NewConstMetric(prometheus.NewDesc("changeover_"+name, help, nil, constant), kind, value); err == nil {
		g.Out <- metric
	}
}

// Flag sends a gauge that is 1 or 0.
func (g Gauges) Flag(name, help string, on bool, labels ...string) {
	var value float64
	if on {
		value = 1
	}
	g.Set(name, help, value, labels...)
}

func (g Gauges) power(role string, set Set) {
	g.Set("total_power", "All of a set's power.", float64(set.Total), "set", role)
	g.Set("quorum_power", "The least power that is more than two-thirds of a set.", float64(set.Quorum), "set", role)
	g.Set("present_power", "The power that signs or, in the set that waits, is ready.", float64(set.Present), "set", role)
}
