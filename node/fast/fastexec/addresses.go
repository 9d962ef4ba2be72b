package fastexec

import (
	"bytes"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/node/internal/mempool/typed"
)

// An address of 20 bytes takes so many of Bech32's characters (BIP 173), of five bits each.
const addressChars, checksumChars = 32, 6

var (
	// bech32Values has 1 more than the value of each character, and 0 for what is none.
	bech32Values = func() (values [256]byte) {
		for value, char := range "qpzry9x8gf2tvdw0s3jn54khce6mua7l" {
			values[char] = byte(value + 1)
		}
		return values
	}()
	// bech32Remainders has what each value of the checksum's top five bits adds to it, as they are shifted out.
	bech32Remainders = func() (remainders [32]uint32) {
		for top := range remainders {
			for bit, generator := range [...]uint32{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
				remainders[top] ^= generator * uint32(top>>bit&1)
			}
		}
		return remainders
	}()
)

func bech32Step(sum uint32, value byte) uint32 {
	return sum&(1<<25-1)<<5 ^ uint32(value) ^ bech32Remainders[sum>>25]
}

// spelling reads a chain's addresses, at a twentieth of the SDK's cost. It takes only those of 20 bytes, spelt as the SDK would spell them.
type spelling struct {
	prefix []byte // with its separator
	sum    uint32 // of the prefix
	verify func([]byte) error
}

func newSpelling(config *sdk.Config) spelling {
	prefix := []byte(config.GetBech32AccountAddrPrefix())
	s := spelling{sum: 1, verify: config.GetAddressVerifier()}
	for _, char := range prefix {
		s.sum = bech32Step(s.sum, char>>5)
	}
	s.sum = bech32Step(s.sum, 0)
	for _, char := range prefix {
		s.sum = bech32Step(s.sum, char&31)
	}
	s.prefix = []byte(string(prefix) + "1")
	return s
}

func (s *spelling) read(name []byte) (address typed.Address, ok bool) {
	chars, ok := bytes.CutPrefix(name, s.prefix)
	if !ok || len(chars) != addressChars+checksumChars {
		return address, false
	}
	sum, bits := s.sum, uint32(0)
	for i, char := range chars {
		value := bech32Values[char] - 1
		if value > 31 {
			return address, false
		}
		sum, bits = bech32Step(sum, value), bits<<5|uint32(value)
		if count := 5 * (i + 1); i < addressChars && count%8 < 5 { // a byte has been completed
			address[count/8-1] = byte(bits >> (count % 8))
		}
	}
	return address, sum == 1 && (s.verify == nil || s.verify(bytes.Clone(address[:])) == nil)
}
