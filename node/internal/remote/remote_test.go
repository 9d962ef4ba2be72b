package remote_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/remote"
)

func TestEveryServerIsAskedOnceAndNoneHoldsUpTheRest(t *testing.T) {
	servers, err := remote.Dial([]string{"127.0.0.1:1", "https://user:secret@127.0.0.1:2/secret", "127.0.0.1:1", " 127.0.0.1:1", " ", "127.0.0.1:3", "127.0.0.1:4"})
	require.NoError(t, err)
	require.Len(t, servers, 4)
	synctest.Test(t, func(t *testing.T) {
		answers := remote.AskAll(t.Context(), servers, func(ctx context.Context, server *remote.Server) (int, error) {
			switch server {
			case servers[0]:
				<-ctx.Done()
				return 0, ctx.Err()
			case servers[1]:
				return 0, errors.New("refused")
			case servers[2]:
				panic("a bad answer")
			}
			return 7, nil
		})
		require.ErrorIs(t, answers[0].Err, context.DeadlineExceeded)
		require.EqualError(t, answers[1].Err, "https://127.0.0.1:2: refused")
		require.ErrorContains(t, answers[2].Err, "a bad answer")
		require.Equal(t, remote.Answer[int]{From: servers[3], Value: 7}, answers[3])
	})
}
