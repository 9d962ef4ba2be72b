package view

import (
	"bytes"
	"slices"

	"cosmossdk.io/math"
	evidencetypes "cosmossdk.io/x/evidence/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// uptime is x/slashing's part of a roster. The module already has x/slashing answer for the signers of any source.
type uptime struct {
	params slashingtypes.Params
	// madeUp says that the chain has no x/slashing.
	madeUp bool
	// infos has x/slashing's order and keys until the chain changes hands, and then the bonded first.
	// Explorers read one page, which former signers must not fill.
	infos  []paged[slashingtypes.ValidatorSigningInfo]
	infoOf map[handoff.Address]slashingtypes.ValidatorSigningInfo
}

func (d drafter) uptimeOf(f facts) uptime {
	u, infos := uptime{madeUp: f.slashing == nil, infoOf: map[handoff.Address]slashingtypes.ValidatorSigningInfo{}}, f.infos
	if u.madeUp {
		u.params, infos = d.withoutSlashing()
	} else {
		u.params = *f.slashing
	}
	changedHands := !d.staked || len(f.former.Signers) > 0
	for _, info := range infos {
		key := types.AddressOf(addressBytes(info.Address))
		rank := byte(len(key))
		if e := d.byKey[key]; changedHands && e != nil && e.validator.IsBonded() {
			rank = 0
		}
		u.infos, u.infoOf[key] = append(u.infos, paged[slashingtypes.ValidatorSigningInfo]{append([]byte{rank}, key[:]...), info}), info
	}
	slices.SortFunc(u.infos, func(a, b paged[slashingtypes.ValidatorSigningInfo]) int { return bytes.Compare(a.key, b.key) })
	return u
}

// withoutSlashing takes the chain's whole life for the window, since the module then keeps only a total of each signer's misses.
func (d drafter) withoutSlashing() (slashingtypes.Params, []slashingtypes.ValidatorSigningInfo) {
	var infos []slashingtypes.ValidatorSigningInfo
	window, none := d.height, math.LegacyZeroDec()
	for key, e := range d.byKey {
		info := slashingtypes.ValidatorSigningInfo{Address: encode(d.consensusPrefix, key[:]), JailedUntil: never}
		if e.signer.Power > 0 {
			info.StartHeight, info.IndexOffset, info.MissedBlocksCounter = e.signer.SeatedSince, max(0, d.height-max(1, e.signer.SeatedSince)), e.signer.MissedBlocks
		}
		if d.convicted[d.firstKey(key)] {
			info.Tombstoned, info.JailedUntil = true, evidencetypes.DoubleSignJailEndTime
		}
		window = max(window, info.MissedBlocksCounter) // a restart from an export can keep the misses, and not the height
		infos = append(infos, info)
	}
	return slashingtypes.NewParams(window, none, 0, none, none), infos
}
