package types

import (
	"maps"
	"slices"
	"sort"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	cryptoenc "github.com/cometbft/cometbft/crypto/encoding"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
)

// KeyFromComet reads a key in CometBFT's form.
func KeyFromComet(key cmtcrypto.PublicKey) PublicKey {
	return PublicKey{Ed25519: key.GetEd25519(), Secp256K1: key.GetSecp256K1()}
}

// Comet writes the key in CometBFT's form.
func (k PublicKey) Comet() cmtcrypto.PublicKey {
	if len(k.Secp256K1) > 0 {
		return cmtcrypto.PublicKey{Sum: &cmtcrypto.PublicKey_Secp256K1{Secp256K1: k.Secp256K1}}
	}
	return cmtcrypto.PublicKey{Sum: &cmtcrypto.PublicKey_Ed25519{Ed25519: k.Ed25519}}
}

// Parse gives a key that can verify signatures.
func (k PublicKey) Parse() (crypto.PubKey, error) { return cryptoenc.PubKeyFromProto(k.Comet()) }

// MemberOf accepts any key, even one that CometBFT would not: a source's later
// updates must still be able to remove it. [CheckSet] is what keeps it out.
func MemberOf(key PublicKey, power int64) handoff.Member {
	encoded, _ := key.Marshal() // writing plain bytes to a buffer of their size cannot fail
	address := crypto.AddressHash(encoded)
	if parsed, err := key.Parse(); err == nil {
		address = parsed.Address()
	}
	return handoff.Member{Address: handoff.Address(address), Key: string(encoded), Power: power}
}

// KeyOf is the key that [MemberOf] was given.
func KeyOf(member handoff.Member) PublicKey {
	var key PublicKey
	_ = key.Unmarshal([]byte(member.Key)) // MemberOf wrote it
	return key
}

// CheckSet refuses a set that would halt this chain's CometBFT.
func CheckSet(ctx sdk.Context, set handoff.Set) error {
	if err := set.Validate(); err != nil {
		return ErrUnusableSet.Wrap(err.Error())
	}
	allowed := ctx.ConsensusParams().Validator.GetPubKeyTypes()
	for _, m := range set {
		key, err := KeyOf(m).Parse()
		if err != nil {
			return ErrUnusableSet.Wrapf("validator %X: %s", m.Address, err)
		}
		if !slices.Contains(allowed, key.Type()) {
			return ErrUnusableSet.Wrapf("validator %X has a key of type %s, and the chain allows %v", m.Address, key.Type(), allowed)
		}
	}
	return nil
}

// HashOf is what a header has for a set. It is nil if a key is of no type that CometBFT knows.
func HashOf(set handoff.Set) []byte {
	validators := make([]*cmttypes.Validator, len(set))
	for i, m := range set {
		key, err := KeyOf(m).Parse()
		if err != nil {
			return nil
		}
		validators[i] = cmttypes.NewValidator(key, m.Power)
	}
	sort.Sort(cmttypes.ValidatorsByVotingPower(validators))
	return (&cmttypes.ValidatorSet{Validators: validators}).Hash()
}

// SetOf reads a stored set.
func SetOf(validators []Validator) handoff.Set {
	return handoff.NewSet(convert(validators, func(v Validator) handoff.Member { return MemberOf(v.PubKey, v.Power) })...)
}

// ValidatorsOf writes a set for storing.
func ValidatorsOf(set handoff.Set) []Validator {
	return convert(set, func(m handoff.Member) Validator { return Validator{PubKey: KeyOf(m), Power: m.Power} })
}

// ChangesOf reads updates in CometBFT's form.
func ChangesOf(updates []abci.ValidatorUpdate) []handoff.Member {
	return convert(updates, func(u abci.ValidatorUpdate) handoff.Member { return MemberOf(KeyFromComet(u.PubKey), u.Power) })
}

// UpdatesOf writes changes in CometBFT's form.
func UpdatesOf(changes []handoff.Member) []abci.ValidatorUpdate {
	return convert(changes, func(m handoff.Member) abci.ValidatorUpdate {
		return abci.ValidatorUpdate{PubKey: KeyOf(m).Comet(), Power: m.Power}
	})
}

// AddressOf reads an address. Bytes of another length give one that nobody has.
func AddressOf(raw []byte) handoff.Address {
	if len(raw) != len(handoff.Address{}) {
		return handoff.Address{}
	}
	return handoff.Address(raw)
}

// AddressSetOf reads addresses as the state stores them.
func AddressSetOf(addresses [][]byte) handoff.AddressSet {
	addressSet := make(handoff.AddressSet, len(addresses))
	for _, raw := range addresses {
		addressSet[AddressOf(raw)] = true
	}
	return addressSet
}

// AddressesOf writes addresses as the state stores them, in order.
func AddressesOf(addressSet handoff.AddressSet) [][]byte {
	return convert(addressSet.Sorted(), func(a handoff.Address) []byte { return a[:] })
}

// AbsenteesOf reads stored absentees.
func AbsenteesOf(stored []AbsentValidator) handoff.Absentees {
	absentees := make(handoff.Absentees, len(stored))
	for _, absentee := range stored {
		absentees[AddressOf(absentee.Address)] = absentee.Since
	}
	return absentees
}

// StoredAbsentees writes absentees for storing.
func StoredAbsentees(absentees handoff.Absentees) []AbsentValidator {
	return convert(slices.SortedFunc(maps.Keys(absentees), handoff.Address.Compare), func(a handoff.Address) AbsentValidator {
		return AbsentValidator{Address: a[:], Since: absentees[a]}
	})
}

func convert[From, To any](values []From, each func(From) To) []To {
	converted := make([]To, len(values))
	for i, value := range values {
		converted[i] = each(value)
	}
	return converted
}
