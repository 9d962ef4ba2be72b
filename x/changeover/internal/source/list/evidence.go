package list

import (
	"cosmossdk.io/x/evidence/exported"
	evidencetypes "cosmossdk.io/x/evidence/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// HandleEvidence puts each offender on record, which takes it off every list for good.
// There is no stake to slash. A tombstone would not do as the record: it would
// shield any stake behind the same key from evidence of an earlier offence.
func (s source) HandleEvidence(ctx sdk.Context) error {
	convicted, err := s.convicted(ctx)
	if err != nil {
		return err
	}
	offences := ctx.CometInfo().GetEvidence()
	for i := range offences.Len() {
		if convicted[types.AddressOf(offences.Get(i).Validator().Address())] {
			continue
		}
		record := evidencetypes.FromABCIEvidence(offences.Get(i), s.OwnStaking.Staking.ConsensusAddressCodec())
		if err := s.OwnStaking.Evidence.Evidences.Set(ctx, record.Hash(), record); err != nil {
			return err
		}
	}
	return nil
}

func (d SourceKind) convicted(ctx sdk.Context) (handoff.AddressSet, error) {
	addressSet := handoff.AddressSet{}
	return addressSet, d.OwnStaking.Evidence.Evidences.Walk(ctx, nil, func(_ []byte, record exported.Evidence) (stop bool, _ error) {
		if offence, ok := record.(*evidencetypes.Equivocation); ok {
			addressSet[types.AddressOf(offence.GetConsensusAddress(d.OwnStaking.Staking.ConsensusAddressCodec()))] = true
		}
		return false, nil
	})
}
