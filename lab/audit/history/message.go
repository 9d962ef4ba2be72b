package history

import (
	"bytes"
	"slices"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	transfer "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"

	"example.org/changeover/lab/audit/record"
)

// A Message is one message of a transaction, with what came of it.
type Message struct {
	Tx       record.Hash
	Body     any    // nil if only its events are of interest
	Response []byte // covered by the next header, as events are not
	Events   []abci.Event
}

// A Reset is a message, or a proposal of one, that replaces a light client's state by fiat.
type Reset struct{ Type string }

var resetTypes = []string{
	"/ibc.core.client.v1.MsgRecoverClient",
	"/ibc.core.client.v1.MsgUpgradeClient",
	"/ibc.core.client.v1.MsgIBCSoftwareUpgrade",
	"/ibc.core.client.v1.ClientUpdateProposal",
}

type decoder interface{ Unmarshal([]byte) error }

var messageTypes = map[string]func() decoder{
	"/changeover.v1.MsgHeartbeat":                                   func() decoder { return &Heartbeat{} },
	"/changeover.v1.MsgDoubleVote":                                  func() decoder { return &doubleVote{} },
	"/changeover.provider.v1.MsgProveLaunch":                        func() decoder { return &hubProof{} },
	"/changeover.provider.v1.MsgProveChannel":                       func() decoder { return &hubProof{} },
	"/changeover.provider.v1.MsgProveNewest":                        func() decoder { return &queueProof{} },
	"/changeover.follow.v1.MsgProveSet":                             func() decoder { return &setProof{} },
	"/changeover.follow.v1.MsgProveOptIn":                           func() decoder { return &followProof{} },
	"/cosmos.staking.v1beta1.MsgEditValidator":                      func() decoder { return &staking.MsgEditValidator{} },
	"/cosmwasm.wasm.v1.MsgStoreAndInstantiateContract":              func() decoder { return &upload{} },
	"/cosmwasm.wasm.v1.MsgExecuteContract":                          func() decoder { return &execution{} },
	"/ibc.core.client.v1.MsgCreateClient":                           func() decoder { return &clienttypes.MsgCreateClient{} },
	"/ibc.core.client.v1.MsgUpdateClient":                           func() decoder { return &clientUpdate{} },
	"/ibc.core.channel.v1.MsgRecvPacket":                            func() decoder { return &channeltypes.MsgRecvPacket{} },
	"/ibc.core.channel.v1.MsgAcknowledgement":                       func() decoder { return &channeltypes.MsgAcknowledgement{} },
	"/ibc.core.channel.v1.MsgTimeout":                               func() decoder { return &channeltypes.MsgTimeout{} },
	"/ibc.core.channel.v1.MsgTimeoutOnClose":                        func() decoder { return &channeltypes.MsgTimeoutOnClose{} },
	"/ibc.core.client.v2.MsgRegisterCounterparty":                   func() decoder { return &clientv2.MsgRegisterCounterparty{} },
	"/ibc.core.channel.v2.MsgSendPacket":                            func() decoder { return &channelv2.MsgSendPacket{} },
	"/ibc.core.channel.v2.MsgRecvPacket":                            func() decoder { return &channelv2.MsgRecvPacket{} },
	"/ibc.core.channel.v2.MsgAcknowledgement":                       func() decoder { return &channelv2.MsgAcknowledgement{} },
	"/ibc.core.channel.v2.MsgTimeout":                               func() decoder { return &channelv2.MsgTimeout{} },
	"/ibc.applications.transfer.v1.MsgTransfer":                     func() decoder { return &transfer.MsgTransfer{} },
	"/ibc.applications.interchain_accounts.controller.v1.MsgSendTx": func() decoder { return &icacontroller.MsgSendTx{} },
}

// packedMessages returns none of a transaction that does not decode.
func packedMessages(tx []byte) []*codectypes.Any {
	var raw txtypes.TxRaw
	var body txtypes.TxBody
	if raw.Unmarshal(tx) != nil || body.Unmarshal(raw.BodyBytes) != nil {
		return nil
	}
	return body.Messages
}

func firstMessageType(tx []byte) string {
	if packed := packedMessages(tx); len(packed) > 0 {
		return packed[0].GetTypeUrl()
	}
	return ""
}

func readMessages(tx []byte, result *abci.ExecTxResult) []Message {
	var data sdk.TxMsgData
	_ = data.Unmarshal(result.Data) // a failed transaction has no responses
	var messages []Message
	events := eventsByMessage(result)
	for i, packed := range packedMessages(tx) {
		message := Message{Body: decodeMessage(packed), Events: events[strconv.Itoa(i)]}
		if message.Body == nil && !slices.ContainsFunc(message.Events, concernsIBC) {
			continue
		}
		if len(messages) == 0 {
			message.Tx = record.HashOf(tx)
		} else {
			message.Tx = messages[0].Tx
		}
		if i < len(data.MsgResponses) {
			message.Response = data.MsgResponses[i].GetValue()
		}
		messages = append(messages, message)
	}
	return messages
}

func decodeMessage(packed *codectypes.Any) any {
	if create, known := messageTypes[packed.GetTypeUrl()]; known {
		if body := create(); body.Unmarshal(packed.GetValue()) == nil {
			return body
		}
		return nil
	}
	for _, reset := range resetTypes {
		if packed.GetTypeUrl() == reset || bytes.Contains(packed.GetValue(), []byte(reset)) {
			return &Reset{Type: reset}
		}
	}
	return nil
}

// eventsByMessage keeps the events that tell of IBC, or of coins arriving, under their messages' indexes.
func eventsByMessage(result *abci.ExecTxResult) map[string][]abci.Event {
	events := map[string][]abci.Event{}
	for _, event := range result.Events {
		if concernsIBC(event) || event.Type == "coin_received" || event.Type == "write_acknowledgement" {
			index := Attribute(event, "msg_index")
			events[index] = append(events[index], event)
		}
	}
	return events
}

// Credited returns the coins that the message paid to an account.
func (m Message) Credited(account string) sdk.Coins {
	var sum sdk.Coins
	for _, event := range m.Events {
		if event.Type == "coin_received" && Attribute(event, "receiver") == account {
			coins, _ := sdk.ParseCoinsNormalized(Attribute(event, "amount")) // if malformed, the sum will be wrong
			sum = sum.Add(coins...)
		}
	}
	return sum
}
