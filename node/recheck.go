package node

import (
	"bytes"
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
)

var recvPacketURL = []byte("/ibc.core.channel.v1.MsgRecvPacket")

// freshRelays checks a waiting delivery of packets as if it were new, after every block.
//
// ibc-go looks at a packet's deadline in the first check, and not in later ones. If the packet
// expires on its way from a node that does not propose, as every old node is after the handoff, the
// peers refuse the transaction and that node keeps it for good. Its sender's later transactions
// queue behind it, and the link stops.
type freshRelays struct{ abci.Application }

func (a freshRelays) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if req.Type == abci.CheckTxType_Recheck && bytes.Contains(req.Tx, recvPacketURL) {
		req = &abci.RequestCheckTx{Tx: req.Tx, Type: abci.CheckTxType_New}
	}
	return a.Application.CheckTx(ctx, req)
}
