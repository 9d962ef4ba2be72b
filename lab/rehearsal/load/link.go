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

	"example.org/changeover/internal/ibcclient"
)

// direction is one way across a link.
type direction struct {
	source  *chain
	channel string // the transfer channel's id there
	client  string // that of the client that carries IBC v2, if any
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
	d := &direction{source: source, channel: cfg.Links[link].Channel, client: cfg.Links[link].Client, prober: source.wallet(proberKey(cfg.Seed, link))}
	if inbound {
		d.channel, d.client = cfg.Links[link].RemoteChannel, cfg.Links[link].RemoteClient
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

func (d *direction) transfer(o order, sender, recipient string, due time.Time) sdk.Msg {
	from := ibcclient.ChannelEnd{Port: transfertypes.PortID, ID: d.channel}
	if o.v2 {
		from = ibcclient.ChannelEnd{ID: d.client}
	}
	return Transfer(from, sdk.NewInt64Coin(o.style.Denom(d.source.Denom), o.amount), sender, recipient, due, o.timeout)
}

// longestV2Timeout is under the day that IBC v2 allows, since a chain counts from its block's time, which trails ours.
const longestV2Timeout = 23 * time.Hour

// Transfer is a transfer that times out so long after it is due. IBC v2 counts in whole seconds, so there it may have a little longer.
func Transfer(from ibcclient.ChannelEnd, coin sdk.Coin, sender, recipient string, due time.Time, timeout time.Duration) sdk.Msg {
	deadline := due.Add(timeout).UnixNano()
	if from.IsV2() {
		deadline = due.Add(min(timeout, longestV2Timeout) + time.Second - 1).Unix()
	}
	return transfertypes.NewMsgTransfer(transfertypes.PortID, from.ID, coin, sender, recipient, clienttypes.ZeroHeight(), uint64(deadline), "")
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
			&controllertypes.QueryInterchainAccountRequest{Owner: owner.account().address, ConnectionId: connection}, &account)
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
