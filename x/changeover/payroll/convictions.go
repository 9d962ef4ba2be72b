package payroll

import (
	"strconv"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/comet"
	"cosmossdk.io/x/evidence/exported"
	evidencetypes "cosmossdk.io/x/evidence/types"
	"github.com/cosmos/cosmos-sdk/codec/address"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// Convict puts the offenders in the context's evidence on record, for good. There is no stake to slash.
// A tombstone would not do as the record: it would shield any stake behind the same key from evidence of an earlier offence.
func (p *Payroll) Convict(ctx sdk.Context) error {
	offences := ctx.CometInfo().GetEvidence()
	for i := range offences.Len() {
		offender := offences.Get(i).Validator().Address()
		if known, err := p.knows(ctx, offender); err != nil {
			return err
		} else if known {
			continue
		}
		if err := p.convicted.Set(ctx, offender); err != nil {
			return err
		}
		announce(ctx, offences.Get(i).Validator())
		if p.cfg.Evidence == nil {
			continue
		}
		record := evidencetypes.FromABCIEvidence(offences.Get(i), consensusAddresses())
		if err := p.cfg.Evidence.Evidences.Set(ctx, record.Hash(), record); err != nil {
			return err
		}
	}
	return nil
}

// knows reads x/evidence's records only for a key's first offence.
func (p *Payroll) knows(ctx sdk.Context, offender []byte) (bool, error) {
	if barred, err := p.convicted.Has(ctx, offender); err != nil || barred {
		return barred, err
	}
	convicted, err := p.Convicted(ctx)
	return convicted[types.AddressOf(offender)], err
}

// Bar puts a key on record, and tells nobody.
func (p *Payroll) Bar(ctx sdk.Context, offender handoff.Address) error {
	return p.convicted.Set(ctx, offender[:])
}

// ConvictedAmong picks from some keys. Its work does not grow with the number of offenders.
func (p *Payroll) ConvictedAmong(ctx sdk.Context, keys handoff.AddressSet) (handoff.AddressSet, error) {
	convicted := handoff.AddressSet{}
	return convicted, stored.Among(ctx, collections.Map[[]byte, collections.NoValue](p.convicted), keys, func(key handoff.Address, _ collections.NoValue) { convicted[key] = true })
}

// announce emits the two events by which indexers learn that x/slashing has punished a double sign.
func announce(ctx sdk.Context, offender comet.Validator) {
	address := sdk.ConsAddress(offender.Address()).String()
	ctx.EventManager().EmitEvents(sdk.Events{
		sdk.NewEvent(slashingtypes.EventTypeSlash,
			sdk.NewAttribute(slashingtypes.AttributeKeyAddress, address),
			sdk.NewAttribute(slashingtypes.AttributeKeyPower, strconv.FormatInt(offender.Power(), 10)),
			sdk.NewAttribute(slashingtypes.AttributeKeyReason, slashingtypes.AttributeValueDoubleSign),
			sdk.NewAttribute(slashingtypes.AttributeKeyBurnedCoins, "0")),
		sdk.NewEvent(slashingtypes.EventTypeSlash, sdk.NewAttribute(slashingtypes.AttributeKeyJailed, address)),
	})
}

// Convicted lists the keys that have signed twice on this chain, under any source. It reads them all, so a block uses [Payroll.ConvictedAmong].
func (p *Payroll) Convicted(ctx sdk.Context) (handoff.AddressSet, error) {
	convicted := handoff.AddressSet{}
	err := p.convicted.Walk(ctx, nil, func(offender []byte) (stop bool, _ error) {
		convicted[types.AddressOf(offender)] = true
		return false, nil
	})
	if err != nil || p.cfg.Evidence == nil {
		return convicted, err
	}
	return convicted, p.cfg.Evidence.Evidences.Walk(ctx, nil, func(_ []byte, record exported.Evidence) (stop bool, _ error) {
		if offence, ok := record.(*evidencetypes.Equivocation); ok {
			convicted[types.AddressOf(offence.GetConsensusAddress(consensusAddresses()))] = true
		}
		return false, nil
	})
}

func consensusAddresses() address.Bech32Codec {
	return address.Bech32Codec{Bech32Prefix: sdk.GetConfig().GetBech32ConsensusAddrPrefix()}
}
