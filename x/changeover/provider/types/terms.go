package types

import (
	"cmp"
	"fmt"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/handoff"
	changeover "example.org/changeover/x/changeover/types"
)

// TermsOf reads a plan's terms, if it names a provider. It needs no codec, so it suits a plan from a query.
func TermsOf(plan changeover.Plan) (Terms, bool) {
	var terms Terms
	if plan.Source.GetTypeUrl() != sdk.MsgTypeURL(&terms) || terms.Unmarshal(plan.Source.Value) != nil {
		return Terms{}, false
	}
	return terms, true
}

// Validate checks what can be checked without the chain's state.
func (t *Terms) Validate() error {
	if err := ccv.ValidateConsumerId(t.ConsumerId); err != nil {
		return fmt.Errorf("consumer id %q: %w", t.ConsumerId, err)
	}
	if err := host.ConnectionIdentifierValidator(t.ConnectionId); err != nil {
		return fmt.Errorf("connection id %q: %w", t.ConnectionId, err)
	}
	if err := host.ChannelIdentifierValidator(t.TransferChannelId); err != nil {
		return fmt.Errorf("transfer channel id %q: %w", t.TransferChannelId, err)
	}
	if err := ccv.ValidateDenoms(t.RewardDenoms); err != nil {
		return fmt.Errorf("reward denoms: %w", err)
	}
	if share := t.Share(); !share.IsShare() {
		return fmt.Errorf("the fee share is %s, but must be from 0 to 1", share)
	}
	if t.MaxSilence < 0 {
		return fmt.Errorf("max silence is %s, but must not be negative", t.MaxSilence)
	}
	return nil
}

// SameConsumer reports whether both name one consumer on one provider.
func (t Terms) SameConsumer(other Terms) bool {
	return t.ConsumerId == other.ConsumerId && t.ConnectionId == other.ConnectionId
}

// Share is the provider's part of the fees. The default is that of Interchain Security.
func (t Terms) Share() handoff.Fraction {
	return cmp.Or(handoff.Fraction(t.FeeShare), handoff.Fraction{Numerator: 1, Denominator: 4})
}

// Silence is how old the chain's newest header of the provider may be.
func (t Terms) Silence() time.Duration { return cmp.Or(t.MaxSilence, 24*time.Hour) }
