package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

func TestWhatIsPresignedIsWhatTheSDKsKeyWouldSignWhenItFellDue(t *testing.T) {
	cfg := example()
	cfg.Rate, cfg.Expected, cfg.Shard, cfg.Shards = 100, 2*time.Second, 0, 1
	cfg.Chain = Chain{ID: "chain", Prefix: "cosmos", Denom: "coin", FeeDenom: "coin", GasPrice: 0.01}
	cfg.Fixed = Fixed{Share: 0.1, Wallets: 7}
	c, lots := newClient(cfg, nil), make(chan lot)
	go newPresigner(t.Context(), c).supply(t.Context(), lots)

	orders, sequences := newSchedule(cfg), map[*wallet]uint64{}
	for range 5 { // which outlasts the reserve
		for _, next := range <-lots {
			o := orders.next()
			require.Equal(t, o, next.order)
			switch {
			case o.fixed:
				require.Nil(t, next.bytes)
			case o.isLocal():
				key, sender := c.population.Key(o.sender), c.user(o.sender)
				slow := signer{chain: &cfg.Chain, number: sender.signer.number, account: func() *account {
					return &account{key, c.population.Address(o.sender).String()}
				}}
				want, err := slow.sign(c.localIntent(o), sequences[sender], "")
				require.NoError(t, err)
				require.Equal(t, presigned{sequences[sender], want, record.HashOf(want)}, next.presigned)
				sequences[sender]++
			default:
				require.Nil(t, next.bytes)
				sender, _ := c.packetIntent(o, time.Now())
				sequences[sender]++
			}
		}
	}
}
