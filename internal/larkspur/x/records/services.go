package records

import (
	"context"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/larkspur/x/records/types"
)

// Pay sends coins under the same rules as a bank transfer, and leaves a record.
func (k Keeper) Pay(ctx context.Context, msg *types.MsgPay) (*types.MsgPayResponse, error) {
	sender, err := sdk.AccAddressFromBech32(msg.Sender)
	if err != nil {
		return nil, sdkerrors.ErrInvalidAddress.Wrapf("sender: %v", err)
	}
	recipient, err := sdk.AccAddressFromBech32(msg.Recipient)
	if err != nil {
		return nil, sdkerrors.ErrInvalidAddress.Wrapf("recipient: %v", err)
	}
	if k.bank.BlockedAddr(recipient) {
		return nil, sdkerrors.ErrUnauthorized.Wrapf("%s may not receive funds", msg.Recipient)
	}
	if err := k.bank.IsSendEnabledCoins(ctx, msg.Amount); err != nil {
		return nil, err
	}
	if err := k.bank.SendCoins(ctx, sender, recipient, sdk.Coins{msg.Amount}); err != nil {
		return nil, err
	}
	id, err := k.Append(ctx, types.Record{
		Sender:    msg.Sender,
		Recipient: msg.Recipient,
		Amount:    msg.Amount,
		Height:    sdk.UnwrapSDKContext(ctx).BlockHeight(),
		Details:   msg.Details,
	})
	if err != nil {
		return nil, err
	}
	return &types.MsgPayResponse{Id: id}, nil
}

// Amend replaces a record's note.
func (k Keeper) Amend(ctx context.Context, msg *types.MsgAmend) (*types.MsgAmendResponse, error) {
	record, err := k.get(ctx, msg.Id)
	if err != nil {
		return nil, err
	}
	record.Note, record.AmendedBy = msg.Note, msg.Sender
	record.Amendments++
	if err := k.records.Set(ctx, msg.Id, record); err != nil {
		return nil, err
	}
	return &types.MsgAmendResponse{Amendments: record.Amendments}, nil
}

// Record returns one record.
func (k Keeper) Record(ctx context.Context, req *types.QueryRecordRequest) (*types.QueryRecordResponse, error) {
	record, err := k.get(ctx, req.GetId())
	if err != nil {
		return nil, err
	}
	return &types.QueryRecordResponse{Record: record}, nil
}

// Count returns the number of records.
func (k Keeper) Count(ctx context.Context, _ *types.QueryCountRequest) (*types.QueryCountResponse, error) {
	count, err := k.count.Peek(ctx)
	if err != nil {
		return nil, err
	}
	return &types.QueryCountResponse{Count: count}, nil
}
