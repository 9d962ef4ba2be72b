package pool

import (
	"bytes"
	"slices"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"
)

// spends is true of those of the protocol's messages that take coins from their signer. The rest need only a fee, which the state must cover.
func spends(messageURL string) bool {
	return slices.ContainsFunc([]string{".MsgSubmitProposal", ".MsgDeposit", ".MsgSendPacket"}, func(name string) bool { return strings.HasSuffix(messageURL, name) })
}

// findFunders tells each new protocol transaction that spends which earlier ones name its signer, and so may pay it.
// In a backlog it would otherwise pass them, fail, and lose its fee. One look through the queue serves all.
func (q *queue) findFunders() {
	spenders := map[string][]*entry{} // by their first signer's address, in order of arrival
	for _, e := range q.arrived[protocolTxs] {
		if e.seeksFunders && !e.gone {
			name := sdk.AccAddress(e.claims[0].account).String()
			spenders[name], e.seeksFunders = append(spenders[name], e), false
		}
	}
	if len(spenders) == 0 {
		return
	}
	prefix := []byte(sdk.GetConfig().GetBech32AccountAddrPrefix() + "1")
	for _, e := range slices.Concat(q.arrived[unordered], q.arrived[payments]) {
		for at := 0; !e.gone; at++ {
			skipped := bytes.Index(e.tx[at+1:], prefix)
			if at += skipped; skipped < 0 {
				break
			}
			size, text := int(e.tx[at]), e.tx[at+1:] // protobuf puts a string's length before it
			later := spenders[string(text[:min(size, len(text))])]
			if first, _ := slices.BinarySearchFunc(later, e, byArrival); first < len(later) {
				later[first].funders = append(later[first].funders, e) // the account's next come after that one
			}
		}
	}
}

// takeFunders reports whether the block now has all that may pay for an entry.
func (t *turn) takeFunders(e *entry) bool {
	return !slices.ContainsFunc(e.funders, func(f *entry) bool { return !f.gone && f.takenBy != t.queue.proposals && !t.take(f) })
}
