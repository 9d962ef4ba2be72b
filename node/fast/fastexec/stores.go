package fastexec

import (
	"encoding/binary"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

// This file has what the shortcuts know of how x/auth and x/bank lay out their stores.

func accountKey(address sdk.AccAddress) []byte {
	return slices.Concat(authtypes.AddressStoreKeyPrefix, []byte(address))
}

func balanceKey(address sdk.AccAddress, denom string) []byte {
	return slices.Concat(banktypes.BalancesPrefix, []byte{byte(len(address))}, []byte(address), []byte(denom))
}

// account returns nil if there is none.
func (d *draft) account(address sdk.AccAddress, reads int) (account sdk.AccountI) {
	if encoded := d.read(d.auth, accountKey(address), reads); encoded == nil || d.codec.UnmarshalInterface(encoded, &account) != nil {
		return nil
	}
	return account
}

// setAccount writes the index by number again, as the SDK does. That changes no value, but does change the tree's hash.
func (d *draft) setAccount(address sdk.AccAddress, account *authtypes.BaseAccount) bool {
	encoded, err := encodeAccount(account)
	d.read(d.auth, accountKey(address), 1)
	d.charge(d.prices.DeleteCost+d.prices.HasCost, 1)
	d.write(d.auth, binary.BigEndian.AppendUint64(slices.Clone(authtypes.AccountNumberStoreKeyPrefix), account.AccountNumber), address)
	d.write(d.auth, accountKey(address), encoded)
	return err == nil
}

// send moves one coin between two accounts, if that leaves the sender some. Neither has coins locked.
func (d *draft) send(from, to sdk.AccAddress, coins sdk.Coins) bool {
	return len(coins) == 1 && coins.IsValid() && !from.Equals(to) &&
		d.addToBalance(from, sdk.Coin{Denom: coins[0].Denom, Amount: coins[0].Amount.Neg()}) && d.addToBalance(to, coins[0])
}

// addToBalance also writes the index of a denomination's holders.
func (d *draft) addToBalance(address sdk.AccAddress, change sdk.Coin) bool {
	if len(address) == 0 || len(address) > 255 {
		return false
	}
	key, balance := balanceKey(address, change.Denom), change.Amount
	if encoded := d.read(d.bank, key, 1); encoded != nil {
		before, err := sdk.IntValue.Decode(encoded)
		if err != nil {
			return false
		}
		if balance, err = before.SafeAdd(change.Amount); err != nil {
			return false
		}
	}
	encoded, err := sdk.IntValue.Encode(balance)
	d.write(d.bank, slices.Concat(banktypes.DenomAddressPrefix, []byte(change.Denom), []byte{0, byte(len(address))}, []byte(address)), []byte{})
	d.write(d.bank, key, encoded)
	return err == nil && balance.IsPositive()
}
