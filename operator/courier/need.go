package courier

import (
	"bytes"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
)

// need is a reason to pay for a client's update.
type need string

const (
	needNothing need = ""
	// needHandoff: the client is below a handoff header, which it cannot get past without.
	needHandoff need = "handoff"
	// needBeyond: the client is at a handoff header, from which not every relayer can go on.
	needBeyond need = "beyond"
	// needBypass: the client cannot be given a handoff header, but can skip to the tip, perhaps only until an overlap ends.
	needBypass need = "bypass"
	// needBridge: so much has changed since the client's height that it would refuse the tip.
	needBridge need = "churn"
	// needRefresh: nobody has updated the client for so long that it is heading for expiry.
	needRefresh need = "age"
	// needUpgrade: an IBC upgrade has left the client with validators that other relayers may not find.
	needUpgrade need = "upgrade"
)

// view is a moment of the chain that clients follow.
type view struct {
	tip      *cmttypes.LightBlock
	handoffs []*cmttypes.LightBlock // oldest first
	imminent bool                   // a handoff height is said to be published and not yet reached, which is only a reason to look more often
	pruned   int64                  // the last handoff height whose header, or the way to it, no endpoint has
	endpoint uint32                 // that gave the tip
}

// standing is where a client has got to.
type standing struct {
	client *ibcclient.Client
	trust  ibcclient.Trust
}

// contradicts reports whether the client and the tip cannot both be of one chain. Without this, a
// forged tip could go unnoticed by staying below every client.
func (s standing) contradicts(tip *cmttypes.LightBlock) bool {
	return !s.client.JustUpgraded() && tip.Height <= s.trust.Height && tip.Time.After(s.client.Consensus.Timestamp)
}

// canSkipTo includes a client that trusts the tip's own set, which can be taught nothing, whatever its trust level.
func (s standing) canSkipTo(tip *cmttypes.LightBlock) bool {
	return bytes.Equal(s.client.Consensus.NextValidatorsHash, tip.ValidatorsHash) || s.trust.Reaches(tip)
}

// decide says whether a client needs an update, and towards which block. now is the time on the
// client's host, and maxAge the age at which a client is refreshed.
func decide(s standing, v view, now time.Time, maxAge time.Duration) (need, *cmttypes.LightBlock) {
	if beyondHelp(s.client, now) {
		return needNothing, nil
	}
	for _, handoff := range v.handoffs {
		if handoff.Height > s.trust.Height {
			return needHandoff, handoff
		}
	}
	trusted := s.client.Consensus.Timestamp
	switch {
	case v.tip.Height <= s.trust.Height:
		return needNothing, nil
	// The very next header must be of just the validators that the client trusts. A later one need not.
	case s.client.JustUpgraded() && v.tip.Height == s.trust.Height+1 && !s.canSkipTo(v.tip):
		return needNothing, nil
	case s.client.JustUpgraded():
		return needUpgrade, v.tip
	// While the chain is stalled its tip ages too, and may no longer be worth buying.
	case now.Sub(trusted) >= maxAge && v.tip.Time.Sub(trusted) >= maxAge/10:
		return needRefresh, v.tip
	case slices.ContainsFunc(v.handoffs, func(h *cmttypes.LightBlock) bool { return h.Height == s.trust.Height }):
		return needBeyond, v.tip
	case s.trust.Height < v.pruned && s.canSkipTo(v.tip):
		return needBypass, v.tip
	case s.canSkipTo(v.tip):
		return needNothing, nil
	}
	return needBridge, v.tip
}

// endsAtTip reports whether the need is for a recent header, rather than for particular ones.
func (n need) endsAtTip() bool { return n == needRefresh || n == needUpgrade || n == needBypass }

// worthPaying is the part of a path that meets the need. A bridge leaves out the last hop, which
// any relayer can now make when it has a packet to carry.
func (n need) worthPaying(path []ibcclient.Hop) []ibcclient.Hop {
	if n == needBridge {
		return path[:len(path)-1]
	}
	return path
}

// refreshAge is how old a client may get: half its trusting period, or less if so configured.
// Each courier takes off a share of its own, in [0,1), so that rivals don't all pay at once.
func refreshAge(trustingPeriod, configured time.Duration, eagerness float64) time.Duration {
	age := trustingPeriod / 2
	if configured > 0 {
		age = min(age, configured)
	}
	return age - time.Duration(eagerness*float64(age/5))
}

// expiring reports whether under a quarter of the client's trusting period is left.
func expiring(client *ibcclient.Client, now time.Time) bool {
	return client.Expiry().Sub(now) < client.State.TrustingPeriod/4
}

// beyondHelp reports whether the host would refuse any header for the client.
func beyondHelp(client *ibcclient.Client, now time.Time) bool {
	return client.Frozen() || !now.Before(client.Expiry())
}
