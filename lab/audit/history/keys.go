package history

import (
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	transfer "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
)

// StakingPath asks a chain's staking module for its validators.
const StakingPath = "/cosmos.staking.v1beta1.Query/Validators"

// BalanceKey is where the bank keeps an account's coins of one denomination.
func BalanceKey(account []byte, denom string) Key {
	return Key{"bank", "\x02" + string([]byte{byte(len(account))}) + string(account) + denom}
}

// SupplyKey is where the bank keeps a denomination's supply.
func SupplyKey(denom string) Key { return Key{"bank", "\x00" + denom} }

// EscrowKey is where the bank keeps the coins that have left by a channel.
func EscrowKey(channel *Channel, denom string) Key {
	return BalanceKey(transfer.GetEscrowAddress(transfer.PortID, channel.ID), denom)
}

// LaunchKey is where the hub keeps the genesis, and so the first set, of a consumer.
func LaunchKey(consumerID string) Key { return Key{"provider", "\x0e" + consumerID} }

// ConsumerKey is where the hub keeps the id of the consumer whose updates one of its channels carries.
func ConsumerKey(channel *Channel) Key { return Key{"provider", "\x06" + channel.ID} }

// Key is where the client's state is kept.
func (c *Client) Key() Key { return Key{"ibc", string(host.FullClientStateKey(c.ID))} }

// Key is where the connection is kept.
func (c *Connection) Key() Key { return Key{"ibc", string(host.ConnectionKey(c.ID))} }

// Key is where the channel is kept or, for IBC v2, the counterparty that the client has named.
func (c *Channel) Key() Key {
	if c.IsV2() {
		return Key{"ibc", string(host.FullClientKey(c.ID, clientv2.CounterpartyKey()))}
	}
	return Key{"ibc", string(host.ChannelKey(c.Port, c.ID))}
}

// HubShareKey is where the chain's bank keeps the fees that are set aside for a hub, and not yet sent.
func HubShareKey(denom string) Key {
	return BalanceKey(authtypes.NewModuleAddress("cons_to_send_to_provider"), denom)
}

// QueueKey is where the hub keeps the updates of a consumer's set that it has decided on, and not yet sent.
func QueueKey(consumerID string) Key { return Key{"provider", "\x11" + consumerID} }

// MintKey is where the mint module keeps its parameters.
func MintKey() Key { return Key{"mint", "\x01"} }
