package pool

import (
	"bytes"
	"errors"
	"strconv"
	"testing"
	"testing/synctest"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

type textTx struct {
	sdk.Tx
	text  string
	ahead bool
}

func (tx *textTx) GetMsgsV2() ([]proto.Message, error) {
	tx.ahead = true
	return nil, nil
}

func decodeText(encoded []byte) (sdk.Tx, error) {
	switch string(encoded) {
	case "", "junk":
		return nil, errors.New("junk")
	case "fatal":
		panic("fatal")
	}
	return &textTx{text: string(encoded)}, nil
}

func TestABlockIsDecodedAheadOfItsExecutionAndForNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &blockDecoder{decode: decodeText}
		cameAhead := func(encoded []byte) bool {
			synctest.Wait()
			tx, err := d.take(encoded)
			require.NoError(t, err)
			require.Equal(t, string(encoded), tx.(*textTx).text)
			return tx.(*textTx).ahead
		}
		var txs [][]byte
		for i := range 3 * decodedAhead {
			txs = append(txs, []byte("tx"+strconv.Itoa(i)))
		}
		end := d.begin(txs)
		for _, tx := range txs[1:] {
			require.True(t, cameAhead(tx))
			require.False(t, cameAhead(bytes.Clone(tx)), "as for a simulation")
			require.False(t, cameAhead(tx[:2]))
		}
		require.False(t, cameAhead(txs[5]), "a second pass over the block has objects of its own")
		end()
		require.False(t, cameAhead(txs[len(txs)-1]))
	})
}

func TestWhatCannotBeDecodedFailsInItsOwnPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, txs := &blockDecoder{decode: decodeText}, [][]byte{[]byte("first"), nil, []byte("junk"), []byte("fatal")}
		defer d.begin(txs)()
		synctest.Wait()
		for _, tx := range txs[1:3] {
			_, err := d.take(tx)
			require.EqualError(t, err, "junk")
		}
		require.Panics(t, func() { _, _ = d.take(txs[3]) })
	})
}
