package load

import (
	"context"
	"sync/atomic"
	"time"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	distributiontypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	controllertypes "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	icatypes "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
)

// direction is one way across a link.
type direction struct {
	source  *chain
	channel string // the transfer channel's id there
	prober  *wallet
	senders []*wallet // only inbound: outbound, the population sends
	ordered *orderedChannel
}

// orderedChannel is an interchain account, seen from the chain that controls it.
type orderedChannel struct {
	owner      *wallet
	connection string
	account    string      // on the other chain; known once the owner is open
	closed     atomic.Bool // as one timeout does, for good
}

func newDirection(cfg Config, link int, inbound bool, source *chain) *direction {
	d := &direction{source: source, channel: cfg.Links[link].Channel, prober: source.wallet(proberKey(cfg.Seed, link))}
	if inbound {
		d.channel = cfg.Links[link].RemoteChannel
		for i := range uint64(sendersPerLink) {
			d.senders = append(d.senders, source.wallet(senderKey(cfg.Seed, link, i)))
		}
	}
	for _, ordered := range cfg.Links[link].Ordered {
		if ordered.Inbound == inbound {
			d.ordered = newOrderedChannel(source, Owner(cfg.Seed, link), ordered.Connection)
		}
	}
	return d
}

// wallet returns a wallet that asks the chain about its account when it is first used.
func (c *chain) wallet(key *secp256k1.PrivKey) *wallet {
	return newWallet(c, func(ctx context.Context) (*signer, error) { return lookUpSigner(ctx, c, key) })
}

func (d *direction) transfer(sender, recipient string, amount int64, deadline time.Time) sdk.Msg {
	return transfertypes.NewMsgTransfer(transfertypes.PortID, d.channel, sdk.NewInt64Coin(d.source.Denom, amount),
		sender, recipient, clienttypes.ZeroHeight(), uint64(deadline.UnixNano()), "")
}

func newOrderedChannel(controller *chain, key *secp256k1.PrivKey, connection string) *orderedChannel {
	o := &orderedChannel{connection: connection}
	o.owner = newWallet(controller, func(ctx context.Context) (*signer, error) {
		owner, err := lookUpSigner(ctx, controller, key)
		if err != nil {
			return nil, err
		}
		var account controllertypes.QueryInterchainAccountResponse
		err = controller.endpoint.query(ctx, "/ibc.applications.interchain_accounts.controller.v1.Query/InterchainAccount",
			&controllertypes.QueryInterchainAccountRequest{Owner: owner.address, ConnectionId: connection}, &account)
		o.account = account.Address
		return owner, err
	})
	return o
}

// command has the interchain account do something that succeeds without funds.
func (o *orderedChannel) command(owner, beneficiary string, timeout time.Duration) (sdk.Msg, error) {
	command, err := codectypes.NewAnyWithValue(&distributiontypes.MsgSetWithdrawAddress{DelegatorAddress: o.account, WithdrawAddress: beneficiary})
	if err != nil {
		return nil, err
	}
	data, err := (&icatypes.CosmosTx{Messages: []*codectypes.Any{command}}).Marshal()
	packet := icatypes.InterchainAccountPacketData{Type: icatypes.EXECUTE_TX, Data: data}
	return controllertypes.NewMsgSendTx(owner, o.connection, uint64(timeout), packet), err
}
