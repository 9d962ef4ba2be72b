package pool

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	vestingtypes "github.com/cosmos/cosmos-sdk/x/auth/vesting/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/recent"
)

// runAll makes blocks until nothing waits, and returns the number of each transaction's block.
func (c *chain) runAll() (blocks map[ID]int, order []ID) {
	blocks = map[ID]int{}
	for number := 0; len(c.Txs()) > 0; number++ {
		block := c.proposal()
		require.NotEmpty(c.t, block)
		for _, tx := range block {
			blocks[IDOf(tx)], order = number, append(order, IDOf(tx))
		}
		c.commit(block...)
	}
	return blocks, order
}

func TestInABacklogADepositDoesNotPassThePaymentThatFundsIt(t *testing.T) {
	for name, before := range map[string]uint64{"the payment is its account's next": 1, "it is far down a busy account's line": 40} {
		t.Run(name, func(t *testing.T) {
			limits := testLimits
			limits.BlockBytes = 10 * len(pay(t, 1, 1))
			c := newChain(t, limits)
			for from := uint64(10); from < 40; from++ {
				c.submit(pay(t, from, 0))
			}
			c.submit(stream(t, before)...)
			funding := larkspurtest.Tx(t, people, 1, before, banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(1000)))
			deposit := larkspurtest.Tx(t, people, 2, 0, govtypes.NewMsgDeposit(people.Address(2), 1, coins(people.Balance+1)))
			later := larkspurtest.Tx(t, people, 1, before+1, banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(1)))
			c.submit(funding, deposit, later)
			blocks, order := c.runAll()
			require.Less(t, slices.Index(order, IDOf(funding)), slices.Index(order, IDOf(deposit)))
			require.LessOrEqual(t, blocks[IDOf(deposit)], blocks[IDOf(funding)]+1, "it waits no longer once the state pays for it")
		})
	}
}

// A busy account has many blocks of payments waiting, and its last funds account 2. What the state pays for comes sooner.
func TestInABacklogNothingPassesWhatMayFundIt(t *testing.T) {
	const blockGas, light, heavy = 4_000_000, 200_000, 300_000
	self, all := people.Address(2), people.Balance-light
	send := func(amount int64) sdk.Msg { return banktypes.NewMsgSend(self, people.Address(3), coins(amount)) }
	deposit := func(amount int64) sdk.Msg { return govtypes.NewMsgDeposit(self, 1, coins(amount)) }
	for name, spending := range map[string]func(beyond int64) [][]byte{
		"a payment": func(beyond int64) [][]byte { return [][]byte{askingGas(t, 2, 0, light, send(all+beyond))} },
		"a heavy deposit": func(beyond int64) [][]byte {
			return [][]byte{askingGas(t, 2, 0, heavy, deposit(people.Balance-heavy+beyond))}
		},
		"a deposit beside a payment": func(beyond int64) [][]byte {
			return [][]byte{askingGas(t, 2, 0, light, deposit(all-1+beyond), send(1))}
		},
		"the second of two that the balance covers apart": func(beyond int64) [][]byte {
			return [][]byte{askingGas(t, 2, 0, light, send(5)), askingGas(t, 2, 1, light, send(all-light-5+beyond))}
		},
	} {
		for beyond, passes := range map[int64]bool{0: true, 1: false} {
			t.Run(fmt.Sprint(name, ", beyond the balance by ", beyond), func(t *testing.T) {
				c := newChainWithGas(t, testLimits, blockGas)
				for sequence := range uint64(160) {
					c.submit(askingGas(t, 1, sequence, light, oneCoinFrom(1)))
				}
				funding, spends := askingGas(t, 1, 160, light, banktypes.NewMsgSend(people.Address(1), self, coins(1))), spending(beyond)
				c.submit(funding)
				c.submit(spends...)
				_, order := c.runAll()
				require.Equal(t, passes, slices.Index(order, IDOf(spends[len(spends)-1])) < slices.Index(order, IDOf(funding)))
			})
		}
	}
}

// The example chain's ante handler refuses unordered transactions, so this one is taken on trust.
func TestAnUnorderedTransactionPassesOnlyIfItIsPaidFor(t *testing.T) {
	for amount, passes := range map[int64]bool{people.Balance: true, people.Balance + 1: false} {
		limits := testLimits
		limits.BlockBytes = 10 * len(pay(t, 1, 1))
		c := newChain(t, limits)
		c.submit(stream(t, 40)...)
		deposit := larkspurtest.Tx(t, people, 2, 0, govtypes.NewMsgDeposit(people.Address(2), 1, coins(amount)))
		deposit = larkspurtest.Edited(t, people, 2, deposit, func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.Unordered = true })
		heard, err := c.prepare(incomingOf(deposit), fromPeer, inFull)
		require.NoError(t, err)
		heard.vouched = true
		require.NoError(t, c.admit(heard))
		require.Equal(t, passes, slices.ContainsFunc(c.proposal(), func(tx []byte) bool { return slices.Equal(tx, deposit) }))
	}
}

func TestCoinsThatHaveYetToVestPayForNothing(t *testing.T) {
	c, registry := newChain(t, testLimits), codectypes.NewInterfaceRegistry()
	vestingtypes.RegisterInterfaces(registry)
	c.ledger.codec = codec.NewProtoCodec(registry)
	account, err := vestingtypes.NewPermanentLockedAccount(authtypes.NewBaseAccountWithAddress(people.Address(2)), coins(people.Balance-7))
	require.NoError(t, err)
	encoded, err := c.ledger.codec.MarshalInterface(account)
	require.NoError(t, err)
	c.app.CommitMultiStore().GetKVStore(c.ledger.accounts).Set(accountKey(string(people.Address(2))), encoded)
	c.commit()
	require.Equal(t, *uint256.NewInt(7), c.view.Load().spendable(purse{string(people.Address(2)), larkspur.Denom}))
}

// Each spends more than it has, and so waits for all that came before it, whatever the class of that.
func TestTransactionsThatAwaitTheirTurnsCannotStarveEachOther(t *testing.T) {
	limits := testLimits
	limits.BlockBytes = 20 * len(pay(t, 1, 1))
	c, tooMuch := newChain(t, limits), coins(people.Balance+1)
	var last []byte
	for sequence := range uint64(20) {
		last = larkspurtest.Tx(t, people, 3, sequence, banktypes.NewMsgSend(people.Address(3), people.Address(4), tooMuch))
		c.submit(larkspurtest.Tx(t, people, 2, sequence, govtypes.NewMsgDeposit(people.Address(2), 1, tooMuch)), last)
	}
	c.submit(stream(t, 400)...)
	blocks, _ := c.runAll()
	require.Less(t, blocks[IDOf(last)], 10, "a quarter of each block goes by age alone")
}

// Over a block's worth of each class await their turns, behind a busy account's backlog.
func TestTransactionsThatAwaitTheirTurnsHideNoneBehindThem(t *testing.T) {
	limits := testLimits
	limits.BlockBytes = 10 * len(pay(t, 1, 1))
	c, tooMuch := newChain(t, limits), coins(people.Balance+1)
	c.submit(stream(t, 200)...)
	for from := uint64(10); from < 40; from += 2 {
		c.submit(larkspurtest.Tx(t, people, from, 0, govtypes.NewMsgDeposit(people.Address(from), 1, tooMuch)),
			larkspurtest.Tx(t, people, from+1, 0, banktypes.NewMsgSend(people.Address(from+1), people.Address(4), tooMuch)))
	}
	c.commit(c.proposal()...)
	ballot, paid := vote(t, 2, 0), pay(t, 3, 0)
	c.submit(ballot, paid)
	blocks, _ := c.runAll()
	require.Zero(t, blocks[IDOf(ballot)])
	require.Zero(t, blocks[IDOf(paid)])
}

func TestAPeerIsSentTransactionsInTheOrderOfTheirArrival(t *testing.T) {
	members, txs := newMembers(t, 3), [][]byte{bulky(t, 2), pay(t, 1, 0), bulky(t, 3), vote(t, 4, 0)}
	line(members...)
	for _, m := range members {
		m.behind.Store(m != members[0])
	}
	members[0].submit(txs...)
	require.Eventually(t, func() bool { return members[1].received.Load() == int64(len(txs)) }, patience, time.Millisecond)
	members[1].behind.Store(false)
	members[1].await(txs) // which were pushed
	members[2].behind.Store(false)
	members[2].await(txs) // which it asked for
}

// Two sentries offer the same. The second has only just heard of a later transaction, and the first's answer is on its way.
func TestNoPeerIsAskedForWhatWouldPassAnEarlierOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, earlier, later := NewReactor(&Pool{queue: newQueue(noneUsed), included: recent.New[ID](1)}, Gossip{}), idNumbered(1), idNumbered(2)
		offering := func(ids ...ID) *peer {
			return &peer{listed: true, answers: answerTime / 10, offered: ids, asked: map[ID]time.Time{}, inbox: newInbox(true)}
		}
		first, second := offering(earlier), offering(earlier, later)
		require.Equal(t, []ID{earlier}, r.want(first, true))
		require.Empty(t, r.want(second, true))
		r.peers = []*peer{first, second}
		require.Equal(t, 2, r.backlog(), "what is on its way counts once")
		r.pool.included.Add(earlier)
		r.release(earlier, first)
		require.Equal(t, []ID{later}, r.want(second, true))
	})
}

// inOrderOfArrival fails a test if entries are spread in another.
type inOrderOfArrival struct {
	noNetwork
	t    *testing.T
	last atomic.Uint64
}

func (n *inOrderOfArrival) spread(e *entry) {
	runtime.Gosched()
	assert.Equal(n.t, e.arrival-1, n.last.Swap(e.arrival))
}

func TestWhatIsAdmittedSideBySideIsSpreadInTheOrderOfItsArrival(t *testing.T) {
	const accounts, each = 20, 20
	c, network := newChain(t, testLimits), &inOrderOfArrival{t: t}
	c.peers = network
	var clients sync.WaitGroup
	for from := range uint64(accounts) {
		clients.Go(func() {
			for sequence := range uint64(each) {
				assert.NoError(t, c.Submit(pay(t, 1+from, sequence)))
			}
		})
	}
	clients.Wait()
	require.EqualValues(t, accounts*each, network.last.Load())
}

func TestAPeersDepositDoesNotPassThePaymentsThatWaitForTheApplication(t *testing.T) {
	m := newMemberOf(t, newSerialChain(t, true, unchanged))
	m.submit(pay(t, 1, 0))
	txs := [][]byte{pay(t, 3, 0), pay(t, 1, 1), vote(t, 1, 2), pay(t, 4, 0), vote(t, 2, 0)}
	peer := newMembers(t, 1)[0]
	line(m, peer)
	endBlock := sync.OnceFunc(m.Pool.app.Check())
	defer endBlock()
	m.Receive(p2p.Envelope{Src: m.Switch.Peers().Get(peer.Switch.NodeInfo().ID()), Message: &Message{Txs: txs}})
	require.Eventually(t, func() bool {
		m.Pool.mu.Lock()
		defer m.Pool.mu.Unlock()
		return len(m.slotOf(payments, "").line)+len(m.early) == len(txs)
	}, patience, time.Millisecond)
	endBlock()
	require.Eventually(t, func() bool { return len(m.Txs()) > len(txs) }, patience, time.Millisecond)
	require.Equal(t, txs, m.Txs()[1:])
}
