package fastexec_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	sdkmath "cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	"github.com/cosmos/gogoproto/proto"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	localhost "github.com/cosmos/ibc-go/v10/modules/light-clients/09-localhost"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	records "example.org/changeover/internal/larkspur/x/records/types"
)

// envelope is a payment as a proposer may write it, who is bound by no builder's checks.
type envelope struct {
	pay    records.MsgPay
	body   txtypes.TxBody
	fee    txtypes.Fee
	signer txtypes.SignerInfo
	garble func(body, auth []byte) // may change what is about to be signed
}

func pick[T any](draws *rand.Rand, among ...T) T { return among[draws.IntN(len(among))] }

func packed(message proto.Message) *codectypes.Any { return codectypes.UnsafePackAny(message) }

// spoil changes one field.
func (e *envelope) spoil(draws *rand.Rand, height int64) {
	address := pick(draws, "nonsense", e.pay.Sender, strings.ToUpper(e.pay.Sender), people.Address(0).String(),
		authtypes.NewModuleAddress(authtypes.FeeCollectorName).String(), sdk.AccAddress(strings.Repeat("a", 255)).String())
	coin := sdk.Coin{
		Denom:  pick(draws, larkspur.Denom, larkspur.Denom, "other", "", "!"),
		Amount: pick(draws, sdkmath.Int{}, sdkmath.NewInt(-1), sdkmath.ZeroInt(), sdkmath.NewInt(7), sdkmath.NewIntFromUint64(math.MaxUint64)),
	}
	pick(draws,
		func() { e.pay.Sender = address },
		func() { e.pay.Recipient = address },
		func() { e.pay.Amount = coin },
		func() { e.body.Memo = strings.Repeat("m", pick(draws, 1, 256, 257)) },
		func() { e.body.TimeoutHeight = uint64(height) + draws.Uint64N(3) },
		func() {
			e.body.TimeoutTimestamp = new(pick(draws, time.Time{}, time.Unix(0, 5), time.Unix(height, 0), time.Unix(height+9, 0)))
		},
		func() { e.body.Unordered = true },
		func() { e.fee.Amount = pick(draws, nil, sdk.Coins{coin}, append(coins(1), coin)) },
		func() { e.fee.GasLimit = pick(draws, 0, draws.Uint64N(100_000), math.MaxInt64, math.MaxUint64) },
		func() { e.fee.Payer = address },
		func() { e.fee.Granter = address },
		func() { e.signer.Sequence++ },
		func() { e.signer.ModeInfo = pick(draws, nil, &txtypes.ModeInfo{}) },
		func() {
			e.signer.PublicKey = pick(draws, nil, packed(people.Key(0).PubKey()), packed(ed25519.GenPrivKey().PubKey()))
		},
	)()
}

func plainEnvelope(from, sequence uint64) *envelope {
	direct := &txtypes.ModeInfo{Sum: &txtypes.ModeInfo_Single_{Single: &txtypes.ModeInfo_Single{Mode: signing.SignMode_SIGN_MODE_DIRECT}}}
	return &envelope{
		pay:    records.MsgPay{Sender: people.Address(from).String(), Recipient: people.Address(from - 1).String(), Amount: coins(1)[0]},
		fee:    txtypes.Fee{Amount: coins(10), GasLimit: 1_000_000},
		signer: txtypes.SignerInfo{PublicKey: packed(people.Key(from).PubKey()), ModeInfo: direct, Sequence: sequence},
	}
}

func (e *envelope) signedBy(t *testing.T, from uint64) []byte { return e.carrying(t, from, &e.pay) }

func (e *envelope) carrying(t *testing.T, from uint64, messages ...sdk.Msg) []byte {
	var all []*codectypes.Any
	for _, message := range messages {
		all = append(all, packed(message))
	}
	return e.sealed(t, from, all...)
}

func (e *envelope) sealed(t *testing.T, from uint64, messages ...*codectypes.Any) []byte {
	encode := func(message proto.Message) []byte {
		encoded, err := proto.Marshal(message)
		require.NoError(t, err)
		return encoded
	}
	e.body.Messages = messages
	body, auth := encode(&e.body), encode(&txtypes.AuthInfo{SignerInfos: []*txtypes.SignerInfo{&e.signer}, Fee: &e.fee})
	if e.garble != nil {
		e.garble(body, auth)
	}
	signature, err := people.Key(from).Sign(encode(&txtypes.SignDoc{
		BodyBytes: body, AuthInfoBytes: auth, ChainId: larkspurtest.ChainID, AccountNumber: population.AccountNumber(from),
	}))
	require.NoError(t, err)
	return encode(&txtypes.TxRaw{BodyBytes: body, AuthInfoBytes: auth, Signatures: [][]byte{signature}})
}

// A transaction with several faults must be refused for the same one, and at the same cost: both are in the next block's header.
func FuzzPaymentsWithSeveralFaults(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		w, draws, succeeded := newTwins(t), rand.New(rand.NewPCG(seed, 0)), 0
		for range 20 {
			var txs [][]byte
			for from := uint64(1); from < 40; from++ {
				sequence := w.stock.AccountKeeper.GetAccount(w.stock.NewContext(true), people.Address(from)).GetSequence()
				for range 4 {
					e := plainEnvelope(from, sequence)
					for range 1 + draws.IntN(3) {
						e.spoil(draws, w.height)
					}
					txs = append(txs, e.signedBy(t, from))
				}
			}
			succeeded += w.decide(txs)
		}
		require.Positive(t, succeeded)
	})
}

// restated is the payment, or a message of another listed kind with the same parties and coin.
func (e *envelope) restated(draws *rand.Rand) sdk.Msg {
	pay := e.pay
	transfer := &transfertypes.MsgTransfer{
		SourcePort: transfertypes.PortID, SourceChannel: pick(draws, "channel-0", "channel-0", "channel-1", "channel-9", "09-localhost"),
		Token: pay.Amount, Sender: pay.Sender, Receiver: pay.Recipient, TimeoutTimestamp: pick[uint64](draws, 1, math.MaxInt64, math.MaxInt64),
	}
	if draws.IntN(100) == 0 {
		transfer.Token.Amount = transfertypes.UnboundedSpendLimit() // which the handler replaces in the message itself
	}
	if draws.IntN(4) == 0 { // who has no account until it is paid
		pay.Recipient = sdk.AccAddress(bytes.Repeat([]byte{byte(draws.IntN(100))}, 20)).String()
	}
	each := sdk.Coins{pay.Amount}
	return pick[sdk.Msg](draws, &pay, transfer,
		&banktypes.MsgMultiSend{Inputs: []banktypes.Input{{Address: pay.Sender, Coins: each}}, Outputs: []banktypes.Output{{Address: pay.Recipient, Coins: each}}},
		&distrtypes.MsgSetWithdrawAddress{DelegatorAddress: pay.Sender, WithdrawAddress: pay.Recipient},
		&banktypes.MsgSend{FromAddress: pay.Sender, ToAddress: pay.Recipient, Amount: sdk.Coins{pay.Amount}},
		&records.MsgAmend{Sender: pay.Sender, Id: draws.Uint64N(40), Note: pay.Recipient})
}

func openLoopback(w *twins) { require.Equal(w.t, 1, w.decide([][]byte{loopback(w.t, people)})) }

// loopback opens channel-0 and channel-1, which lead to each other.
func loopback(t testing.TB, people population.Population) []byte {
	const port, version = transfertypes.PortID, transfertypes.V1
	hops, proof, at, from := []string{exported.LocalhostConnectionID}, localhost.SentinelProof, clienttypes.NewHeight(1, 1), people.Address(0).String()
	return larkspurtest.Tx(t, people, 0, 0,
		channeltypes.NewMsgChannelOpenInit(port, version, channeltypes.UNORDERED, hops, port, from),
		channeltypes.NewMsgChannelOpenTry(port, version, channeltypes.UNORDERED, hops, port, "channel-0", version, proof, at, from),
		channeltypes.NewMsgChannelOpenAck(port, "channel-0", "channel-1", version, proof, at, from),
		channeltypes.NewMsgChannelOpenConfirm(port, "channel-1", proof, at, from))
}

// Most of these transactions are good, so that each meets what those before it in the block have done, by the shortcut or not.
func FuzzBlocksAfterSeveralRounds(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		draws, succeeded := rand.New(rand.NewPCG(seed, 0)), 0
		w := settings{blockGas: []int64{-1, 4_000_000}[seed%2], chunked: seed%4 < 2}.twins(t)
		openLoopback(w)
		for range 12 {
			var txs [][]byte
			sequences := map[uint64]uint64{}
			for range 80 {
				from := 1 + draws.Uint64N(39)
				committed := w.stock.AccountKeeper.GetAccount(w.stock.NewContext(true), people.Address(from)).GetSequence()
				e := plainEnvelope(from, committed+sequences[from])
				e.fee.GasLimit = pick(draws, 200_000, 200_000, 40_000+draws.Uint64N(100_000))
				if draws.IntN(4) == 0 {
					e.spoil(draws, w.height)
				} else {
					sequences[from]++
				}
				messages := []sdk.Msg{e.restated(draws)}
				for draws.IntN(4) == 0 {
					messages = append(messages, e.restated(draws))
				}
				tx := e.carrying(t, from, messages...)
				txs = append(txs, pick(draws, [][]byte{tx, tx}, [][]byte{nil, tx}, [][]byte{tx}, [][]byte{tx}, [][]byte{tx})...)
			}
			for range draws.IntN(4) {
				w.propose(pick(draws, txs, txs[draws.IntN(len(txs)):], nonsense))
				_, err := w.quick.CheckTx(&abci.RequestCheckTx{Tx: pick(draws, txs...)})
				require.NoError(t, err)
				_, _, _ = w.quick.Simulate(pick(draws, txs...))
			}
			succeeded += w.decide(txs)
		}
		require.Greater(t, succeeded, 100)
	})
}

// withoutStacks drops the trace from the log of a panic, which no header covers.
func withoutStacks(result *abci.ResponseFinalizeBlock) *abci.ResponseFinalizeBlock {
	for _, tx := range result.TxResults {
		tx.Log, _, _ = strings.Cut(tx.Log, "\nstack:")
	}
	return result
}
