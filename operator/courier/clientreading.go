package courier

import (
	"context"
	"errors"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
)

// A clientReading is a client, with the time of the host's last block on the same endpoint. Expiry goes by the host's clock,
// and one endpoint's client says nothing when it is held against another's clock.
type clientReading struct {
	client   *ibcclient.Client
	hostTime time.Time
	taken    time.Time
}

func (h *host) readClient(ctx context.Context, id string) (_ clientReading, failures error) {
	for _, endpoint := range h.chain.Order(ctx) {
		ctx := h.chain.Only(ctx, endpoint)
		client, err := h.chain.Client(ctx, id)
		if err == nil {
			var header *cmttypes.Header
			if header, err = h.chain.Latest(ctx); err == nil {
				return clientReading{client, header.Time, time.Now()}, nil
			}
		}
		failures = errors.Join(failures, err)
	}
	return clientReading{}, failures
}

// now is the host's time, if it has gone on making blocks.
func (r clientReading) now() time.Time { return r.hostTime.Add(time.Since(r.taken)) }

// outdatedBy reports whether r is only the past of an earlier reading. One of a recent block never is, or a liar's would stand for good.
func (r clientReading) outdatedBy(earlier clientReading) bool {
	recent := r.taken.Sub(r.hostTime) < min(stillAfter, r.client.State.TrustingPeriod/8)
	return !recent && earlier.client != nil && r.hostTime.Before(earlier.hostTime) && r.client.Height() <= earlier.client.Height()
}

// risk also warns by our own clock, since the host's stands still with its endpoint, and jumps at the end of a halt.
func (r clientReading) risk(err error) Risk {
	risk := clientRisk(r.client, r.hostTime, err)
	if r.client == nil || r.client.Frozen() || expiring(r.client, r.hostTime) || !expiring(r.client, time.Now()) {
		return risk
	}
	risk = expiringRisk(r.client, err)
	risk.Detail = fmt.Sprintf("as of its host's block of %s, %s", r.hostTime.UTC().Format(time.RFC3339), risk.Detail)
	return risk
}
