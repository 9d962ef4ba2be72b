package view

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/address"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// stillStaked is for the delegators of a validator that is bonded, and is shown as if it were not.
const stillStaked = "This validator signs no blocks at present. Its stake is still bonded. "

// An entry is one validator as the view shows it.
type entry struct {
	validator stakingtypes.Validator
	key       handoff.Address
	signer    types.Signer // only its pay, unless it is in the active set
}

// roster is every validator of one height. It is never changed once it is made.
type roster struct {
	height  int64
	edition int64 // of the provider's names
	staked  bool  // x/staking is the source

	// listed has each key once, in x/staking's order. A validator of x/staking's whose key stands for another is only in byOperator.
	listed     []paged[*entry]
	byKey      map[handoff.Address]*entry
	byOperator map[string]*entry // by the address's bytes
	// previous has, for each key that a listed validator has rotated to, the one before.
	previous map[handoff.Address]handoff.Address

	uptime
}

// drafter makes a roster.
type drafter struct {
	*roster
	operatorPrefix, consensusPrefix string

	staking                 map[handoff.Address]stakingtypes.Validator
	voting, shed, convicted handoff.AddressSet // the last by first keys
	onProvider              map[handoff.Address]stakingtypes.Validator
	formerPay               map[handoff.Address]types.Signer // by first keys
}

func newRoster(f facts, onProvider map[handoff.Address]stakingtypes.Validator) (*roster, error) {
	if len(f.signers.Signers) == 0 {
		return nil, errors.New("the node says that nobody signs")
	}
	d := newDrafter(f, onProvider)
	var err error
	for _, signer := range f.signers.Signers {
		err = errors.Join(err, d.addSigner(signer))
	}
	newestFirst := slices.SortedStableFunc(slices.Values(f.former.Signers), func(a, b types.FormerSigner) int { return b.Removed.Time.Compare(a.Removed.Time) })
	for _, former := range newestFirst {
		err = errors.Join(err, d.addFormer(former))
	}
	for key, validator := range d.staking {
		d.addStaked(key, validator)
	}
	slices.SortFunc(d.listed, func(a, b paged[*entry]) int { return bytes.Compare(a.key, b.key) })
	d.uptime = d.uptimeOf(f)
	return d.roster, err
}

func newDrafter(f facts, onProvider map[handoff.Address]stakingtypes.Validator) drafter {
	d := drafter{
		roster: &roster{
			height: f.height, staked: f.signers.Source == sdk.MsgTypeURL(&types.StakingTerms{}),
			byKey: map[handoff.Address]*entry{}, byOperator: map[string]*entry{}, previous: map[handoff.Address]handoff.Address{},
		},
		consensusPrefix: prefixOf(f.signers.Signers[0].Address), onProvider: onProvider,
		staking: map[handoff.Address]stakingtypes.Validator{},
		voting:  types.AddressSetOf(f.former.Voting), shed: types.AddressSetOf(f.former.Shed), convicted: handoff.AddressSet{},
		formerPay: map[handoff.Address]types.Signer{},
	}
	d.operatorPrefix = swapSuffix(d.consensusPrefix, sdk.PrefixConsensus, sdk.PrefixOperator)
	if len(f.staked) > 0 {
		d.operatorPrefix = prefixOf(f.staked[0].OperatorAddress)
	}
	for _, validator := range f.staked {
		if key, known := keyOf(validator); known {
			d.staking[key] = validator
		}
	}
	for _, rotation := range f.rotations {
		if rotation.Time != nil {
			d.previous[rotation.New()] = rotation.Old()
		}
	}
	for _, key := range f.former.Convicted {
		d.convicted[d.firstKey(types.AddressOf(key))] = true
	}
	for _, earned := range f.former.Earnings {
		holder := d.firstKey(types.AddressOf(earned.Address))
		pay := d.formerPay[holder]
		d.formerPay[holder] = types.Signer{Paid: pay.Paid.Add(earned.Paid...), Owed: pay.Owed.Add(earned.Owed...)}
	}
	return d
}

// addSigner lends a signer's name and standing to no validator of x/staking's under another source, since anyone can stake under any key.
func (d drafter) addSigner(signer types.Signer) (err error) {
	key := addressOf(signer.PubKey)
	validator, inStaking := d.staking[key]
	if !d.staked || !inStaking {
		validator, err = d.standIn(key, signer.PubKey, descriptionOf(signer))
		validator = withPower(validator, signer.Power)
	}
	validator.Status = stakingtypes.Bonded
	d.list(&entry{validator, key, signer})
	return err
}

func descriptionOf(signer types.Signer) stakingtypes.Description {
	own := signer.Details
	return stakingtypes.NewDescription(signer.Name, own.Identity, own.Website, own.SecurityContact, own.Details)
}

func (d drafter) addFormer(former types.FormerSigner) error {
	key := addressOf(former.PubKey)
	staked, inStaking := d.staking[key]
	if stakingHasIt := inStaking && (d.staked || staked.OperatorAddress == former.Operator); stakingHasIt || d.byKey[key] != nil {
		return nil
	}
	validator, err := d.standIn(key, former.PubKey, stakingtypes.Description{Moniker: former.Name})
	if d.voting[key] {
		validator.Status = stakingtypes.Bonded
	} else {
		validator.Jailed = d.convicted[d.firstKey(key)] || d.shed[key] || d.onProvider[key].Jailed
		validator.UnbondingHeight = former.Removed.Height
	}
	e := &entry{validator: validator, key: key}
	if holder := d.firstKey(key); d.byOperator[string(operatorFor(holder))] == nil { // or else another of its keys shows the pay
		e.signer = d.formerPay[holder]
	}
	d.list(e)
	return err
}

// addStaked comes last. One that still votes, in an overlap or on its way out, is bonded, so that its blocks have a name.
// Under another source it has no say, and so no tokens.
func (d drafter) addStaked(key handoff.Address, validator stakingtypes.Validator) {
	shown := d.byKey[key]
	switch {
	case shown != nil && shown.validator.OperatorAddress == validator.OperatorAddress:
		return
	case shown != nil && shown.validator.IsBonded():
		validator.Status = stakingtypes.Bonded
	case d.voting[key]:
		if validator.Status = stakingtypes.Bonded; !d.staked {
			validator = withPower(validator, 0)
		}
	case validator.IsBonded():
		validator.Status, validator.Description.Details = stakingtypes.Unbonded, strings.TrimSpace(stillStaked+validator.Description.Details)
	}
	if shown == nil {
		validator.Jailed = validator.Jailed || d.staked && d.shed[key] && !d.voting[key]
		d.list(&entry{validator: validator, key: key})
	} else {
		d.byOperator[string(addressBytes(validator.OperatorAddress))] = &entry{validator, key, shown.signer}
	}
}

// standIn gives a holder's address to the first of its keys that asks.
func (d drafter) standIn(key handoff.Address, public types.PublicKey, description stakingtypes.Description) (stakingtypes.Validator, error) {
	operator := operatorFor(d.firstKey(key))
	if d.byOperator[string(operator)] != nil {
		operator = retiredOperatorFor(key)
	}
	description = cmp.Or(description, d.onProvider[key].Description)
	return standIn(encode(d.operatorPrefix, operator), public, description, encode(d.consensusPrefix, key[:]))
}

func (r *roster) firstKey(key handoff.Address) handoff.Address {
	for range len(r.previous) { // a node's word must not make this endless
		earlier, rotated := r.previous[key]
		if !rotated {
			break
		}
		key = earlier
	}
	return key
}

func (d drafter) list(e *entry) {
	operator := addressBytes(e.validator.OperatorAddress)
	storeKey, _ := address.LengthPrefix(operator) // bech32 holds no address that is too long for it
	d.listed = append(d.listed, paged[*entry]{storeKey, e})
	d.byKey[e.key], d.byOperator[string(operator)] = e, e
}

func prefixOf(address string) string { return address[:max(0, strings.LastIndexByte(address, '1'))] }

func swapSuffix(prefix, from, to string) string { return strings.TrimSuffix(prefix, from) + to }

func encode(prefix string, raw []byte) string {
	text, _ := bech32.ConvertAndEncode(prefix, raw) // it fails for no bytes
	return text
}
