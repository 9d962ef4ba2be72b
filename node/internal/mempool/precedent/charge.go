package precedent

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strconv"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/holiman/uint256"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/node/internal/mempool/typed"
)

var collector = authtypes.NewModuleAddress(authtypes.FeeCollectorName)

// A charge is what the SDK would make of a transaction that it accepts, but for gas and the form of events.
type charge struct {
	shape shape
	// writes are of the account and, if there is a fee, of its balance and the fee collector's.
	writes   []write
	words    words
	priority int64
}

type write struct {
	store      storetypes.KVStore
	key, value []byte
}

// A shape is all on which gas and the form of events depend.
type shape struct {
	prices                storetypes.GasConfig
	params, denom         string
	isRecheck, isVerified bool
	hasKey                bool
	collectorSize         int
	// sizes are those of each write's value, before and after.
	sizes [3][2]int
}

// words are what events say of a transaction: its signer, fee, sequence and signature.
type words [4]string

// foresee reports false unless a transaction is plain, and the SDK would accept it if it has gas enough. It changes nothing.
func (d *decorator) foresee(ctx *sdk.Context, whole sdk.Tx) (c charge, ok bool) {
	tx, plain := typed.Parse(ctx.TxBytes())
	if !plain || tx.Payer != nil || *d.Restriction != nil || ctx.BlockHeight() == 0 || !isDecoded(&tx, whole) {
		return c, false
	}
	accounts, key := ctx.MultiStore().GetKVStore(d.accounts), slices.Concat(authtypes.AddressStoreKeyPrefix.Bytes(), tx.Signer[:])
	stored := accounts.Get(key)
	account, plain := typed.ParseAccount(stored)
	isItsTurn := plain && account.Sequence == tx.Sequence && (account.PackedKey == nil || bytes.Equal(account.PackedKey, tx.PackedKey))
	if !isItsTurn || !ctx.IsReCheckTx() && !tx.IsSigned(ctx.ChainID(), account.Number) {
		return c, false
	}
	var err error
	if _, c.priority, err = d.FeeOf(*ctx, whole); err != nil {
		return c, false
	}
	c.shape = shape{
		prices: ctx.KVGasConfig(), params: string(accounts.Get(authtypes.ParamsKey.Bytes())), denom: string(tx.Fee.Denom),
		isRecheck: ctx.IsReCheckTx(), isVerified: ctx.IsSigverifyTx(), hasKey: account.PackedKey != nil,
		collectorSize: len(accounts.Get(slices.Concat(authtypes.AddressStoreKeyPrefix.Bytes(), collector))),
	}
	name := string(account.Name)
	c.words = words{name, string(tx.Fee.Digits) + c.shape.denom, name + "/" + strconv.FormatUint(tx.Sequence, 10), base64.StdEncoding.EncodeToString(tx.Signature)}
	c.set(write{accounts, key, usedBy(&tx, account)}, stored)
	balances := ctx.MultiStore().GetKVStore(d.balances)
	return c, c.shape.collectorSize > 0 && (tx.Fee.Amount.IsZero() ||
		c.move(balances, tx.Signer[:], &tx.Fee, (*uint256.Int).SubOverflow) && c.move(balances, collector, &tx.Fee, (*uint256.Int).AddOverflow))
}

// isDecoded reports whether a decoded transaction has the signature of an encoded one, and needs no other than its key's.
func isDecoded(tx *typed.Tx, whole sdk.Tx) bool {
	signed, ok := whole.(authsigning.Tx)
	if !ok {
		return false
	}
	signers, _ := signed.GetSigners()
	signatures, _ := family.SignaturesOf(signed)
	if len(signers) != 1 || len(signatures) != 1 {
		return false
	}
	single, ok := signatures[0].Data.(*signing.SingleSignatureData)
	return ok && bytes.Equal(single.Signature, tx.Signature) && bytes.Equal(signers[0], tx.Signer[:])
}

func (c *charge) set(w write, before []byte) {
	c.shape.sizes[len(c.writes)] = [2]int{len(before), len(w.value)}
	c.writes = append(c.writes, w)
}

// move reports false unless there is a balance before and after, since the bank otherwise changes its index too.
func (c *charge) move(balances storetypes.KVStore, owner []byte, fee *typed.Coin, operate func(z, x, y *uint256.Int) (*uint256.Int, bool)) bool {
	key := slices.Concat(banktypes.BalancesPrefix.Bytes(), []byte{byte(len(owner))}, owner, fee.Denom)
	before := balances.Get(key)
	amount, held := typed.ParseAmount(before)
	_, overflows := operate(&amount, &amount, &fee.Amount)
	c.set(write{balances, key, []byte(amount.Dec())}, before)
	return held && !overflows && !amount.IsZero()
}

// usedBy encodes an account as a transaction leaves it.
func usedBy(tx *typed.Tx, account typed.Account) []byte {
	withBytes := func(to []byte, field protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(to, field, protowire.BytesType), value)
	}
	const room = 256
	base := withBytes(withBytes(make([]byte, 0, room), 1, account.Name), 2, tx.PackedKey)
	for i, value := range [...]uint64{account.Number, tx.Sequence + 1} {
		if value > 0 {
			base = protowire.AppendVarint(protowire.AppendTag(base, protowire.Number(3+i), protowire.VarintType), value)
		}
	}
	return withBytes(withBytes(make([]byte, 0, room), 1, []byte(typed.BaseAccountURL)), 2, base)
}
