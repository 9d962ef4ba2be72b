package pool

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	clienttx "github.com/cosmos/cosmos-sdk/client/tx"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

// dueBy is an account's first payment, which no block after a height may take.
func dueBy(t *testing.T, from, height uint64) []byte {
	const mode = signing.SignMode_SIGN_MODE_DIRECT
	config, key := larkspur.Encoding().TxConfig, people.Key(from)
	builder := config.NewTxBuilder()
	builder.SetGasLimit(200_000)
	builder.SetTimeoutHeight(height)
	require.NoError(t, builder.SetMsgs(banktypes.NewMsgSend(people.Address(from), people.Address(0), coins(1))))
	require.NoError(t, builder.SetSignatures(signing.SignatureV2{PubKey: key.PubKey(), Data: &signing.SingleSignatureData{SignMode: mode}}))
	signer := authsigning.SignerData{ChainID: larkspurtest.ChainID, AccountNumber: population.AccountNumber(from), PubKey: key.PubKey()}
	signature, err := clienttx.SignWithPrivKey(t.Context(), mode, signer, builder, key, config, 0)
	require.NoError(t, err)
	require.NoError(t, builder.SetSignatures(signature))
	tx, err := config.TxEncoder()(builder.GetTx())
	require.NoError(t, err)
	return tx
}

// To an old node, a new validator's node is a stranger. Even what is no heartbeat, such as the vote here,
// must get through in the 20 s that one is good for.
func TestStrangersCannotHoldUpWhatAnHonestStrangerBrings(t *testing.T) {
	const heartbeatLife = 20 * time.Second
	send := banktypes.NewMsgSend(people.Address(7), people.Address(1), coins(1))
	heavy := larkspurtest.SignedTx(t, people.Key(7), population.AccountNumber(8), 0, nil, slices.Repeat([]sdk.Msg{send}, 600)...)
	for name, attackers := range map[string]int{"control: nobody attacks": 0, "twenty connections send forgeries": 20} {
		t.Run(name, func(t *testing.T) {
			members := newMembers(t, 2)
			old, joiner := members[0], members[1]
			old.unlisted.Store(joiner.Switch.NodeInfo().ID(), true)
			var attacks sync.WaitGroup
			t.Cleanup(attacks.Wait)
			for i := range attackers {
				say := old.meet()
				attacks.Go(func() { // two a second: 160 KB
					for n := 0; n < 400 && wait.Sleep(t.Context(), 500*time.Millisecond); n++ {
						forged := slices.Clone(heavy)
						forged[len(forged)-1], forged[len(forged)-2], forged[len(forged)-3] = byte(n), byte(n>>8), byte(i)
						say(&Message{Txs: [][]byte{forged}})
					}
				})
			}
			time.Sleep(2 * time.Second)

			// Any client can give the joiner these. They are good there, and a block later they are not, so they never pay a fee.
			for from := uint64(10); from < 50; from++ {
				joiner.submit(dueBy(t, from, 2))
			}
			old.commit()
			connect(old.Switch, joiner.Switch)
			require.Eventually(t, func() bool {
				old.mu.Lock()
				defer old.mu.Unlock()
				in := &old.peers[len(old.peers)-1].inbox
				return len(in.unread)+len(in.failed) > 0
			}, patience, time.Millisecond)

			urgent := vote(t, 1, 0)
			joiner.submit(urgent)
			require.Eventually(t, func() bool { return old.holds(IDOf(urgent)) }, heartbeatLife, 10*time.Millisecond, "it is still in the joiner's inbox")
		})
	}
}

// A wrong sequence is no fault, and is found only after the whole transaction is decoded. It needs no account.
func TestStrangersCannotHoldUpAnHonestStrangerWithTransactionsThatCostThemNoPenalty(t *testing.T) {
	const heartbeatLife = 20 * time.Second
	nobody := secp256k1.GenPrivKeyFromSecret([]byte("nobody"))
	send := banktypes.NewMsgSend(sdk.AccAddress(nobody.PubKey().Address()), people.Address(1), coins(1))
	heavy := larkspurtest.SignedTx(t, nobody, 0, 5, nil, slices.Repeat([]sdk.Msg{send}, 7000)...) // under 1 MB
	limits := testLimits
	limits.TxBytes = 1 << 20
	for name, attackers := range map[string]int{"control: nobody attacks": 0, "thirty connections send large ones": 30} {
		t.Run(name, func(t *testing.T) {
			old, joiner := &member{chain: newChain(t, limits)}, newMembers(t, 1)[0]
			old.Reactor = NewReactor(old.Pool, Gossip{Interval: 5 * time.Millisecond, Ready: func() bool { return true }, Listed: func(p2p.ID) bool { return false }})
			old.strangers = make(chan struct{}, 2) // as on four cores
			connect(start(t, old), joiner.Switch)
			var says []func(*Message)
			for range attackers {
				says = append(says, old.meet())
			}
			var attacks sync.WaitGroup
			t.Cleanup(attacks.Wait)
			for i, say := range says {
				attacks.Go(func() {
					for n := 0; n < 400 && wait.Sleep(t.Context(), 500*time.Millisecond); n++ {
						early := slices.Clone(heavy)
						early[len(early)-1], early[len(early)-2], early[len(early)-3] = byte(n), byte(n>>8), byte(i)
						say(&Message{Txs: [][]byte{early}})
					}
				})
			}
			time.Sleep(2 * time.Second)

			for from := uint64(1); from < 50; from++ { // one for each new validator
				joiner.submit(vote(t, from, 0))
			}
			for began := time.Now(); len(old.Txs()) < 49 && time.Since(began) < heartbeatLife; {
				time.Sleep(10 * time.Millisecond)
			}
			require.Equal(t, 49, len(old.Txs()), "good transactions that were taken in within a heartbeat's life")
		})
	}
}

// This heartbeat is refused, since the chain has no plan. What matters is that it is looked at.
func TestAHeartbeatWaitsInNeitherOfTheStrangersLines(t *testing.T) {
	old := newMembers(t, 1)[0]
	say := old.meet()
	for _, line := range []chan struct{}{old.strangers, old.penance} {
		for range cap(line) {
			line <- struct{}{}
			defer func() { <-line }()
		}
	}
	message, err := types.NewHeartbeat(ed25519.GenPrivKey(), larkspurtest.ChainID, 1, 1, make([]byte, 32))
	require.NoError(t, err)
	heartbeat, err := types.HeartbeatTx(message)
	require.NoError(t, err)
	say(&Message{Txs: append(forgeries(t, 100), heartbeat)})
	require.Eventually(t, func() bool {
		old.mu.Lock()
		defer old.mu.Unlock()
		return len(old.peers[0].heartbeats.failed) == 1
	}, patience, time.Millisecond)
}
