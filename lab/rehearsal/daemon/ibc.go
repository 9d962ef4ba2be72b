package daemon

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	icahost "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/host/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	commitment "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/lab/rehearsal/scenario"
)

// fitLinks holds the scenario's links to what the chain's parameters and routes allow, which no list of messages tells.
func (t *trial) fitLinks(ctx context.Context, s *scenario.Scenario) error {
	if !s.HasLinks() {
		return nil
	}
	var transfers transfertypes.QueryParamsResponse
	if err := t.Ask(ctx, "/ibc.applications.transfer.v1.Query/Params", &transfertypes.QueryParamsRequest{}, &transfers); err != nil {
		return fmt.Errorf("the chain's parameters for IBC transfers: %w", err)
	}
	if !transfers.Params.GetSendEnabled() || !transfers.Params.GetReceiveEnabled() {
		return errors.New("the chain has IBC transfers turned off, and a rehearsal sends some on every link")
	}
	if s.Links.Ordered > 0 && !t.hasInterchainAccounts(ctx) {
		s.Links.Ordered = 0
		note(s, "links.ordered is 0, since ordered channels are those of interchain accounts, which the chain does not both control and host.")
	}
	if s.Links.V2 > 0 {
		if err := t.transferOverV2(ctx, s.Daemon.GasPrice); err != nil {
			reason, _, _ := strings.Cut(err.Error(), "\n")
			return fmt.Errorf("links.v2: the chain cannot send a transfer over IBC v2: set 0, or give its transfer module a v2 route (%s)", reason)
		}
	}
	return nil
}

// hasInterchainAccounts reports whether the chain would let the load use them in both directions.
func (t *trial) hasInterchainAccounts(ctx context.Context) bool {
	const service = "/ibc.applications.interchain_accounts.%s.v1.Query/Params"
	var controller icacontroller.QueryParamsResponse
	var host icahost.QueryParamsResponse
	err := errors.Join(
		t.Ask(ctx, fmt.Sprintf(service, "controller"), &icacontroller.QueryParamsRequest{}, &controller),
		t.Ask(ctx, fmt.Sprintf(service, "host"), &icahost.QueryParamsRequest{}, &host))
	return err == nil && controller.Params.GetControllerEnabled() && host.Params.GetHostEnabled() &&
		icahost.ContainsMsgType(host.Params.GetAllowMessages(), &distrtypes.MsgSetWithdrawAddress{})
}

// transferOverV2 simulates one transaction that makes a client of an invented chain, pairs it, and sends a coin.
func (t *trial) transferOverV2(ctx context.Context, price float64) error {
	next, err := t.AskBytes(ctx, "/store/"+exported.StoreKey+"/key", []byte(clienttypes.KeyNextClientSequence))
	if err != nil {
		return err
	}
	client, sender, hash := clienttypes.FormatClientIdentifier(exported.Tendermint, sdk.BigEndianToUint64(next)), t.address(simulator), make([]byte, 32)
	create, err := clienttypes.NewMsgCreateClient(
		ibctm.NewClientState("invented-1", ibctm.DefaultTrustLevel, time.Hour, 2*time.Hour, time.Minute, clienttypes.NewHeight(1, 1), commitment.GetSDKSpecs(), nil),
		ibctm.NewConsensusState(time.Now(), commitment.NewMerkleRoot(hash), hash), sender)
	if err != nil {
		return err
	}
	_, err = t.ampleGas(ctx, price, create,
		clientv2.NewMsgRegisterCounterparty(client, [][]byte{[]byte(exported.StoreKey), {}}, client, sender),
		transfertypes.NewMsgTransfer(transfertypes.PortID, client, sdk.NewInt64Coin(t.chain.Denom, 1), sender, sender,
			clienttypes.ZeroHeight(), uint64(time.Now().Add(time.Hour).Unix()), ""))
	return err
}
