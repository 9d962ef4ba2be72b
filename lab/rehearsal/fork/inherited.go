package fork

import (
	"maps"
	"slices"
	"strings"

	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// mostChannels bounds what every node is asked to prove.
const mostChannels = 32

// inherited lists some of the real chain's open channels, each with its connection, its client and a coin of its escrow.
// Their counterparties are not in the rehearsal, so all of that must come through it untouched.
func (s *stores) inherited() (entries []record.Inherited) {
	keep := func(name, store string, key []byte) []byte {
		value := s.kv(store).Get(key)
		if !slices.ContainsFunc(entries, func(e record.Inherited) bool { return e.Name == name }) {
			entries = append(entries, record.Inherited{Name: name, Store: store, Key: key, Value: value})
		}
		return value
	}
	ends, kept := s.entries(exported.StoreKey, []byte(host.KeyChannelEndPrefix+"/")), 0
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(ends))) { // transfers before interchain accounts, which may be thousands
		var channel channeltypes.Channel
		parts := strings.Split(path, "/") // ports/PORT/channels/ID
		if kept == mostChannels || len(parts) != 4 || channel.Unmarshal(ends[path]) != nil || channel.State != channeltypes.OPEN {
			continue
		}
		kept++
		port, id, hop := parts[1], parts[3], channel.ConnectionHops[0]
		keep(id, exported.StoreKey, host.ChannelKey(port, id))
		var connection connectiontypes.ConnectionEnd
		if connection.Unmarshal(keep(hop, exported.StoreKey, host.ConnectionKey(hop))) == nil {
			keep("client "+connection.ClientId, exported.StoreKey, host.FullClientStateKey(connection.ClientId))
		}
		escrow := history.BalanceKey(transfertypes.GetEscrowAddress(port, id), "").Key
		if denoms := slices.Sorted(maps.Keys(s.entries(banktypes.StoreKey, []byte(escrow)))); len(denoms) > 0 {
			keep("escrow of "+id, banktypes.StoreKey, []byte(escrow+denoms[len(denoms)-1]))
		}
	}
	return entries
}
