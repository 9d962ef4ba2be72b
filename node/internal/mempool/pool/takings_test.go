package pool

import (
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/x/authz"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
)

func encodedWith(t testing.TB, fee txtypes.Fee, messages ...sdk.Msg) []byte {
	packed, err := txtypes.SetMsgs(messages)
	require.NoError(t, err)
	encoded, err := (&txtypes.Tx{Body: &txtypes.TxBody{Messages: packed}, AuthInfo: &txtypes.AuthInfo{Fee: &fee}}).Marshal()
	require.NoError(t, err)
	return encoded
}

func TestWhatATransactionTakesIsReadFromAnyModulesMessages(t *testing.T) {
	const unknown = -1
	self, fee := people.Address(1), txtypes.Fee{Amount: coins(1)}
	send := banktypes.NewMsgSend(self, people.Address(2), coins(20))
	proposal, err := govtypes.NewMsgSubmitProposal([]sdk.Msg{send}, coins(50), self.String(), "", "a title", "a summary", false)
	require.NoError(t, err)
	for name, c := range map[string]struct {
		tx    []byte
		takes int
	}{
		"two payments":   {encodedWith(t, fee, send, send), 41},
		"a granted fee":  {encodedWith(t, txtypes.Fee{Amount: coins(1), Granter: "another"}, send), 20},
		"a delegation":   {encodedWith(t, fee, &stakingtypes.MsgDelegate{Amount: coins(30)[0]}), 31},
		"a transfer":     {encodedWith(t, fee, &transfertypes.MsgTransfer{SourcePort: "transfer", Token: coins(40)[0]}), 41},
		"nested coins":   {encodedWith(t, fee, &banktypes.MsgMultiSend{Inputs: []banktypes.Input{{Address: self.String(), Coins: coins(60)}}}), 61},
		"a proposal":     {encodedWith(t, fee, proposal), 51},
		"a vote":         {encodedWith(t, fee, ballotOf(1)), 1},
		"another's vote": {encodedWith(t, fee, new(authz.NewMsgExec(self, []sdk.Msg{ballotOf(2)}))), 1},
		"another's coins": {
			encodedWith(t, fee, new(authz.NewMsgExec(self, []sdk.Msg{send}))), unknown,
		},
		"a packet of IBC v2": {encodedWith(t, fee, &channelv2.MsgSendPacket{Signer: self.String()}), unknown},
	} {
		takes := takingsOf(c.tx)
		if require.Equal(t, c.takes == unknown, takes.unknown, name); !takes.unknown {
			sum := takes.from(&entry{claims: []claim{{account: "self"}}})[purse{"self", larkspur.Denom}]
			require.EqualValues(t, c.takes, sum.Uint64(), name)
		}
	}
}

func FuzzTakings(f *testing.F) {
	f.Add(pay(f, 1, 0))
	f.Fuzz(func(t *testing.T, tx []byte) {
		takes := takingsOf(tx)
		require.LessOrEqual(t, len(takes.coins)+len(takes.fee), len(tx))
	})
}
