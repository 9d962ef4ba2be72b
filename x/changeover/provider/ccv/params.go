package ccv

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
)

// DefaultParams are those of a chain that has never been a consumer.
func DefaultParams() Params {
	const day = 24 * time.Hour
	return Params{
		ConsumerId: "0", SoftOptOutThreshold: "0", HistoricalEntries: 10_000, UnbondingPeriod: 20 * day,
		ConsumerRedistributionFraction: "0.75", BlocksPerDistributionTransmission: 1000, TransferTimeoutPeriod: time.Hour,
		CcvTimeoutPeriod: 28 * day, RetryDelayPeriod: time.Hour,
	}
}

// Validate refuses parameters that would fail a block.
func (p Params) Validate() error {
	if min(p.BlocksPerDistributionTransmission, p.HistoricalEntries) <= 0 {
		return errors.New("blocks_per_distribution_transmission and historical_entries must be positive")
	}
	if min(p.CcvTimeoutPeriod, p.TransferTimeoutPeriod, p.UnbondingPeriod, p.RetryDelayPeriod) <= 0 {
		return errors.New("ccv_timeout_period, transfer_timeout_period, unbonding_period and retry_delay_period must be positive")
	}
	if kept, err := p.KeptShare(); err != nil || kept.IsNegative() || kept.GT(math.LegacyOneDec()) {
		return fmt.Errorf("consumer_redistribution_fraction must be from 0 to 1, and is %q", p.ConsumerRedistributionFraction)
	}
	if channel := p.DistributionTransmissionChannel; channel != "" && host.ChannelIdentifierValidator(channel) != nil {
		return fmt.Errorf("distribution_transmission_channel must be a channel's id, and is %q", channel)
	}
	if _, err := strconv.ParseUint(p.ConsumerId, 10, 64); err != nil {
		return fmt.Errorf("consumer_id must be a number, and is %q", p.ConsumerId)
	}
	for _, denom := range slices.Concat(p.ProviderRewardDenoms, p.PaidDenoms()) {
		if err := sdk.ValidateDenom(denom); err != nil {
			return err
		}
	}
	return nil
}

// KeptShare is the share of fees that the provider does not get.
func (p Params) KeptShare() (math.LegacyDec, error) {
	return math.LegacyNewDecFromStr(p.ConsumerRedistributionFraction)
}

// PaidDenoms are the denominations in which the provider is paid, as this chain's bank names them.
func (p Params) PaidDenoms() []string {
	denoms := slices.Clone(p.RewardDenoms)
	for _, denom := range p.ProviderRewardDenoms {
		path := transfertypes.PortID + "/" + p.DistributionTransmissionChannel + "/" + denom
		denoms = append(denoms, transfertypes.ExtractDenomFromPath(path).IBCDenom())
	}
	return denoms
}
