//go:build slow

package main

import (
	"fmt"
	"testing"

	"github.com/cometbft/cometbft/crypto"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/ethkey"
)

const clientID = "07-tendermint-0"

// opener creates the light clients.
var opener = ethkey.New("cosmos-evm", crypto.Sha256([]byte("opener")))

// link is a second chain of the same kind, and a courier that has only an Ethereum-style key.
type link struct {
	t           *testing.T
	near, other *process
	courier     wallet
}

func newLink(t *testing.T, near *process) link {
	l := link{t: t, near: near, other: newProcess(t, sound, "linked-1"), courier: near.newWallet("courier")}
	found([]*process{l.other}, l.accounts()...)
	l.other.start("start")
	return l
}

func (l link) accounts() []string {
	return []string{l.courier.Address, sdk.AccAddress(opener.PubKey().Address()).String()}
}

func (l link) dial(p *process) *ibcclient.Chain {
	chain, err := ibcclient.Dial(p.chainID, p.url())
	require.NoError(l.t, err)
	return chain
}

func (l link) startCourier() {
	l.other.awaitHeight(3)
	price, err := ibcclient.ParseGasPrice(gasPrice)
	require.NoError(l.t, err)
	config := fmt.Sprintf("key_file = %q\n", l.near.write("courier.key", l.courier.Mnemonic))
	for table, ends := range map[string][2]*process{"[chain]": {l.near, l.other}, "[[link]]": {l.other, l.near}} {
		account, err := ibcclient.NewAccount(l.dial(ends[0]), opener, ibcclient.AccountOptions{GasPrice: price})
		require.NoError(l.t, err)
		_, err = ibcclient.CreateClient(l.t.Context(), account, l.dial(ends[1]), ibcclient.ClientOptions{})
		require.NoError(l.t, err)
		config += fmt.Sprintf("%s\nid = %q\nrpc = [%q]\ngas_price = %q\nkey_type = 'cosmos-evm'\nclients = [%q]\nrefresh = '10s'\n", table, ends[0].chainID, ends[0].url(), gasPrice, clientID)
	}
	startProgram(l.t, tool, "courier", "--config", l.near.write("courier.toml", config))
}

// awaitUpdates returns once the courier has paid on both chains, and has taken the other's client across the handoff.
func (l link) awaitUpdates(last int64) {
	ctx, other := l.t.Context(), l.dial(l.other)
	await(l.t, "the linked chain's client to follow the new set", func() bool {
		client, err := other.Client(ctx, clientID)
		return err == nil && int64(client.State.LatestHeight.RevisionHeight) > last
	})
	for _, chain := range []*ibcclient.Chain{l.dial(l.near), other} {
		await(l.t, "the courier to pay on "+chain.ID(), func() bool {
			account, err := authtypes.NewQueryClient(chain).AccountInfo(ctx, &authtypes.QueryAccountInfoRequest{Address: l.courier.Address})
			return err == nil && account.Info.PubKey.GetTypeUrl() == "/cosmos.evm.crypto.v1.ethsecp256k1.PubKey"
		})
	}
}
