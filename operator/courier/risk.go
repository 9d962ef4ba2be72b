package courier

import (
	"errors"
	"fmt"
	"time"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
)

// Cause is why something is at risk, in a word that an alert can match.
type Cause string

// The causes. docs/reference/courier.md says what to do about each.
const (
	Unreachable   Cause = "unreachable" // no endpoint gives a usable answer
	NoFunds       Cause = "no_funds"    // the courier's account cannot pay
	NoClient      Cause = "no_client"   // a link has no named client
	NoIndex       Cause = "no_index"    // an endpoint has no transaction index
	NoPath        Cause = "no_path"     // the headers that a client needs, or the blocks that may hold evidence, cannot be had
	NoTrust       Cause = "no_trust"    // the block in `trust` can no longer prove the account's balance
	Refused       Cause = "refused"     // the chain turned a message or a query down
	Expiring      Cause = "expiring"    // under a quarter of the trusting period is left
	Expired       Cause = "expired"     // only the host's governance can help now
	Frozen        Cause = "frozen"      // the client has seen misbehaviour
	Hijacked      Cause = "hijacked"    // the provider gave the provider channel to another consumer
	NotLaunched   Cause = "unlaunched"  // the provider has not launched the plan's consumer
	AwaitingEpoch Cause = "epoch"       // the provider has more updates queued than can be proven, and sends them at its next epoch
	Stopped       Cause = "stopped"     // the provider has stopped a consumer that the chain relies on
	Halted        Cause = "halted"      // no endpoint of a chain shows a recent block
	BadListing    Cause = "bad_listing" // a published listing cannot be read, or the chain refuses it
	Rationed      Cause = "rationed"    // half of a budget is spent, and some who have had their share of the rest are left waiting
	Capped        Cause = "capped"      // all of a budget is spent, and something is left waiting
	Unrecorded    Cause = "unrecorded"  // the spending file cannot be written
)

// Risk is something that an operator should look at. Its zero value means that all is well.
type Risk struct {
	Cause  Cause  `json:"risk,omitempty"`
	Detail string `json:"detail,omitempty"`
}

// knownRisk is an error whose cause is already understood.
type knownRisk Risk

func (r knownRisk) Error() string { return r.Detail }

func riskOf(err error) Risk {
	if err == nil {
		return Risk{}
	}
	if risk, ok := errors.AsType[knownRisk](err); ok {
		return Risk(risk)
	}
	cause := Unreachable
	if _, refused := errors.AsType[*ibcclient.Refusal](err); refused {
		cause = Refused
	}
	switch {
	case errors.Is(err, sdkerrors.ErrInsufficientFunds), errors.Is(err, sdkerrors.ErrUnknownAddress), errors.Is(err, ErrThinReserve):
		cause = NoFunds
	case errors.Is(err, relay.ErrOverBudget):
		cause = Rationed
	case errors.Is(err, ibcclient.ErrNoIndex):
		cause = NoIndex
	case errors.Is(err, ibcclient.ErrNoPath):
		cause = NoPath
	}
	return Risk{cause, err.Error()}
}

// clientRisk is the gravest thing to say of a client, given how the last attempt to tend it ended.
// The client is nil if it has never been read.
func clientRisk(client *ibcclient.Client, now time.Time, err error) Risk {
	if client == nil {
		return riskOf(err)
	}
	switch {
	case client.Frozen():
		return Risk{Frozen, "it has been shown conflicting headers"}
	case !now.Before(client.Expiry()):
		return Risk{Expired, "it expired at " + client.Expiry().UTC().Format(time.RFC3339)}
	case expiring(client, now):
		return expiringRisk(client, err)
	}
	return riskOf(err)
}

func expiringRisk(client *ibcclient.Client, err error) Risk {
	detail := "it expires at " + client.Expiry().UTC().Format(time.RFC3339)
	if err != nil {
		detail = fmt.Sprintf("%s, and the last update failed: %v", detail, err)
	}
	return Risk{Expiring, detail}
}
