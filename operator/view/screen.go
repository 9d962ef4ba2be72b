package view

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Transactions are searched as bytes. So a message is found within authz's or a contract's too, and on a chain whose codec the view lacks.
var (
	standInMarks    = [][]byte{[]byte(standInMark), []byte(strings.ToUpper(standInMark))}
	stakingMessages = [][]byte{
		[]byte("/cosmos.staking.v1beta1.MsgDelegate"), []byte("/cosmos.staking.v1beta1.MsgUndelegate"), []byte("/cosmos.staking.v1beta1.MsgBeginRedelegate"),
		[]byte("/cosmos.staking.v1beta1.MsgCancelUnbondingDelegation"),
	}
)

func unreadable(err error) error {
	return fmt.Errorf("not sent: the view cannot read the transaction: %w", err)
}

// screen returns [errPass], unless a wallet may have been led to a transaction by the view's own answers.
// A transport then writes the request anew from these bytes, since the node might read the client's own text otherwise.
func (v *View) screen(ctx context.Context, tx []byte) error {
	has := func(text []byte) bool { return bytes.Contains(tx, text) }
	if slices.ContainsFunc(standInMarks, has) {
		return status.Error(codes.InvalidArgument, "not sent: an address with "+standInMark+" in it only stands for a signer in this view for explorers. "+
			"It takes no delegations, and coins sent to it are lost")
	}
	if !slices.ContainsFunc(stakingMessages, has) {
		return errPass
	}
	switch r, err := v.rosterAt(ctx, 0); {
	case err != nil:
		return err
	case r.staked:
		return errPass
	default:
		return status.Error(codes.InvalidArgument, "not sent: this address is a view for explorers, which shows who signs, and not who is staked. "+
			"To change a delegation, point the wallet at the chain's usual address")
	}
}
