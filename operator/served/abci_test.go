package served

import (
	"bufio"
	"context"
	"net"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

// clientOf has an application that reads a call and its flush, and then does something.
func clientOf(t *testing.T, then func(net.Conn)) *client {
	ours, theirs := net.Pipe()
	t.Cleanup(func() { _ = theirs.Close() })
	go func() {
		var request abci.Request
		for requests := bufio.NewReader(theirs); abci.ReadMessage(requests, &request) == nil; {
			if request.GetFlush() != nil {
				then(theirs)
			}
		}
	}()
	return newClient(ours)
}

func answers(response *abci.Response) func(net.Conn) {
	return func(conn net.Conn) {
		_ = abci.WriteMessage(response, conn)
		_ = abci.WriteMessage(abci.ToResponseFlush(), conn)
	}
}

func TestEachCallGetsItsAnswer(t *testing.T) {
	c := clientOf(t, answers(abci.ToResponseQuery(&abci.ResponseQuery{Height: 7})))
	for range 3 {
		answer, err := c.Query(t.Context(), &abci.RequestQuery{})
		require.NoError(t, err)
		require.EqualValues(t, 7, answer.Height)
	}
}

func TestACallThatFailsSaysWhyAndNoLaterOneWaits(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, c := range []struct {
		why  string
		then func(net.Conn)
	}{
		{"gave no answer", func(conn net.Conn) { _ = conn.Close() }},
		{"a bad genesis", answers(abci.ToResponseException("a bad genesis"))},
		{"Response_Echo", answers(abci.ToResponseEcho(""))},
		{"context canceled", func(net.Conn) { cancel() }},
	} {
		app := clientOf(t, c.then)
		_, err := app.InitChain(ctx, &abci.RequestInitChain{})
		require.ErrorContains(t, err, c.why)
		_, err = app.Commit(t.Context(), nil)
		require.Error(t, err)
	}
}
