package overview

import "time"

// A Link is a pair of light clients with an open connection between them.
type Link struct {
	Chain      string    `json:"chain"`
	Connection string    `json:"connection"` // our end
	State      LinkState `json:"state"`
	Detail     string    `json:"detail,omitempty"`
	Ours       Client    `json:"our_client"`   // of that chain
	Theirs     *Client   `json:"their_client"` // of ours; nil if it was not read
	Watched    bool      `json:"watched"`      // an endpoint of that chain is known
}

// A Client is one chain's light client of another.
type Client struct {
	ID             string        `json:"id"`
	Height         int64         `json:"height"`
	Expires        time.Time     `json:"expires"`
	TrustingPeriod time.Duration `json:"trusting_period_ns"`
	Frozen         bool          `json:"frozen"`
}

// LinkState is the gravest thing to say of a link, in a word.
type LinkState string

// The states of a link.
const (
	Following   LinkState = "following"   // their client holds every handoff header there is
	Behind      LinkState = "behind"      // their client is below a handoff header
	Expiring    LinkState = "expiring"    // a client has under a quarter of its trusting period left
	Expired     LinkState = "expired"     // only governance can help
	Frozen      LinkState = "frozen"      // a client has been shown conflicting headers
	Unreachable LinkState = "unreachable" // the other chain's endpoints do not answer
	Unwatched   LinkState = "unwatched"   // none of them is known
)

// Judged gives the link its state, as of the picture.
func (l Link) Judged(p *Picture) Link {
	l.State, l.Detail = l.judge(p)
	return l
}

func (l Link) judge(p *Picture) (LinkState, string) {
	state, detail := l.Ours.trouble("our", p.Taken)
	if l.Theirs != nil && (state == "" || state == Expiring) {
		if theirs, why := l.Theirs.trouble("their", p.Taken); theirs != "" {
			state, detail = theirs, why
		}
	}
	switch {
	case state != "":
		return state, detail
	case !l.Watched:
		return Unwatched, "no endpoint of it was given"
	case l.Theirs == nil:
		return Unreachable, l.Detail
	}
	for _, handoff := range p.Handoffs {
		if l.Theirs.Height < handoff && handoff <= p.Height {
			return Behind, "their client needs the handoff header, " + Count(handoff)
		}
	}
	return Following, ""
}

func (c Client) trouble(whose string, now time.Time) (LinkState, string) {
	subject := whose + " client, " + c.ID + ", "
	switch left := c.Expires.Sub(now); {
	case c.Frozen:
		return Frozen, subject + "has been shown conflicting headers"
	case left <= 0:
		return Expired, subject + "expired " + Span(-left) + " ago"
	case left < c.TrustingPeriod/4:
		return Expiring, subject + "expires in " + Span(left)
	}
	return "", ""
}
