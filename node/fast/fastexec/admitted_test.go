package fastexec_test

import (
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/node/internal/mempool/typed"
)

// admitAmendment returns a transaction, and the message that its check was given.
func (w *twins) admitAmendment(from uint64) ([]byte, *records.MsgAmend) {
	encoded := plainEnvelope(from, 0).carrying(w.t, from, &records.MsgAmend{Sender: people.Address(from).String(), Id: 1, Note: "as sent"})
	tx, _ := typed.Parse(encoded)
	decoded, err := w.quick.TxDecode(encoded)
	require.NoError(w.t, err)
	_, admitted := typed.At(w.quick.BaseApp, w.quick.GetContextForCheckTx(nil)).Admits(&tx, decoded)
	require.True(w.t, admitted)
	return encoded, decoded.GetMsgs()[0].(*records.MsgAmend)
}

func TestWhatThePoolHasDecodedServesOneExecution(t *testing.T) {
	w := newTwins(t)
	w.decide(payments(t, 0)[2:])
	handled := make(chan sdk.Msg, 2)
	around(t, w.quick, func(_ sdk.Context, message sdk.Msg) { handled <- message })
	tx, checked := w.admitAmendment(1)

	w.propose([][]byte{tx, {}})
	require.Same(t, checked, <-handled)
	require.Equal(t, 1, w.decide([][]byte{tx}))
	require.NotSame(t, checked, <-handled)
}

func TestAMessageThatACheckHasChangedIsExecutedAsItWasSent(t *testing.T) {
	w := newTwins(t)
	w.decide(payments(t, 0)[2:])
	tx, checked := w.admitAmendment(1)
	checked.Note = "changed"
	require.Equal(t, 1, w.decide([][]byte{tx}))
}
