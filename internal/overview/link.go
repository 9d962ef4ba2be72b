package overview

import (
	"cmp"
	"strings"
	"time"
)

// A Link is a pair of light clients with an open connection between them, or which carry IBC v2 packets with none.
type Link struct {
	Chain      string    `json:"chain"`
	Connection string    `json:"connection"` // our end; empty for IBC v2
	State      LinkState `json:"state"`
	Detail     string    `json:"detail,omitempty"`
	Ours       Client    `json:"our_client"`      // of that chain
	TheirID    string    `json:"their_client_id"` // as our chain records it
	Theirs     *Client   `json:"their_client"`    // of ours; nil if it was not read
	Watched    bool      `json:"watched"`         // an endpoint of that chain is known
	// Follows is the chain id that their client has, if that is not ours.
	Follows string `json:"their_client_follows,omitempty"`
	// WasmHeight is how far their client has come, if it is a wasm client of which nothing else can be read.
	WasmHeight int64 `json:"their_wasm_height,omitempty"`
}

// IsV2 reports whether the link carries IBC v2 alone.
func (l Link) IsV2() bool { return l.Connection == "" }

// Route names the link among those to its chain: by its connection or, for IBC v2, by our client.
func (l Link) Route() string { return cmp.Or(l.Connection, l.Ours.ID+" (v2)") }

// IsTendermint reports whether a client is of ibc-go's own type. Its id begins with its type.
func IsTendermint(clientID string) bool { return strings.HasPrefix(clientID, "07-tendermint-") }

// IsForeign reports whether a client at either end is of another type. Theirs is not if it was read as a Tendermint client inside a wasm one.
func (l Link) IsForeign() bool {
	return !IsTendermint(l.Ours.ID) || !IsTendermint(l.TheirID) && l.Theirs == nil
}

// Lacks gives the first handoff header that their client was seen to be below.
func (l Link) Lacks(p *Picture) (height int64, found bool) {
	reached, seen := l.WasmHeight, l.WasmHeight > 0
	if l.Theirs != nil {
		reached, seen = l.Theirs.Height, true
	}
	for _, handoff := range p.Handoffs {
		if seen && reached < handoff && handoff <= p.Height {
			return handoff, true
		}
	}
	return 0, false
}

// A Client is one chain's light client of another.
type Client struct {
	ID             string        `json:"id"`
	Height         int64         `json:"height"`
	Expires        time.Time     `json:"expires"`
	TrustingPeriod time.Duration `json:"trusting_period_ns"`
	Frozen         bool          `json:"frozen"`
	// Relayers, if there are any, are the only signers that may update it, and if it is Barred none may. They are read only of their client.
	Relayers []string `json:"allowed_relayers,omitempty"`
	Barred   bool     `json:"barred,omitempty"`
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
	Foreign     LinkState = "foreign"     // a client is not a Tendermint client, and cannot be read
)

// Judged gives the link its state, as of the picture.
func (l Link) Judged(p *Picture) Link {
	l.State, l.Detail = l.judge(p)
	return l
}

func (l Link) judge(p *Picture) (LinkState, string) {
	if !IsTendermint(l.Ours.ID) {
		return Foreign, "our client, " + l.Ours.ID + ", is not a Tendermint client"
	}
	state, detail := l.Ours.trouble("our", p.Taken)
	if l.Theirs != nil && (state == "" || state == Expiring) {
		if theirs, why := l.Theirs.trouble("their", p.Taken); theirs != "" {
			state, detail = theirs, why
		}
	}
	switch {
	case state != "":
		return state, detail
	case l.IsForeign():
		return Foreign, "their client, " + l.TheirID + ", is not a Tendermint client"
	case !l.Watched:
		return Unwatched, "no endpoint of it was given"
	case l.Theirs == nil:
		return Unreachable, l.Detail
	}
	if handoff, lacks := l.Lacks(p); lacks {
		return Behind, "their client needs the handoff header, " + Count(handoff)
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
