package types

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/follow/terms"
	changeover "example.org/changeover/x/changeover/types"
)

// MaxMembers is the largest set that can be followed.
const MaxMembers = terms.MaxMembers

// MaxListingBytes bounds a listing that the chain keeps.
const MaxListingBytes = 2048

// KeyHash identifies an Ed25519 or secp256k1 consensus key on the provider, given its bare bytes.
func KeyHash(key []byte) []byte { return tmhash.SumTruncated(key) }

// BareKey is a key of this chain without its type.
func BareKey(key changeover.PublicKey) []byte { return slices.Concat(key.Ed25519, key.Secp256K1) }

// ProviderValidators writes a set for [MsgProveSet].
func ProviderValidators(set *cmttypes.ValidatorSet) []ProviderValidator {
	validators := make([]ProviderValidator, len(set.Validators))
	for i, validator := range set.Validators {
		_ = validators[i].Unmarshal(validator.Bytes()) // the encodings are the same
	}
	return validators
}

// Members reads the validators, and gives the hash that a header has for them.
func (m *MsgProveSet) Members() (_ []ProvenMember, hash []byte, _ error) {
	if len(m.Validators) > MaxMembers {
		return nil, nil, fmt.Errorf("the set has %d validators, and may have %d", len(m.Validators), MaxMembers)
	}
	members, leaves := make([]ProvenMember, len(m.Validators)), make([][]byte, len(m.Validators))
	for i, validator := range m.Validators {
		key, err := soleField(validator.PubKey)
		if err != nil {
			return nil, nil, fmt.Errorf("validator %d: %w", i+1, err)
		}
		if leaves[i], err = validator.Marshal(); err != nil {
			return nil, nil, err
		}
		field, _, _ := protowire.ConsumeTag(validator.PubKey)
		members[i] = ProvenMember{KeyHash: typedKeyHash(key, field == 1 || field == 2), Power: validator.Power}
	}
	return members, merkle.HashFromByteSlices(leaves), checkMembers(members)
}

func checkMembers(members []ProvenMember) error {
	set := make([]handoff.Member, len(members))
	for i, member := range members {
		set[i] = handoff.Member{Address: changeover.AddressOf(member.KeyHash), Power: member.Power}
	}
	return handoff.NewSet(set...).Validate()
}

// soleField takes the one field of a tendermint.crypto.PublicKey, whichever that is.
func soleField(encoded []byte) ([]byte, error) {
	if _, kind, tag := protowire.ConsumeTag(encoded); tag > 0 && kind == protowire.BytesType {
		if key, rest := protowire.ConsumeBytes(encoded[tag:]); tag+rest == len(encoded) {
			return key, nil
		}
	}
	return nil, errors.New("its key is not an encoded tendermint.crypto.PublicKey")
}

// PowerOf is zero for a key that is not in the set, or if there is no set.
func (s *ProvenSet) PowerOf(keyHash []byte) int64 {
	for _, member := range s.GetMembers() {
		if bytes.Equal(member.KeyHash, keyHash) {
			return member.Power
		}
	}
	return 0
}

// Powers are by key hash.
func (s *ProvenSet) Powers() map[string]int64 {
	powers := make(map[string]int64, len(s.GetMembers()))
	for _, member := range s.GetMembers() {
		powers[string(member.KeyHash)] = member.Power
	}
	return powers
}

// Total is the power of the whole set.
func (s *ProvenSet) Total() (total int64) {
	for _, member := range s.GetMembers() {
		total += member.Power
	}
	return total
}

// Newest is the set that was last proven, whether it counts or not. It is nil if there is none.
func (p Provider) Newest() *ProvenSet { return cmp.Or(p.Waiting, p.Refused, p.Set) }

// Has reports whether a key is in any set that counts or yet may.
func (p Provider) Has(keyHash []byte) bool { return p.Admits(keyHash, handoff.MaxPower) }

// Admits reports whether an operator with this stake may opt in under a key: some such set has the key, and the stake backs it there.
func (p Provider) Admits(keyHash []byte, stake int64) bool {
	in := func(s *ProvenSet) bool {
		power := s.PowerOf(keyHash)
		return !s.GetUnstaked() && power > 0 && backed(power, stake) == power
	}
	return in(p.Set) || in(p.Waiting) || in(p.Refused)
}

// Weight is as much of its key's power as the entry's stake backs. Staking lets anyone register any key, so the key alone
// says nothing if the provider seats it by other means. A tenth is let pass, or each delegation would need a new proof.
func (e *Entry) Weight(power int64) int64 {
	if e.GetStake() == 0 { // an entry of 0.2.0, which outlasts no set
		return power
	}
	return backed(power, e.Stake)
}

func backed(power, stake int64) int64 {
	stake = min(max(stake, 0), power)
	return min(power, stake+stake/10)
}

// Staked reads the operator's power.
func (m *MsgProveOptIn) Staked() (stake int64, _ error) {
	err := gogotypes.StdInt64Unmarshal(&stake, m.Stake)
	return stake, err
}

// KeyHash identifies the validator's consensus key.
func (r StakingRecord) KeyHash() []byte {
	key := r.ConsensusPubkey
	return typedKeyHash(key.Value.Key, key.TypeUrl == "/cosmos.crypto.ed25519.PubKey" || key.TypeUrl == "/cosmos.crypto.secp256k1.PubKey")
}

// typedKeyHash sets the other types apart. Staking would let a stranger register a secp256k1 key's bytes as a secp256k1eth key.
func typedKeyHash(key []byte, usualType bool) []byte {
	if usualType {
		return KeyHash(key)
	}
	return KeyHash(append([]byte{0}, key...))
}

// Newest is the entry that a proof must differ from.
func (o OptIn) Newest() *Entry { return cmp.Or(o.Waiting, o.Entry) }
