package layout

import (
	"github.com/cosmos/cosmos-sdk/crypto/hd"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/go-bip39"
)

// HolderKey stands for all of a chain's delegators. It holds nearly all the
// stake, so one transaction can pass a proposal or move power.
func (l *Layout) HolderKey() *secp256k1.PrivKey { return AccountKey(l.Seed, "holder") }

// UploaderKey uploads the contracts of a CosmWasm chain.
func (l *Layout) UploaderKey() *secp256k1.PrivKey { return AccountKey(l.Seed, "uploader") }

// OpenerKey pays for opening the link to a counterparty, at both its ends.
// Each link has its own, so that links open side by side.
func (l *Layout) OpenerKey(counterparty string) *secp256k1.PrivKey {
	return AccountKey(l.Seed, "opener/"+counterparty)
}

// Guest is an account, funded on every chain, that the rehearsal itself never uses. Its key is the one that a chain's wallets derive.
func (l *Layout) Guest(chain Chain) (mnemonic string, key *secp256k1.PrivKey, err error) {
	if mnemonic, err = bip39.NewMnemonic(Secret(l.Seed, "guest")); err != nil {
		return "", nil, err
	}
	secret, err := hd.Secp256k1.Derive()(mnemonic, "", chain.HDPath)
	return mnemonic, &secp256k1.PrivKey{Key: secret}, err
}

// Address is a key's account address.
func Address(key *secp256k1.PrivKey) sdk.AccAddress { return sdk.AccAddress(key.PubKey().Address()) }

// Operator is the address under which a node is a validator.
func (p *Process) Operator() sdk.ValAddress { return sdk.ValAddress(Address(p.AccountKey())) }

// Founders are the nodes in a chain's first validator set.
func (c Chain) Founders() []*Process {
	var founders []*Process
	for _, node := range c.Nodes {
		if node.GenesisPower > 0 {
			founders = append(founders, node)
		}
	}
	return founders
}
