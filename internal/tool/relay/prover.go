package relay

import (
	"bytes"
	"context"
	"errors"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/internal/ibcclient"
)

var (
	errOvertaken  = errors.New("the packet has moved on")
	errFalseEvent = errors.New("an endpoint's event does not match the chain's commitment")
	errHiddenAck  = errors.New("an endpoint denied an acknowledgement that the chain has")
)

// prover fetches proofs from one header of one chain.
type prover struct {
	chain  *ibcclient.Chain
	at     *cmttypes.LightBlock
	signer string
}

func (p prover) prove(ctx context.Context, key []byte) (ibcclient.Proven, error) {
	return p.chain.Prove(ctx, p.at, exported.StoreKey, key)
}

// commitment proves that key holds what an event says it should.
func (p prover) commitment(ctx context.Context, key, want []byte) (ibcclient.Proven, error) {
	proven, err := p.prove(ctx, key)
	switch {
	case err != nil:
		return proven, err
	case len(proven.Value) == 0:
		return proven, errOvertaken
	case !bytes.Equal(proven.Value, want):
		return proven, errFalseEvent
	}
	return proven, nil
}

// complete makes a message of each pending one. That is nil if its proof could not be had, which is no fault of its event.
func (p prover) complete(ctx context.Context, requests *fanOut, pendingMsgs []pendingMsg) []provenMsg {
	provenMsgs := make([]provenMsg, len(pendingMsgs))
	requests.each(len(pendingMsgs), func(i int) {
		m := pendingMsgs[i]
		msg, err := m.lane.protocol.message(ctx, p, m)
		if err != nil && !errors.Is(err, errFalseEvent) {
			msg = nil
		}
		provenMsgs[i] = provenMsg{m, msg, err}
	})
	return provenMsgs
}
