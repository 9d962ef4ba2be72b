package load

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/bytedance/sonic"
	"github.com/cometbft/cometbft/mempool"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/jsonrpc"
)

// catchingUp begins the answer of a node that is behind, or cannot reach the validators. Either way it is to be sent again.
const catchingUp = "catching up"

// readReply says what a node's reply to broadcast_tx_sync means. Whether a refusal is final
// depends on whether the transaction had been sent before, which is for the caller to say.
func readReply(reply rpctypes.RPCResponse) record.Attempt {
	if reply.Error != nil {
		attempt := record.Attempt{Reply: record.Refused, Log: reply.Error.Error()}
		switch {
		case strings.Contains(reply.Error.Data, mempool.ErrTxInCache.Error()):
			attempt.Reply = record.Duplicate
		case strings.Contains(reply.Error.Data, "may have been saved") && strings.Contains(reply.Error.Data, "account sequence mismatch"):
			attempt.Reply = record.Duplicate // as [result.sequenceIsSpent], from a node that lacks the block
		case strings.HasPrefix(reply.Error.Data, catchingUp):
			attempt.Reply, attempt.Deferred = record.NoReply, true
		}
		return attempt
	}
	if jsonrpc.IsAccepted(reply.Result) {
		return record.Attempt{Reply: record.Accepted}
	}
	var r result
	if err := sonic.Unmarshal(reply.Result, &r); err != nil {
		return record.Attempt{Reply: record.NoReply, Log: err.Error()}
	}
	attempt := record.Attempt{Reply: record.Refused, Code: r.Code, Codespace: r.Codespace, Log: r.Log}
	if r.Code == 0 {
		attempt = record.Attempt{Reply: record.Accepted}
	} else if r.sequenceIsSpent() {
		attempt.Reply = record.Duplicate
	}
	return attempt
}

// result is what the application made of a transaction, in a mempool or in a block.
type result struct {
	Code           uint32
	Codespace, Log string
	Events         nonEmpty
}

// nonEmpty reads whether a list has anything in it, and spares decoding what.
type nonEmpty bool

func (n *nonEmpty) UnmarshalJSON(list []byte) error {
	*n = bytes.IndexByte(list, '{') >= 0
	return nil
}

// turnedAway reports whether a block held the transaction without charging it or spending its
// sequence number. Those leave events, even if it then fails.
func (r result) turnedAway() bool { return r.wrongSequence() || r.Code != 0 && !bool(r.Events) }

func (r result) wrongSequence() bool {
	return r.Codespace == sdkerrors.ErrWrongSequence.Codespace() && r.Code == sdkerrors.ErrWrongSequence.ABCICode()
}

// sequenceIsSpent reports whether the node already expects a later sequence number. A wallet signs
// one payment for each number, so the node has had this very one.
func (r result) sequenceIsSpent() bool {
	var expected, got uint64
	_, err := fmt.Sscanf(r.Log, "account sequence mismatch, expected %d, got %d", &expected, &got)
	return r.wrongSequence() && err == nil && got < expected
}

func gotThrough(reply record.Reply) bool {
	return reply == record.Accepted || reply == record.Duplicate
}
