package ibcclient

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"regexp"

	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

// spareGasPerMsg is for a message that may have more to do in a block than it had in a simulation.
// That sees the mempool's effects, so work that a rival has pending looks free in it.
const spareGasPerMsg = 150_000

// Trial is what a simulation has shown of a transaction that is about to be signed.
type Trial struct {
	Msgs []sdk.Msg
	// Redundant are the packet messages that changed nothing: another's copy is in a block, or in the mempool.
	Redundant []sdk.Msg
	GasUsed   uint64
	GasLimit  uint64 // which the fee will pay for
	Sequence  uint64 // the account's. Of all transactions with one sequence, only one can be charged for.
}

// Review has the last word on a transaction. If it fails, nothing is sent, and Submit returns its error.
type Review func(Trial) error

type reviewKey struct{}

// WithReview has an [Account] show review each transaction that it simulates under the context. Callers
// share an account, and reach it through other code, so a review cannot be the account's own setting.
func WithReview(ctx context.Context, review Review) context.Context {
	return context.WithValue(ctx, reviewKey{}, review)
}

// WithFurtherReview is [WithReview] that keeps the context's own review, which has the first word.
func WithFurtherReview(ctx context.Context, review Review) context.Context {
	return WithReview(ctx, func(t Trial) error {
		if err := t.review(ctx); err != nil {
			return err
		}
		return review(t)
	})
}

func (t Trial) review(ctx context.Context) error {
	if review, _ := ctx.Value(reviewKey{}).(Review); review != nil {
		return review(t)
	}
	return nil
}

type leastGasKey struct{}

// WithLeastGas has an [Account] buy at least so much gas for each transaction under the context, whatever its simulation shows.
func WithLeastGas(ctx context.Context, gas uint64) context.Context {
	return context.WithValue(ctx, leastGasKey{}, gas)
}

func leastGas(ctx context.Context) uint64 {
	gas, _ := ctx.Value(leastGasKey{}).(uint64)
	return gas
}

type gasKey struct{}

// WithGas has an [Account] buy so much gas for each transaction under the context, with no simulation. It is reviewed all the same. Zero means simulate.
func WithGas(ctx context.Context, gas uint64) context.Context {
	return context.WithValue(ctx, gasKey{}, gas)
}

func givenGas(ctx context.Context) uint64 {
	gas, _ := ctx.Value(gasKey{}).(uint64)
	return gas
}

// simulation is what matters of a node's answer.
type simulation struct {
	gasUsed uint64
	results []channeltypes.ResponseResultType // of each message: unspecified unless it is a packet's
}

func (c *Chain) simulate(ctx context.Context, tx []byte) (simulation, error) {
	return callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (simulation, error) {
		s, err := e.simulateByService(ctx, tx)
		if isRefusal(err) { // the service may be off, and it gives every refusal the same code
			return e.simulateByPath(ctx, tx)
		}
		return s, err
	})
}

func (e *endpoint) simulateByService(ctx context.Context, tx []byte) (s simulation, _ error) {
	request, err := (&txtypes.SimulateRequest{TxBytes: tx}).Marshal()
	if err != nil {
		return s, err
	}
	answer, err := e.query(ctx, "/cosmos.tx.v1beta1.Service/Simulate", request, 0, false)
	if err != nil {
		return s, err
	}
	if countFields(answer.Value, mostSimulatedFields) > mostSimulatedFields {
		return s, errAnswerTooLarge
	}
	var response txtypes.SimulateResponse
	if err := response.Unmarshal(answer.Value); err != nil || response.GasInfo == nil || response.Result == nil {
		return s, cmp.Or(err, errors.New("the simulation has no result"))
	}
	s.gasUsed = response.GasInfo.GasUsed
	for _, packed := range response.Result.MsgResponses {
		var outcome channeltypes.MsgRecvPacketResponse // those of all packet messages have this shape
		if packetResponse.MatchString(packed.GetTypeUrl()) && outcome.Unmarshal(packed.Value) != nil {
			return s, errors.New("the simulation's result is malformed")
		}
		s.results = append(s.results, outcome.Result)
	}
	return s, nil
}

var packetResponse = regexp.MustCompile(`^/ibc\.core\.channel\.v\d\.Msg(RecvPacket|Acknowledgement|Timeout|TimeoutOnClose)Response$`)

// simulateByPath works on any node, but doubles its work: it writes every event as JSON, and does nothing else meanwhile.
func (e *endpoint) simulateByPath(ctx context.Context, tx []byte) (s simulation, _ error) {
	answer, err := e.query(ctx, "/app/simulate", tx, 0, false)
	if err != nil {
		return s, err
	}
	var response struct {
		Gas struct {
			Used uint64 `json:"gas_used,string"`
		} `json:"gas_info"`
		Result struct {
			Responses []struct{ Result any } `json:"msg_responses"`
		}
	}
	err = json.Unmarshal(answer.Value, &response)
	s.gasUsed = response.Gas.Used
	for _, outcome := range response.Result.Responses {
		name, _ := outcome.Result.(string)
		s.results = append(s.results, channeltypes.ResponseResultType(channeltypes.ResponseResultType_value[name]))
	}
	return s, err
}

// trialOf works out the gas to ask for, which is at most maxGas whatever the endpoint has said.
func (s simulation) trialOf(tx Tx, maxGas uint64) Trial {
	t := Trial{Msgs: tx.Msgs, GasUsed: min(s.gasUsed, maxGas), Sequence: tx.Sequence}
	uncertain := uint64(len(tx.Msgs))
	for i, result := range s.results[:min(len(s.results), len(tx.Msgs))] {
		switch result {
		case channeltypes.SUCCESS:
			uncertain--
		case channeltypes.NOOP:
			t.Redundant = append(t.Redundant, tx.Msgs[i])
		}
	}
	t.GasLimit = min(t.GasUsed+t.GasUsed/3+spareGasPerMsg*uncertain, maxGas)
	return t
}
