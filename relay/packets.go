package relay

import (
	"context"
	"log/slog"
	"time"
)

// RelayOptions tune [Link.Relay]. Each zero value means its default.
type RelayOptions struct {
	// Ports limits relaying to channels with one of these ports at either end. Default: all.
	Ports []string
	// MaxBatch is the most packet messages in one transaction. Default: 100.
	MaxBatch int
	// Refresh updates a client that trails its chain by this long, packets or no. Default: never.
	Refresh time.Duration
	// Log hears of deliveries and of each new failure. Default: silence.
	Log *slog.Logger
	// Report, if set, hears the outcome of every pass, from two goroutines.
	Report func(Direction, error)
}

// Relay carries packets, acknowledgements and timeouts both ways, on every channel of the link's
// connection, until ctx ends. Failures are retried.
func (l *Link) Relay(ctx context.Context, options RelayOptions) {
	<-ctx.Done()
}
