package main

import (
	"context"
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channels "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	localhost "github.com/cosmos/ibc-go/v10/modules/light-clients/09-localhost"

	"example.org/changeover/internal/larkspur/larkspurtest"
)

const firstChannel, secondChannel = "channel-0", "channel-1"

// openChannel links the chain to itself, so that transfers have somewhere to go. Nobody relays them.
func openChannel(ctx context.Context, t *traffic, node rpc) error {
	const port, version = transfertypes.PortID, transfertypes.V1
	opener := t.people.Accounts - 1
	signer, hops := t.addresses[opener], []string{exported.LocalhostConnectionID}
	proof, height := localhost.SentinelProof, clienttypes.NewHeight(clienttypes.ParseChainID(larkspurtest.ChainID), 1)
	tx, err := unsigned(opener, 0, 5*gasLimit, fee, []sdk.Msg{
		channels.NewMsgChannelOpenInit(port, version, channels.UNORDERED, hops, port, signer),
		channels.NewMsgChannelOpenTry(port, version, channels.UNORDERED, hops, port, firstChannel, version, proof, height, signer),
		channels.NewMsgChannelOpenAck(port, firstChannel, secondChannel, version, proof, height, signer),
		channels.NewMsgChannelOpenConfirm(port, secondChannel, proof, height, signer),
	}).Sign(t.people.Key(opener))
	if err != nil {
		return err
	}
	return persist(ctx, func() error {
		var answer channels.QueryChannelResponse
		err := node.query(ctx, "/ibc.core.channel.v1.Query/Channel", &channels.QueryChannelRequest{PortId: port, ChannelId: firstChannel}, &answer)
		if err != nil {
			_, refusal := node.broadcast(ctx, [][]byte{tx}, false)
			err = errors.Join(err, refusal)
		}
		return err
	})
}
