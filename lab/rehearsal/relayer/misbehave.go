package relayer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/crypto/tmhash"
	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/behaviour"
)

// forgedGasPerMsg stands in for a simulation, which would stop a forgery short of the mempool.
const forgedGasPerMsg = 600_000

var errDropped = errors.New("dropped on purpose")

// Misbehave wraps a submitter so that it does what the behaviour file asks at each moment.
func Misbehave(honest ibcclient.Submitter, file *behaviour.File) ibcclient.Submitter {
	seed := [32]byte(tmhash.Sum([]byte(honest.Address()))) // the address comes from the scenario's seed
	return &misbehaving{Submitter: honest, file: file, random: rand.New(rand.NewChaCha8(seed))}
}

type misbehaving struct {
	ibcclient.Submitter
	file *behaviour.File

	mu     sync.Mutex
	random *rand.Rand
}

func (m *misbehaving) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	b := m.file.Current()
	switch {
	case b.Drop:
		return nil, errDropped
	case b.Lie:
		return m.lie(ctx, msgs)
	}
	submit := m.Submitter.Submit
	if b.Duplicate {
		submit = m.twice
	}
	if b.Reorder {
		if receipt, err := submit(ctx, m.shuffled(msgs)...); err == nil {
			return receipt, nil
		}
	}
	return submit(ctx, msgs...)
}

// twice sends the transaction again once it has landed. A mempool turns away one that is wholly
// redundant, so each packet message is also repeated within it, where it does reach a block.
func (m *misbehaving) twice(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	ctx = ibcclient.WithReview(ctx, nil) // which would stop it
	doubled := slices.Clone(msgs)
	for _, msg := range msgs {
		switch msg.(type) {
		case *channeltypes.MsgRecvPacket, *channeltypes.MsgAcknowledgement, *channeltypes.MsgTimeout, *channeltypes.MsgTimeoutOnClose,
			*channelv2.MsgRecvPacket, *channelv2.MsgAcknowledgement, *channelv2.MsgTimeout:
			doubled = append(doubled, msg)
		}
	}
	receipt, err := m.Submitter.Submit(ctx, doubled...)
	if err == nil {
		_, _ = m.Submitter.Submit(ctx, msgs...) // the chain may refuse it or ignore it
	}
	return receipt, err
}

// shuffled leaves the leading client updates in place: without them every order fails alike.
func (m *misbehaving) shuffled(msgs []sdk.Msg) []sdk.Msg {
	msgs = slices.Clone(msgs)
	rest := msgs
	if first := slices.IndexFunc(msgs, func(msg sdk.Msg) bool { _, update := msg.(*clienttypes.MsgUpdateClient); return !update }); first > 0 {
		rest = msgs[first:]
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.random.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return msgs
}

// lie forges one message of the batch. The first failure ends a transaction, so forging them all
// would only ever test the check of headers.
func (m *misbehaving) lie(ctx context.Context, msgs []sdk.Msg) (*ibcclient.Receipt, error) {
	if len(msgs) == 0 {
		return m.Submitter.Submit(ctx)
	}
	ctx = ibcclient.WithEffect(ctx, nil) // which is that of the honest messages
	m.mu.Lock()
	victim, variant := m.random.IntN(len(msgs)), m.random.IntN(2)
	m.mu.Unlock()

	forged, err := forge(msgs[victim], variant == 0)
	if err != nil {
		return nil, err
	}
	msgs = append(slices.Clone(msgs[:victim]), forged)
	if account, ok := m.Submitter.(*ibcclient.Account); ok {
		_, err = account.SubmitWithGas(ctx, forgedGasPerMsg*uint64(len(msgs)), msgs...)
	} else {
		_, err = m.Submitter.Submit(ctx, msgs...)
	}
	if err == nil {
		return nil, errors.New("a forgery reached a block: harmless only if the message was redundant")
	}
	// Not wrapped: the caller would take the refusal to be about its own, honest, messages.
	return nil, errors.New("a forgery was refused, or lost")
}
