package application

import (
	"testing"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdktx "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/x/authz"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"
)

func TestOnlyThePlanThatGovernancePassedLastSaysWhereTheBinaryIs(t *testing.T) {
	plan := func(name string, height int64, info string) sdk.Msg {
		return &upgradetypes.MsgSoftwareUpgrade{Plan: upgradetypes.Plan{Name: name, Height: height, Info: info}}
	}
	wrapped := authz.NewMsgExec(nil, []sdk.Msg{plan("v2", 7, "wrapped")})
	for info, messages := range map[string][]sdk.Msg{
		"first":     {plan("v2", 7, "first"), plan("v2", 8, "another height"), plan("v2.1", 7, "another name")},
		"corrected": {plan("v2", 7, "first"), plan("v2", 7, "corrected")},
		"":          {plan("v2", 7, "first"), &wrapped},
	} {
		packed, err := sdktx.SetMsgs(messages)
		require.NoError(t, err)
		require.Equal(t, info, infoAsPassed(upgradetypes.Plan{Name: "v2", Height: 7}, []govv1.Proposal{{Messages: packed}}))
	}
}
