package courier

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	sdkmath "cosmossdk.io/math"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/x/changeover/types"
)

const (
	testLimit    = 500_000_000
	gasPerPacket = 200_000
)

// purse is a budget with the account that it pays from.
type purse struct {
	*budget
	sequence uint64
}

func openPurse(path string) *purse {
	board := &statusBoard{log: slog.New(slog.DiscardHandler)}
	book := openSpendingBook(path, board.line("a", "spending file"))
	return &purse{budget: &budget{book: book, funds: new(funds), kept: keptGas, terms: func() terms { return terms{{"b", testLimit}} }, line: board.line("a", "gas")}}
}

// enter charges one budget, as an earlier courier might have.
func (b *spendingBook) enter(budget string, charged spending) { b.enterAll(bill{budget: charged}) }

// buy pays for as many of a sender's packets as it may, in batches of the given size, and returns their gas.
func (p *purse) buy(sender string, batch int) (gas uint64) {
	for {
		p.sequence++
		trial := ibcclient.Trial{GasLimit: uint64(batch) * gasPerPacket, Sequence: p.sequence}
		if p.Spend(trial, slices.Repeat([]string{sender}, batch)) != nil {
			return gas
		}
		gas += trial.GasLimit
	}
}

func (p *purse) risk() Cause {
	p.report()
	return p.line.status.Cause
}

func TestOneSenderGetsHalfAndItTakesHundredsToGetTheRest(t *testing.T) {
	p := openPurse("")
	require.Empty(t, p.risk())
	spent := p.buy("stranger", 250) + p.buy("stranger", 1)
	require.EqualValues(t, testLimit/2+testLimit/2/reserveShares, spent)
	require.False(t, p.Allows("stranger"))
	require.Equal(t, Rationed, p.risk())

	senders := 0
	for ; p.Allows(fmt.Sprint(senders)); senders++ {
		spent += p.buy(fmt.Sprint(senders), 250) + p.buy(fmt.Sprint(senders), 1)
	}
	require.Greater(t, senders, 240)
	require.LessOrEqual(t, spent, uint64(testLimit))
	require.Equal(t, Capped, p.risk())
}

func TestPacketsLeaveEnoughInTheAccountForAHandoff(t *testing.T) {
	p := openPurse("")
	p.funds.setBalance(balance{gas: gasFor(sdkmath.NewInt(750_000), sdkmath.LegacyMustNewDecFromStr("0.025"))})
	require.EqualValues(t, 30_000_000-keptGas, p.buy("stranger", 1))
	p.funds.setBalance(balance{gas: 30_000_000}) // none of that is in a block yet
	require.False(t, p.Allows("another"))
	require.Equal(t, NoFunds, p.risk())
}

func TestATransactionThatIsOfferedAgainIsChargedOnce(t *testing.T) {
	p := openPurse("")
	for _, gas := range []uint64{100_000, 300_000, 200_000} {
		require.NoError(t, p.Spend(ibcclient.Trial{GasLimit: gas, Sequence: 7}, nil))
	}
	require.EqualValues(t, 300_000, p.book.spent("b"))
	require.ErrorIs(t, p.Spend(ibcclient.Trial{GasLimit: testLimit, Sequence: 8}, nil), relay.ErrOverBudget)
}

func TestSpendingOutlastsARestartButNotADay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "spending.json")
	before := openPurse(path)
	before.buy("stranger", 250)
	before.buy("stranger", 1)

	p := openPurse(path)
	require.Zero(t, p.buy("stranger", 1))
	p.book.now = func() time.Time { return time.Now().Add(23*time.Hour + 59*time.Minute) }
	require.Zero(t, p.buy("stranger", 1))
	p.book.now = func() time.Time { return time.Now().Add(25 * time.Hour) }
	require.NotZero(t, p.buy("stranger", 250))
}

func TestACourierCarriesOnWithoutItsSpendingFile(t *testing.T) {
	damaged := filepath.Join(t.TempDir(), "spending.json")
	require.NoError(t, os.WriteFile(damaged, []byte(`{"b": [{"gas"`), 0o600))
	for path, want := range map[string]Cause{damaged: "", filepath.Join(damaged, "no folder"): Unrecorded} {
		p := openPurse(path)
		require.EqualValues(t, testLimit/2, p.buy("stranger", 250))
		require.Equal(t, want, p.book.line.status.Cause)
	}
}

// twoEndpoints gives a link's budget for packets and its season, as a courier makes them for a chain with two endpoints.
func twoEndpoints(t *testing.T, daily uint64) (*purse, *season) {
	chain, err := ibcclient.Dial("a", "127.0.0.1:1", "127.0.0.1:2")
	require.NoError(t, err)
	treasury, payer := newTreasury("", chain.ID(), &statusBoard{log: slog.New(slog.DiscardHandler)}), &host{chain: chain, config: ChainConfig{DailyGas: daily}}
	treasury.forPackets(payer, payer)
	return &purse{budget: treasury.budgets[0]}, treasury.seasons[0]
}

// drain has more senders than there are shares buy all that they may.
func (p *purse) drain() (gas uint64) {
	for sender := range 2 * reserveShares {
		gas += p.buy(fmt.Sprint(sender), 1)
	}
	return gas
}

// The clock here moves only by sleeping, so the bounds are exact.
func TestMostOfTheGasIsKeptForAHandoff(t *testing.T) {
	for phase, openFor := range map[types.Phase]time.Duration{
		types.PhaseIdle: 0, types.PhaseCancelled: 0, types.PhaseArmed: 2 * time.Minute, types.PhaseCommitted: 2 * time.Minute, types.PhaseSwitched: 59 * time.Minute,
	} {
		p, s := twoEndpoints(t, 100)
		synctest.Test(t, func(t *testing.T) {
			require.EqualValues(t, 25, p.terms().limit(), phase)
			changeover := types.Changeover{Phase: phase, SwitchTime: time.Now().Add(-time.Minute)}
			if s.whole.extend(seasonOf(changeover, time.Now())); openFor > 0 {
				require.EqualValues(t, 100, p.terms().limit(), phase)
				s.whole.extend(time.Now()) // an earlier end changes nothing
				time.Sleep(openFor - time.Nanosecond)
				require.EqualValues(t, 100, p.terms().limit(), phase)
				time.Sleep(time.Nanosecond)
			}
			require.EqualValues(t, 25, p.terms().limit(), phase)
		})
	}
}

func TestEachEndpointsPartOfTheGasForAHandoffIsCountedApart(t *testing.T) {
	const everyday, part = testLimit / 4, testLimit * 3 / 8
	p, s := twoEndpoints(t, testLimit)
	synctest.Test(t, func(t *testing.T) {
		s.parts[1].extend(time.Now().Add(day))
		spent := p.buy("stranger", 1)
		require.InEpsilon(t, (everyday+part)/2, spent, 0.02, "one sender gets half of each")
		spent += p.drain()
		require.InDelta(t, everyday+part-dearestTx, spent, dearestTx)

		s.parts[0].extend(time.Now().Add(time.Hour))
		require.EqualValues(t, part, p.terms()[0].limit)
		time.Sleep(time.Hour)
		require.False(t, p.Allows("another"), "a part's season ends too")

		s.parts = s.parts[:1] // the operator has removed the liar
		s.whole.extend(time.Now().Add(time.Hour))
		require.InDelta(t, testLimit-dearestTx, spent+p.drain(), gasPerPacket, "all together stay within the day's gas")
	})
}

func TestPartsThatAreSmallerThanOneTransactionAreSpentTogether(t *testing.T) {
	const daily, everyday = leastDailyGas, leastDailyGas / everydayPart
	for _, endpoints := range []int{10, 20, 100} {
		p, s := twoEndpoints(t, daily)
		s.parts = make([]opening, endpoints)
		spent := p.buy("stranger", 1)
		for i := range endpoints - 1 { // the last is down
			s.parts[i].extend(time.Now().Add(time.Hour))
		}
		open := uint64((daily - everyday) / endpoints * (endpoints - 1))
		taken := p.buy("stranger", 1)
		require.InDelta(t, open/2, taken, float64(2*endpoints*gasPerPacket), "one sender gets half")
		require.True(t, p.Allows("another"))
		spent += taken + p.drain()
		require.InDelta(t, everyday+open-dearestTx, spent, dearestTx, endpoints)
	}
}

func TestOneSenderOfDearPacketsGetsHalfOfManySmallParts(t *testing.T) {
	const daily, endpoints, dear = leastDailyGas, 20, 1_100_000
	p, s := twoEndpoints(t, daily)
	s.parts = make([]opening, endpoints)
	for i := range endpoints - 1 { // the last is down
		s.parts[i].extend(time.Now().Add(time.Hour))
	}
	taken := 0
	for turn := range 200 {
		p.sequence++
		if p.Spend(ibcclient.Trial{GasLimit: dear, Sequence: p.sequence}, []string{"stranger"}) == nil {
			taken += dear
		} else { // somebody else's packet has its turn
			_ = p.Spend(ibcclient.Trial{GasLimit: gasPerPacket, Sequence: p.sequence}, []string{fmt.Sprint(turn)})
		}
	}
	require.LessOrEqual(t, taken, daily/2+2*dearestShared)
}

// The liars' parts were spent early, the free halves by one sender and the rest by many. They stay open at the real handoff.
func TestPartsThatWereSpentEarlyCountAgainstNobodyAtTheHandoff(t *testing.T) {
	const endpoints, honest, part = 20, 10, testLimit * 3 / 4 / 20
	p, s := twoEndpoints(t, testLimit)
	s.parts = make([]opening, endpoints)
	for i := honest; i < endpoints; i++ {
		s.parts[i].extend(time.Now().Add(day))
		p.buy("busy", 1)
		p.drain()
	}
	for i := range honest {
		s.parts[i].extend(time.Now().Add(day))
	}
	require.InDelta(t, honest*part/2+honest*part/2/reserveShares, p.buy("busy", 1), 2*gasPerPacket)
	served := 0
	for p.buy(fmt.Sprint(served), 1) > 0 {
		served++
	}
	require.Greater(t, served, 200, "a share is of all the parts, and so is the message that overruns it")
}

func TestWhatOneSenderTakesInAHandoffLeavesOthersTheirDay(t *testing.T) {
	p := openPurse("")
	var inSeason bool
	seasons := map[bool]*season{false: {}, true: {}}
	seasons[true].whole.extend(time.Now().Add(afterHandoff))
	p.terms = func() terms { return packetTerms(p.book, "b", testLimit, seasons[inSeason]) }
	spent := p.buy("stranger", 1)
	inSeason = true
	spent += p.buy("stranger", 1)
	inSeason = false
	require.True(t, p.Allows("another"))

	for _, inSeason = range []bool{true, false, true} {
		for sender := range 500 {
			spent += p.buy(fmt.Sprint(sender), 1)
		}
	}
	require.InDelta(t, testLimit-dearestTx, spent, dearestTx, "both together stay within the day's gas")
}

func TestRefreshesLeaveEnoughInTheAccountForAHandoff(t *testing.T) {
	board := &statusBoard{log: slog.New(slog.DiscardHandler)}
	chain, err := ibcclient.Dial("a", "127.0.0.1:1")
	require.NoError(t, err)
	payer := &host{chain: chain}
	payer.funds.setBalance(balance{gas: keptGas}) // as packets may have left it
	p := &purse{budget: newTreasury("", chain.ID(), board).forRefreshes(payer, "b")}
	require.EqualValues(t, keptGas-reserveGas, p.buy("07-tendermint-9", 1))
}

func TestWhatWasSpentUnderAFutureDateCountsForOneDay(t *testing.T) {
	book := openPurse("").book
	at := func(ahead time.Duration) { book.now = func() time.Time { return time.Now().Add(ahead) } }
	at(40 * day)
	book.enter("b", spending{Gas: 1})
	at(0)
	book.enter("b", spending{Gas: 2})
	require.EqualValues(t, 3, book.spent("b"))
	at(26 * time.Hour)
	require.Zero(t, book.spent("b"))
}
