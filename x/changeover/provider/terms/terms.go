// Package terms is how a plan names a provider. It imports nothing of Interchain Security, since every release
// must be able to read the chain's past plans and proposals, even one that has dropped that.
package terms

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"

	"example.org/changeover/handoff"
)

// Validate checks what can be checked without the chain's state.
func (t *Terms) Validate() error {
	if _, err := strconv.ParseUint(t.ConsumerId, 10, 64); err != nil {
		return fmt.Errorf("consumer id %q: %w", t.ConsumerId, err)
	}
	if err := host.ConnectionIdentifierValidator(t.ConnectionId); err != nil {
		return fmt.Errorf("connection id %q: %w", t.ConnectionId, err)
	}
	if err := host.ChannelIdentifierValidator(t.TransferChannelId); err != nil {
		return fmt.Errorf("transfer channel id %q: %w", t.TransferChannelId, err)
	}
	for _, denom := range t.RewardDenoms {
		if err := sdk.ValidateDenom(denom); err != nil {
			return fmt.Errorf("reward denoms: %w", err)
		}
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
