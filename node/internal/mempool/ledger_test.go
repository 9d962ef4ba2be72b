package mempool

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"
)

func TestLargeTransactionsAreDecodedAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		done, large := make(chan struct{}), make([]byte, decodingBytes/2)
		l := NewLedger(func([]byte) (sdk.Tx, error) {
			begun.Add(1)
			<-done
			return nil, errors.ErrUnsupported
		}, nil, nil)
		for range 40 {
			go l.termsOf(large)
		}
		go l.termsOf(large[:unweighedBytes])
		synctest.Wait()
		atOnce := begun.Load()
		close(done)
		synctest.Wait()
		require.EqualValues(t, 3, atOnce, "two large ones, and the small one")
		require.EqualValues(t, 41, begun.Load())
	})
}
