package population

import (
	"encoding/binary"
	"runtime"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	curve "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"golang.org/x/sync/errgroup"
)

// batch is how many addresses share one multiplication on the curve, and one inversion.
const batch = 1024

// Key returns account i's key. The keys are consecutive numbers, so each public key is one addition from the last.
func (p Population) Key(i uint64) *secp256k1.PrivKey {
	key := p.scalar(i).Bytes()
	return &secp256k1.PrivKey{Key: key[:]}
}

// Address returns account i's address. It costs a curve multiplication.
func (p Population) Address(i uint64) sdk.AccAddress {
	return sdk.AccAddress(p.Key(i).PubKey().Address())
}

// Addresses returns every account's address, and how it is spelled.
func (p Population) Addresses() (addresses []sdk.AccAddress, names []string) {
	addresses, names = make([]sdk.AccAddress, p.Accounts), make([]string, p.Accounts)
	prefix := sdk.GetConfig().GetBech32AccountAddrPrefix()
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for first := uint64(0); first < p.Accounts; first += batch {
		workers.Go(func() error {
			for i, key := range p.publicKeys(first, min(batch, p.Accounts-first)) {
				user := first + uint64(i)
				addresses[user] = sdk.AccAddress(key.Address())
				names[user] = sdk.MustBech32ifyAddressBytes(prefix, addresses[user]) // String would go through one cache and its lock
			}
			return nil
		})
	}
	_ = workers.Wait() // none fails
	return addresses, names
}

func (p Population) scalar(i uint64) *curve.ModNScalar {
	var first, offset curve.ModNScalar
	secret := p.derive("account", 0)
	first.SetBytes(&secret)
	offset.SetByteSlice(binary.BigEndian.AppendUint64(nil, i))
	return first.Add(&offset)
}

func (p Population) publicKeys(first, count uint64) []secp256k1.PubKey {
	var generator curve.JacobianPoint
	curve.ScalarBaseMultNonConst(new(curve.ModNScalar).SetInt(1), &generator)
	generator.ToAffine()

	// Montgomery's trick: one inversion of the product of all the Zs gives the inverse of each.
	points, productBefore := make([]curve.JacobianPoint, count), make([]curve.FieldVal, count)
	curve.ScalarBaseMultNonConst(p.scalar(first), &points[0])
	product := new(curve.FieldVal).SetInt(1)
	for i := range points {
		if i > 0 {
			curve.AddNonConst(&points[i-1], &generator, &points[i])
		}
		productBefore[i] = *product
		product.Mul(&points[i].Z)
	}
	inverse := product.Inverse()

	keys := make([]secp256k1.PubKey, count)
	for i := len(points) - 1; i >= 0; i-- {
		point := &points[i]
		overZ := productBefore[i].Mul(inverse)
		inverse.Mul(&point.Z)
		overZ2 := new(curve.FieldVal).SquareVal(overZ)
		keys[i].Key = curve.NewPublicKey(point.X.Mul(overZ2).Normalize(), point.Y.Mul(overZ2).Mul(overZ).Normalize()).SerializeCompressed()
	}
	return keys
}
