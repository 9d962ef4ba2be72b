package courier

import (
	"context"
	"errors"
	"slices"
	"time"
)

// askAgainAfter lets an endpoint of the provider catch up with what another has said, so that nothing is paid for twice.
const askAgainAfter = time.Minute

// charge is an infraction on its way to the provider. Any endpoint there can say that the offender has been punished,
// or that nobody is left to punish. So a charge stands until all of them have said so, or for a day after one has.
type charge struct {
	infraction
	offence string // the infraction's key

	settledBy      []int     // the provider's endpoints
	settled, asked time.Time // when the first of those said so, and when one was last asked
}

// press submits the charge through one endpoint after another, until one more says that it is settled.
func (c *charge) press(ctx context.Context, provider *host, submit func(context.Context) error) error {
	if !c.settled.IsZero() && time.Since(c.asked) < askAgainAfter {
		return nil
	}
	defer func() { c.asked = time.Now() }()
	var failures error
	for endpoint := range provider.chain.Endpoints() {
		if slices.Contains(c.settledBy, endpoint) {
			continue
		}
		ctx, end := step(ctx, provider.forDuties)
		ctx, cancel := context.WithTimeout(provider.chain.Only(ctx, endpoint), stepTimeout)
		err := submit(ctx)
		cancel()
		end()
		if err == nil || nobodyLeftToPunish(err) {
			if c.settledBy = append(c.settledBy, endpoint); c.settled.IsZero() {
				c.settled = time.Now()
			}
			return nil
		}
		failures = errors.Join(failures, err)
	}
	if !c.settled.IsZero() { // a spare endpoint that is down is no risk
		return nil
	}
	return failures
}

func (c *charge) closed(provider *host) bool {
	return len(c.settledBy) == provider.chain.Endpoints() || !c.settled.IsZero() && time.Since(c.settled) > day
}
