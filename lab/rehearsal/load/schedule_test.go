package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/varied"
)

func example() Config {
	return Config{
		Seed: 7, Accounts: 1000, Records: 50, Rate: 1000, Skew: 1, CrossChain: 0.2, Cold: 0.1,
		Links:            []Link{{Ordered: []Ordered{{Inbound: true}}}, {}, {}},
		MinPacketTimeout: time.Second, MaxPacketTimeout: time.Minute,
	}
}

func ordersWithin(cfg Config, d time.Duration) (orders []order) {
	s := newSchedule(cfg)
	for o := s.next(); o.due < d; o = s.next() {
		orders = append(orders, o)
	}
	return orders
}

func share(orders []order, is func(order) bool) float64 {
	var n float64
	for _, o := range orders {
		if is(o) {
			n++
		}
	}
	return n / float64(len(orders))
}

func TestTheSeedDecidesTheSchedule(t *testing.T) {
	cfg := example()
	first := ordersWithin(cfg, time.Second)
	require.Equal(t, first, ordersWithin(cfg, time.Second))
	cfg.Seed++
	require.NotEqual(t, first, ordersWithin(cfg, time.Second))
}

func TestTheMixIsAsConfigured(t *testing.T) {
	orders := ordersWithin(example(), 100*time.Second)
	require.InDelta(t, 100_000, len(orders), 1)
	require.InDelta(t, 0.1, share(orders, func(o order) bool { return o.kind == record.Cold }), 0.01)
	require.InDelta(t, 0.2, share(orders, func(o order) bool { return o.timeout >= time.Second && o.timeout <= time.Minute }), 0.01)
	require.InDelta(t, 0.1, share(orders, func(o order) bool { return o.inbound }), 0.01)
	const harmonic1000 = 7.485
	require.InDelta(t, 1/harmonic1000, share(orders, func(o order) bool { return o.recipient == 0 }), 0.01)
	require.Positive(t, share(orders, func(o order) bool { return o.kind == record.Ordered }))
	require.Zero(t, share(orders, func(o order) bool { return o.kind == record.Ordered && (o.link != 0 || !o.inbound) }))
}

func TestABurstMultipliesTheRateForAWhile(t *testing.T) {
	cfg := example()
	cfg.Burst = Burst{Times: 3, For: time.Second, Every: 5 * time.Second}
	require.InDelta(t, 4000, len(ordersWithin(cfg, 4*time.Second)), 2)
	require.InDelta(t, 14_000, len(ordersWithin(cfg, 10*time.Second)), 5)
}

func TestAVariedLoadHasThePlainOnesOrdersAndLeavesTheLinkedChainsAlone(t *testing.T) {
	cfg := example()
	cfg.Fixed.Share = 0.05
	plain := ordersWithin(cfg, 20*time.Second)
	cfg.Varied = true
	orders := ordersWithin(cfg, 20*time.Second)
	require.Zero(t, share(plain, func(o order) bool { return o.style != varied.Style{} }))
	require.Zero(t, share(orders, func(o order) bool { return (o.style == varied.Style{}) != o.inbound }))
	require.Zero(t, share(orders, func(o order) bool { return o.fixed && o.style.Denom("") != "" }), "fixed wallets hold no second denomination")
	require.Positive(t, share(orders, func(o order) bool { return o.sender == 0 && o.kind == record.Transfer && o.style.Denom("") != "" }))
	require.Positive(t, share(orders, func(o order) bool { return o.sender == 0 && o.style.Form == varied.MultiSend }))
	for i := range orders {
		orders[i].style = varied.Style{}
	}
	require.Equal(t, plain, orders)
}
