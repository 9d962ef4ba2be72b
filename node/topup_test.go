package node

import (
	"context"
	"strings"
	"testing"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// gassyApp wants a unit of gas for each "!" in a transaction, and proposes what it is offered.
type gassyApp struct{ abci.BaseApplication }

func (gassyApp) CheckTx(_ context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	return &abci.ResponseCheckTx{GasWanted: int64(strings.Count(string(req.Tx), "!"))}, nil
}

func (gassyApp) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return &abci.ResponsePrepareProposal{Txs: req.Txs}, nil
}

// claimsByLetters reads a transaction that begins with a letter for each of its signers, and then a colon.
func claimsByLetters(tx []byte) (claims []claim, signed bool) {
	signers, _, signed := strings.Cut(string(tx), ":")
	if !signed {
		return nil, false
	}
	for _, signer := range []byte(signers) {
		claims = append(claims, claim{account: []byte{signer}})
	}
	return claims, true
}

func TestTheRoomThatALargeTransactionLeavesIsUsed(t *testing.T) {
	const maxBytes, maxGas = 30, 3
	large := strings.Repeat(".", maxBytes-5)
	for name, c := range map[string]struct{ waiting, proposed []string }{
		"by others":               {[]string{"a:1", "b:" + large, "c:1", "a:2", "c:2"}, []string{"a:1", "c:1", "a:2", "c:2"}},
		"not by its signers":      {[]string{"a:1", "bc:" + large, "b:2", "cd:2", "d:3", "e:1"}, []string{"a:1", "e:1"}},
		"as far as the bytes go":  {[]string{"a:1", "b:" + large, "c:1234567890123", "d:123456", "d:2", "e:1"}, []string{"a:1", "c:1234567890123", "e:1"}},
		"as far as the gas goes":  {[]string{"a:!", "b:!!!", "c:!", "d:!!", "e:!", "f:!"}, []string{"a:!", "c:!", "e:!"}},
		"not by a relay":          {[]string{"a:1", "b:" + large, "c:/ibc.core.", "c:2", "d:1"}, []string{"a:1", "d:1"}},
		"not if nobody signed it": {[]string{"a:1", ".." + large, "c:1"}, []string{"a:1"}},
	} {
		t.Run(name, func(t *testing.T) {
			app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, gassyApp{}), proxy.NopMetrics())
			m := &stockMempool{Mempool: mempool.NewCListMempool(cmtconfig.TestMempoolConfig(), app, 0)}
			for _, tx := range c.waiting {
				require.NoError(t, m.Mempool.CheckTx(cmttypes.Tx(tx), nil, mempool.TxInfo{}))
			}
			proposer := topUp{gassyApp{}, m.heldWithGas, func() (int64, error) { return maxGas, nil }, claimsByLetters}
			res, err := proposer.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Txs: m.ReapMaxBytesMaxGas(maxBytes, maxGas).ToSliceOfBytes(), MaxTxBytes: maxBytes})
			require.NoError(t, err)
			var proposed []string
			for _, tx := range res.Txs {
				proposed = append(proposed, string(tx))
			}
			require.Equal(t, c.proposed, proposed)
		})
	}
}
